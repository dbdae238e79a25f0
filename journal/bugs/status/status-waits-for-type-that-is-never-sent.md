# Status waited for a type that is never sent

**Found by** a model tester.

**How it showed.** Once a node had saved a record of a `none` type, it gave no time to drain for a teammate that is no neighbour.

**Cause.** `routes_to` took every type without a deadline.

**Fix.** It takes only shared types.

**Tests.** `tests/bugs/fixed/status-waits-for-type-that-is-never-sent.py`.

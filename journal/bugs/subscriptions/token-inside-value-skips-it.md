# A token that ended inside a value never got it

**Found by** the swarm (`--focus contacts`, seed 24008690).

**How it showed.** After its origin's disk had gone back, a mirror that resumed from its token lacked one current value for good.

**Cause.** The origin's next boot followed the last from a place inside that value, of which a teammate had the rest. The mirror read the new boot while the value was half received. That mark stands
for all before the fork, so the subscription resumed inside the value. An `all` stream looks back for the start of such a record, and a `latest` one did not.

**Fix.** Both do. A value that the token has passed is not given again, since its own mark lies at its end.

**Tests.** `a_token_inside_a_value_is_given_that_value` in `crates/core/tests/calls/reading.rs`, and `crates/sim/tests/regressions/contacts-24008690.toml`.

# Smaller faults of the operator's tools (open)

**Found by** a model tester.

**How it showed.** They were seen on 0.8.0.

- With two of three voters running, adding even an observer stays pending. Only `crates/claims/protocol.md` says so.
- `rille team show` leaves out added nodes, and `revisions.md` does not say how to give one a `disk_budget` or a `keep`.
- Under `rille up`, `rille team change --add` succeeds, and the radio ignores the new node for good.
- A command that is running when its type becomes `read_only` cannot be answered.
- A backup by root belongs to root, and `recovery.md` names no `chown`.
- Status names `rille.files`, and exports `file<64K` and `file<2M`, which no guide explains.

**Cause.** Not traced.

**Test.** None.

# Smaller faults of the operator's tools

**Found by** a model tester.

**How it showed.** They were seen on 0.8.0.

- With two of three voters running, adding even an observer stays pending. Only `crates/claims/protocol.md` says so.
- `rille team show` leaves out added nodes, and `revisions.md` does not say how to give one a `disk_budget` or a `keep`.
- Under `rille up`, `rille team change --add` succeeds, and the radio ignores the new node for good.
- A command that is running when its type becomes `read_only` cannot be answered.
- A backup by root belongs to root, and `recovery.md` names no `chown`.
- Status names `rille.files`, and exports `file<64K` and `file<2M`, which no guide explains.

**Fix.** `rille team show` lists added nodes. A reply is written to a read-only type, since its command is owed it.

The others were faults of the manual, which now says how things are. Every node restarts for an addition, and a restarted voter of three needs both others, so an addition with two would stop all claims.
The radio of `rille up` is its scenario's, and has no links for another node.

**Test.** `test_a_blank_disk_and_a_newcomer_get_the_revision` and `test_a_command_is_answered_though_its_type_has_become_read_only`.

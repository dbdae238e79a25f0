# Values that a teammate had deleted filled the budget, and jammed the team

## Who found it
A model tester of long workloads.

## How it showed
One node wrote coded tiles under new keys, and another deleted all but the last ten. The other nodes kept every tile, filled their budgets in 30 s, and
refused findings from then on, across restarts too.

## Cause
A deleted coded value stays as a base for its origin's late deltas. It went only when all of its run was entered. That is never so at a node that is being
sent more, and a full node cannot take the rest.

## Fix
The value waits only for what its run had when its origin had long heard of the deletion. Where room is short, all such values go at once. That is
safe, since a delta without its base is [marked as skipped](../values/delta-on-deleted-base.md) and copied.

## Cost
A value stays for up to 90 s under steady writes. On a node that is short of room, a delta that beats a deletion crosses again as a whole copy.

## Test
The two tests `values_that_a_teammate_has_deleted_*` in `crates/core/tests/calls/deltas.rs`, and `tests/bugs/fixed/deleted-values-jam-full-nodes.py`.

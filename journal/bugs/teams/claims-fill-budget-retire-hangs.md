# Claim messages filled the budget, and `retire` hung

**Found by** model testers of storage and of claims. A model tester of the record of requests found the second form.

**How it showed.** With one node dead, claims and releases went on until their messages had filled the budget. Claims, poses and
the `retire` that would have freed the room then stopped. In the second form nobody was absent: after one replaced disk all
eight nodes wrote a snapshot of 3,200 tasks, each filled up with parts of seven, and none was ever whole.

**Cause.** Claim messages were owed like records, though a snapshot makes up for any of them. They could take the last byte,
and then no more were received. A snapshot was one record, which can be pruned only once it is whole everywhere.

**Fix.** A node that refuses mission-critical records prunes the claim messages that its neighbours have, except the newest
sixteenth of the budget. Messages are cut into records of 8 KiB, which a node that is short of room prunes as it reads them. With
no room for bulk it takes them in step with its neighbours, and the budget alone does not stop that.

Refusing new claims early would have kept `retire` working, but a connected majority would then stop claiming for want of a sleeper.

**Cost.** A teammate that was away while its messages were pruned waits up to 30 s to skip them, and then needs a snapshot from
each node. On a full disk a contact that ends during a large snapshot loses the progress. A node can pass its budget by up to
a quarter while snapshots cross. The table of task names still grows without bound.

**Tests.** `crates/core/tests/calls/claim_room.rs`, one for each form.

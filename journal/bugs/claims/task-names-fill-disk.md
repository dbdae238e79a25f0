# Without a budget, task names filled the disk until commits failed

**Found by** a model reviewer, as a lead.

**How it showed.** Three nodes on simulated disks of 12 MiB claimed names of 250 bytes. From about 13,000 on poses were refused, and then a commit found no room.

**Cause.** The broken invariant: *nothing that stays takes the room in which a node frees room.* Names were [refused only under a budget](../teams/tasks-on-full-nodes-jam-retire.md).

**Fix.** Where the disk is the limit, a node refuses a new name once it takes no more bulk, and its names with all their copies would take three quarters of what it has. That was at 8,600 names. It then took 4 MB of poses, and a release.

**Cost.** A node with some tens of thousands of names also refuses new ones while other programs fill its disk. With fewer it claims them from its reserve, as before.

**Left.** A disk that is mostly full of records or of other files still gives its last room to names, because claims come first. That is the reserve and the room for draining.

**Test.** `without_a_budget_new_tasks_are_refused_before_they_fill_the_disk` in `crates/core/tests/calls/claim_room.rs`.

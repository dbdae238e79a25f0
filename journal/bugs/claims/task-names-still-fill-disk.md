# Task names fill the disk of a node whose teammates have larger ones

**Fixed in 0.6.0** by the third option below. Each node says its budget, and what its log can take of a disk of under 4 GiB. That figure is seven eighths of the truth, and is said again only when the truth is below it or
half as much again. A caller refuses a new name once names would pass any teammate's limit, and names that teammate. The price is as feared: a teammate whose disk is nearly all names stops new ones, until it has
room or is retired. Other calls go on. The test is `new_tasks_are_refused_before_they_fill_a_teammates_smaller_disk`. What follows is the state in 0.5.0.

**Found by** a model tester of fixes.

**How it shows.** No node has a `disk_budget`. A node with a large disk claims 20,000 names of 250 bytes. A teammate with 12 MiB saves them until a commit fails, and may then not open its log again.

**Cause.** Only the node that takes a call asks whether there are too many names, and it knows only its own disk.

**Why it stays.** With a budget the names are refused in time. Without one, three fixes were weighed against the code, and none was built:

- *The small node takes no more claim messages once its names fill it.* It is then out of the claims for good, since names never go, and shows revoked tasks as its own while it is in range. The
  same limit would stop a node with many names whenever other programs fill its disk, where releases now go on from the reserve. And one snapshot brings all names at once, whatever the limit.
- *It saves no new name.* A vote must be saved before it is sent, and a reply to a recovery vouches for all that the node has heard. So it could neither vote nor reply.
- *Each node announces its room, and callers refuse by the least.* That is the real fix, but it changes the claim messages, and lets one full disk stop new tasks for the whole team, even from out of range.

**Test.** `the_task_names_of_teammates_with_larger_disks_still_make_a_commit_fail` in `crates/core/tests/calls/claim_room.rs` is expected to fail, on a simulated disk. The tester's script showed it in 2 of 2 runs. In a third
the node came back after its failed commits, so it would not fail reliably.

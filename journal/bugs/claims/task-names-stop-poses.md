# Task names or a lowered budget took the room of poses, deletions and transits

**Found by** a model tester of upkeep (`task-names-stop-poses`, `lowered-budget-refuses-deletions`). The two jams were known from [the](../teams/tasks-on-full-nodes-jam-retire.md)
[earlier fixes](../room/lowered-budget-jams-team.md).

**How it showed.**

- With 4 MiB, every node refused poses and deletions from about 3,200 names of 250 bytes on, and 1,000 kept full nodes from ever draining.
- A node whose values filled its lowered budget refused poses, and the deletions that would have freed it.
- Two nodes whose budgets were lowered below what they owed each other never drained.

**Cause.** The broken invariant: *nothing that stays takes the room in which a node frees room.* Writes leave that room, but names and a lowered budget do not ask.

**Fix.** The log works to a budget of its own (`store/overdraft.rs`). That is raised by what names add below the room of a full node, and after a lowering it is the least that leaves this
room. It falls with all that is freed. It is saved, because granting it afresh at each start would let teammates' values take it again and again.

Refusing names before they reach that room was not built. A full node could then claim no new task for want of a sleeper, and a teammate with more room would add them anyway. For the two
lowered budgets there is no fix within them: each node must hold a record of the other whole before that one may drop it.

A deletion of a key that is deleted already now gets the same room as the first. It was refused as soon as a teammate's had arrived.

**Cost.** The files pass the budget by more. On four full nodes with 4 MiB and 3,400 names of 200 bytes they took 4.7 to 6.1 MB (three runs), where they had taken 4.3 to 4.6 MB (two runs). After the
retirement those nodes drained within 70 s, to 2.2 MB, where they had stayed full. Their first claims take 20 to 30 s while snapshots cross, and took 20 s before.

**What is left.** A record above a quarter of a node's budget may not fit it, as whenever budgets differ.

**Tests.** `poses_and_deletions_go_on_until_task_names_are_refused_and_afterwards` and `full_nodes_drain_although_task_names_have_taken_the_room_for_that` in
`crates/core/tests/calls/claim_room.rs`, and the last three of `budget/intake.rs` beside it.

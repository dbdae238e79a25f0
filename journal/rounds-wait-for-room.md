# Rounds wait for room

This adds to [claims-on-full-and-old-disks.md](claims-on-full-and-old-disks.md) and [tail-room.md](tail-room.md).

## The problem

Every reboot renews the held tasks, at about 600 bytes each on every node. Five scripts showed that taking nodes down, on disks that were full, tiny, smaller than the budget, or filled with names by 0.8.0.

**Invariant.** Rounds never take the last room of a disk, and their messages are freed on a full disk too. A renewal that waits confirms nothing, so no number is shared.

## What each change did

`crates/core/tests/calls/renewals.rs` played eight cases of disks that others had filled. One passed on 338cd33d.

| change | result |
| --- | --- |
| No round starts and no message is taken below a 16th of the reserve. Batches and intake shrink with the room. Segments and the window of messages follow a disk that is smaller than the budget | That last case passed. Seven of the eight still failed commits. |
| A tail that was the reserve leaves a quarter outside, with what the checkpoints need, and is not sealed early | All eight passed. |
| One old checkpoint makes way for a rewrite | 7,800 long names on 12 MiB were renewed three times. Before, the third waited for good. |
| A small reserve becomes the tail too, filler is short in an overlong tail, a snapshot takes half of the room at most, and a seal hands the tail's room straight to the reserve | With a program that takes each freed block at once, renewals wait and no commit fails. The test failed until the last of the four was in. |

## What I had wrong

I took the cause to be that rounds did not wait. The first row cured nothing on full disks: the seal that was to free room wrote 355 kB of padding and ended with none.
That came from [keeping a sealed segment's length](sealed-length.md), and would have struck poses as well.

Cutting that tail at its seal was not tried again, for the reasons in that entry. Letting the reserve shrink with the disk was not built: it would give its room to whatever fills the disk.

## What is left

- On 12 MiB, renewing 7,800 long names takes about 50 s of virtual time, since each window of messages waits for a pruning.
- A teammate's snapshot that is all news writes as much to the table in one commit. Nothing holds that back.
- While a node lacks the room, it votes on nothing, also not on a retirement. Before, it was down by then.

# Another program took the room in which a node starts

**Found by** a model tester, and then by CI: `saved-completions-take-last-room` failed there once. With uneven pauses in the program that fills the disk, it failed in 3 runs of 60.

**Invariant.** Rounds and seals spend only room that the log holds. Free room on a nearly full disk can go unseen.

The simulated disk now lets a program take all free room between any two operations. 3 of 60 cases then failed a commit. Each row adds to those above it.

| change | failed, of 150 |
| --- | --- |
| Rounds leave 16 KiB of held room. The reserve takes its last 64 KiB back at once, and gives those away block by block. A commit that finds no room leaves the tail its own | 13 |
| No seal leaves the next tail under 16 KiB. A tail with less makes way for the reserve's file, where the reserve had given its room back to be taken | 6 |
| The commit that makes a tail of the reserve's file does not seal it | 0 |

The last needs no second filling: a crash just after a seal, on a full disk, lost the whole reserve.

**A wrong guess.** I took it for a race of microseconds. But the reserve left the first 256 KiB of freed room alone, so any program had time to take it.

**Not built.** Renaming a removed segment to be the reserve would free nothing. It must be zeroed first, and a snapshot or a link can share it.

**What is left.** Each start takes about 1 kB, which such a program never lets the node win back.

**Tests.** `a_node_starts_whenever_a_program_takes_the_room_that_it_frees` and `a_commit_that_finds_no_room_leaves_the_tail_its_own`. The script is unchanged, and held in 48 runs of 48 with those pauses.

# Long lines of relays stood still

**Found by** the swarm's `large` focus. There were three causes.

**Bytes behind many holes were never sent** (`large-108005594`). A survey ends after a few places for each listener, and holes that the sender lacked too counted as places. With the origin away, those stay the first for ever.
Where its own first hole stands, a survey now passes up to 1,024 of them. The test is `bytes_behind_many_holes_that_no_neighbour_can_fill_are_passed_on`.

**A few bytes stayed owed that the neighbour had** (the same case). News of a range is told twice, and reminders repeat only the first ranges. A holder that had missed both left the sending to another, and never asked, since the reminders showed that the neighbour was not silent.
All ranges behind a standing hole are now told again after 30 s, and then at doubling pauses. The question after a silence could not be mended instead: each holder would ask, and each would get its own answer.

**An inquiry waits for a relay that has left** (`large-111021151`, `large-112001000`). It goes on without one only when no way to it is known. The link counts for 20 s, and the distances then count up to the horizon, at one step in three idle beacons.
A report now rides in the next frame when a guest's distance has risen, as RIP's triggered updates do. No frame is added, and teams without guests are unchanged.

| the wait ends at | before | after |
| --- | --- | --- |
| `large-111021151` | 181 s | 104 to 130 s, in two builds |
| `large-112001000` | 102 s | 49 s |
| `a_hole_does_not_wait_long_for_a_relay_that_has_left_a_line` | 37 s | 28 s |

Both cases stay open. Sequence numbers from each target, as in DSDV, would end the counting, at a byte or so for each distance. That was not built.
`large-108004445`, `large-111010208` and `large-111021723` show nothing now. Whether they are cured or hidden is not known.

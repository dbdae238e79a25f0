# A wait said unknown for a brief record that had arrived

**Found by** the tests of lines of four to six nodes, and by a simulated channel whose rate falls to a sixteenth.

**Causes.** There were four, and each hid the next.

1. The far node had dropped the record by the time that the probe came.
2. A relay dropped a probe unless it was nearer by hop count, and those counts are wrong for half a minute after a move.
3. A probe that did not fit a short slot asked for no other frame.
4. A wait ended with its record though a neighbour's answer was still in a slow commit or a long queue.

**Fix.** A node remembers relayed brief records for 15 s after their expiry, only to log them. A relay also passes a probe on if it has a neighbour that the sender lacks. A probe that is left out asks for a frame.
A wait outlasts its last question by 4 s, or 2 s a hop.

**What failed.** Putting probes before the other reports changed nothing, since the slot was too short for any. A bit on the part that asks to save it was not built: the wait begins after the part has left.

**Cost.** A wait that gets no answer ends that much later. Probes take more relays' air. On the falling channel, waits expired beside a neighbour in 3 of 9 seeds before, and in 1 after.

**Tests.** `a_pose_is_confirmed_over_several_idle_relays` and `a_brief_pose_is_replicated_through_three_guests`, which failed before, and `a_neighbour_whose_commit_outlasts_a_pose_still_confirms_it`, which fails without the fourth fix.

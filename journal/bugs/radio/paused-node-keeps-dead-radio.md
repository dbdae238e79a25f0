# A paused node keeps a radio whose link has ended

**Found by** a model tester, on 0.6.0's processes.

**How it showed.** A dock's link ended while its node was paused for 120 s. Afterwards findings and claims waited for 25 s beside an idle mesh.

**Cause.** A link stayed up for its usual patience from when a frame was read, and for that frame's wait beyond it. A fifth of the time in the socket passes
for such a wait, because the wall clock may have been slewed.

**Fix.** The patience runs from the frame's arrival, and a wait adds at most 2 s. A node that has been paused waits for two promised frames before it drops a link.

**Cost.** After a pause, two lost frames in a row end a link until the next one comes.

**Tests.** `paused-node-keeps-dead-radio.py`, and `a_frame_that_was_held_up_for_minutes_keeps_its_link_up_for_seconds_at_most`.

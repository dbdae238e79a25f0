# A large team jams a slow, lossy radio for an hour (open)

**Found by** the swarm, in seed 26000904.

**How it shows.** 24 nodes share 98 kbps with carrier sense. 26% of the frames are lost, and 16% damaged. The 70 kB that they wrote in 35 s have not arrived after the case's 29 minutes, which
the checker reports as P4. Given time they all arrive, after 82 minutes, with no violation. Seeds 1 to 3 of the scenario fail too.

**Cause.** Not traced. The air is full, of headers (34%), feedback (44%) and time-sensitive records (21%), and 1% is useful. Without the time-sensitive load it is half idle, and
the team settles in 7 minutes. Without the claims or the faults it still jams.

**Whether it is new.** 0.4.0 settles this seed in 11.5 minutes, with the same shares of air. Without the faults it has not settled after 20. So it jams too, but may leave that state sooner.
One run of each does not tell. No fix was tried.

**Test.** `a_large_team_still_jams_a_slow_radio`.

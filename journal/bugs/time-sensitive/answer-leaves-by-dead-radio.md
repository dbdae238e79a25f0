# The answer to a wait left by a radio that was down

**Found by** the swarm: `radios` 111045039. A pose's wait ended as unknown, beside a neighbour that had saved it.

**Cause.** An answer rode in the next frame whose audience had the origin, and a broadcast's audience has everybody. The dead radio's beacon left just before each frame of the live one, and so took every answer.

**Fix.** It leaves only by the radio that was asked, or by the usual way to the origin.

**Cost.** None.

**Test.** `regressions/radios-111045039.toml`. The wait that named a neighbour with several interfaces and got no answer for 20 s had no test. This cause fits it, but it was not reproduced.

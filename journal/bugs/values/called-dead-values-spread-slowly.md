# Values that have been called dead spread slowly, and a node is in step without them (partly open)

**Found by** a model tester.

**How it showed.** A writer rewrote 200 long-lived time-sensitive keys over links that lost 85% both ways, with an MTU of 250, and left. When its teammates met, one or two confirmed keys took about 30 s to spread, and once had not after 45 s. Reads said `in_step` meanwhile.

**Cause.** A listener names the ranges that it has missed, and [a holder those that are alive](value-called-dead-never-spreads.md). Each named four every 2 s, in frames that leave anyway, and there were dozens.

**Fix.** While they are news, a round has up to 32 of each, as far as the air for questions allows, and asks for frames. Six simulated teams took 2 to 15 s, where they had taken 2 to 39 s. Nine real ones took 5 to 18 s.

**What is left.** Reads still say `in_step` for that long. A listener does not know which keys its missed parts are of, and any busy key leaves some. To say no for each would do so at every meeting.

**Test.** `many_values_that_have_been_called_dead_spread_soon`. `called-dead-values-spread-slowly` held in those nine runs, but too near its limit of 20 s to count as fixed.

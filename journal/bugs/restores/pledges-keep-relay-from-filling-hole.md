# A stream stopped for good at a hole whose bytes a relay had

**Found by** the swarm, as 64 bytes that stayed owed (`roles` 111025388).

**How it showed.** A relay in range sent the same bytes for 50 minutes. Every voter and member refused them, and none delivered the records behind them.

**Cause.** Whoever signs an inquiry's second round pledges to refuse guests. A relay that has the bytes signs nothing. So bytes under a pledge that were not given up could be neither taken nor given up.

- A pledge covered all before its hole's end, so also an earlier hole that waited for an absent relay. That was my first guess, and a bug, but not this case's.
- A hole can shrink after the pledges, when a relay turns out to have some of it.

**Fix.** A pledge lists its holes. The origin's binds only its later boots: it signs last, and gives the hole up as it does. So it takes the bytes, and its acknowledgement frees the others.
A shrunk hole could still stay if the origin restarts first, or reaches the relay only through a signer. That is by reading.

**Cost.** A few bytes of the table for each hole.

**Test.** `roles-111025388` and `a_relay_may_fill_a_hole_after_a_later_one_has_been_given_up_without_it`, both seen to fail without the fix.

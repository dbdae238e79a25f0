# Calls to absent teammates block a present one

**Found by** a model tester.

**How it showed.** With 99 teammates absent, 52 of 150 warnings between two nodes on a cable were late or lost.

**Cause.** `retry_at` in `crates/link/src/scheduler/dedicated.rs` calls each absent node every 60 ms while there are poses. Those frames wait 3 s for ARP in the one socket's buffer, at 42 kB a node.

**Fix.** While half of the socket's room is taken, a silent peer is called at a sixtieth of its silence, down to one call in 3 s, which is as long as one waits. The host sends that as soon as the address answers.
127 such calls fit in the other half of the usual buffer, by arithmetic. With the fix, none of the 150 was late.

**Not chosen.** Calling twice a second would still fill the usual buffer with 80 absent teammates, and would delay the first warning after every outage.

**A first form** went to one call in 3 s after 10 s of silence. A model tester showed that a link which was cut for 11 to 14 s then took up to 2.3 s to return, beside 124 absent teammates.

**Cost.** Beside so many absent teammates, a link that was cut for minutes while its address stayed known can take 3 s to return. That is open: `a_peer_that_was_cut_off_for_minutes_is_called_twice_a_second_on_a_crowded_socket`. A node cannot tell a call that waits for ARP from one that has left.

**Test.** `tests/bugs/fixed/absent-teammates-block-present-one.py`, and `returning-teammate-waits-beside-absent-ones.py` beside it.

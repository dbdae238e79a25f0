# Calls to absent teammates block a present one

**Found by** a model tester.

**How it showed.** With 99 teammates absent, 52 of 150 warnings between two nodes on a cable were late or lost.

**Cause.** `retry_at` in `crates/link/src/scheduler/dedicated.rs` calls each absent node every 60 ms while there are poses. Those frames wait 3 s for ARP in the one socket's buffer, at 42 kB a node.

**Fix.** While half of the socket's room is taken, a peer that has been silent for 10 s has one call waiting at a time. The host sends that as soon as the address answers, so no meeting is put off by a peer's absence.
127 such calls fit in the other half of the usual buffer, by arithmetic. With the fix, none of the 150 was late.

**Not chosen.** Calling twice a second would still fill the usual buffer with 80 absent teammates, and would delay the first warning after every outage.

**Cost.** Beside so many absent teammates, a link that was cut for over 10 s while its address stayed known can take 3 s to return.

**Test.** `tests/bugs/fixed/absent-teammates-block-present-one.py`.

# A batch on one busy key stopped every other bulk write of its node

**Found by** a model tester of that day's changes. [The pacing of busy keys](busy-key-beats-later-write.md) had caused it.

**How it showed.** One client wrote a key 20,000 times in a batch. That was saved at once, but another client's finding was not accepted for 19.8 s.

**Cause.** The broken invariant: *a write holds its share of the memory only until it is saved.* The daemon gave the share back with the answer, which now came
later. So it did with the request's admission, of which two or three large requests take all.

**Fix.** The core tells of a write that is saved and waits for the clock (`Notice::Paced`), and the daemon gives both back then.

That share had also been the only bound on the receipts that wait, and so on a key's lead, if clients give up their calls and make new ones. Beyond 131,072 receipts
a write that would have to wait is now refused. A write of keys that are not ahead, once each, never is.

**Cost.** That refusal. A stream's requests now keep their admission until the commit too, so two of the largest are in memory and not three.

**Tests.** `writes_that_wait_for_the_clock_leave_their_memory_to_others` in `tests/client/order.rs`,
`a_busy_key_is_refused_while_too_many_answers_wait_and_other_keys_are_not` in `crates/core/tests/calls/pace.rs`, and `tests/bugs/fixed/busy-key-stops-other-writes.py`.

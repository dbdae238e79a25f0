# A missed message passed for proof of a new publisher

**Found by** a model tester, in [the question to the node's log](bridge-saves-broken-history-twice.md). 0.7.0's bridge saved each once.

**How it showed.** A volatile topic's bridge had missed two of 300 scans. The topic became transient-local, its history took over 12 s, and 288 scans were saved twice.

**Cause.** A payload that the log lacked counted as proof of a new publisher. But the log also lacks the old messages that the bridge had missed or dropped.

**Fix.** A publisher's `Reach` has the number from which none is missing, and only those messages are asked about. That replaces the tests for the first number and for `max_bytes`.
0.7.0 noted no gaps, so the log proves nothing about the messages that it has had.

**Tests.** `bridge-saves-history-with-gap-twice`, `a_message_that_was_missed_does_not_make_its_history_new`, `the_node_is_not_asked_for_a_message_that_was_dropped`.

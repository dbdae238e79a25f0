# A late acknowledgement still moved a cursor back

**Found by** model testers of histories and of the clients' changes (`cursor-back-after-origin-restart`). It is also the lead of a retried acknowledgement.

**How it showed.** Two workers shared a cursor, and the slow one acknowledged last. All that a teammate had written since the loss of its disk came
again. So did the living time-sensitive records of its latest boot.

**Cause.** A stored mark stayed only if it was known to lie beyond one of the token's. That is not known of a second chain, or of two boots of a
time-sensitive stream. By reading, the marks of time-sensitive keys went likewise, and a token from before a disk fault replaced one from after it.

**Fix.** The burden is turned round: a mark goes only if the token is known to have passed it. Versions order the boots of a time-sensitive stream.
An origin that has lost its disk may start low, so the boot of the node's newest record counts as the last in any case. The marks of keys
go only beyond 1,024 a stream: versions do not tell their age, as an epoch or a step of the clock shows. Of two disks' places in a `latest` stream, this disk's stay.

**Cost.** A cursor keeps a mark of a boot that its node does not know, as a token does, and up to 1,024 marks of expired keys for each type and origin.

**Tests.** `a_late_acknowledgement_moves_no_cursor_back_in_the_stream_of_a_teammate` and the two after it, in `crates/core/tests/calls/subscribers.rs`.

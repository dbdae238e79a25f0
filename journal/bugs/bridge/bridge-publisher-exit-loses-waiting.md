# The bridge lost messages that it had acknowledged

**Found by** a model tester of connectors.

**How it showed.** Messages were lost while the node restarted, was slow or was full: when their publisher ended, when a write
failed, when over 1,000 waited, and when a busy publisher pushed out another's latch.

**Cause.** The bridge read DDS only between writes, so RustDDS's cache was its queue. That cache forgets a publisher's messages with
the publisher, is bounded by count, and hands messages out by GUID. A failed write was only logged.

**Fix.** The bridge owns a message from its arrival. One flow empties DDS into an outbox, which outlasts participants. Another writes,
and retries all but refusals that can never pass. After `OutcomeUnknown` it does not just write again: it replays its own
stream from a token taken before the write, and looks for the batch (`ledger.rs`). So a crash of the node repeats nothing either. A stop
waits for the outbox.

**Cost.** Up to 256 MiB for each topic while the node takes nothing. One more local call for each batch.

**Left.** DDS acknowledges before the bridge has the message, so SIGKILL of the bridge loses what waits in memory, and a publisher
that ends in the moment before the bridge's thread runs can still lose its last messages.

`known8-volatile-after-lease` stays **open**, with 3 of 300 messages lost on both Cyclone and Fast DDS. A program that wakes after its
lease writes at once, to the readers that it knew before. RustDDS has dropped it, and discards its announcements as repeats, so only a
new participant hears it, and a volatile writer keeps nothing for a reader that it had not matched. A standby participant would not
help, since a frozen program cannot match it. The lease is the program's, and RustDDS has no setting to ignore it. The loss is now logged.

**Tests.** In `tests/bugs/fixed`: `bridge-publisher-exit-loses-waiting`, `bridge-drops-at-node-crash` (which now also refuses repeats),
`bridge-drops-while-disk-full`, `bridge-latch-pushed-out` and `known8-beyond-1000-waiting`.

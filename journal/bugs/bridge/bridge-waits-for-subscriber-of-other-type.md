# A subscriber with another message type used up a backlog, or stops it

**Found by** a model tester of connectors.

**How it showed.** A best-effort one that was alone made the bridge publish the backlog to nobody. A reliable one kept the messages from the
real subscriber beside it, and nothing was logged.

**Cause.** RustDDS matches by topic and QoS alone. The other side compares the types too, so it takes nothing and acknowledges nothing.

**Fix.** The bridge compares the names of the types, does not count such a subscriber, and logs it as an error. Nothing is lost now.

A reliable one at first still stopped the backlog until it ended. RustDDS can wait only for the acknowledgements of all the readers
that it has matched, and cannot drop one. Publishing without that proof would turn the stall into a loss, so it was not built.

Now a writer that has waited for 50 ms is sent an acknowledgement in that subscriber's name, by the bridge itself (`rtps.rs`). The others must still give theirs.

**Cost.** Those 50 ms, for each batch.

**Test.** `tests/bugs/fixed/bridge-waits-for-subscriber-of-other-type.py`, also with `--best-effort`.

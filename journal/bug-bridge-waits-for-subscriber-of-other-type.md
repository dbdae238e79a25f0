# A subscriber with another message type used up a backlog, or stops it

**Found by** a model tester of connectors.

**How it showed.** A best-effort one that was alone made the bridge publish the backlog to nobody. A reliable one kept the messages from the
real subscriber beside it, and nothing was logged.

**Cause.** RustDDS matches by topic and QoS alone. The other side compares the types too, so it takes nothing and acknowledges nothing.

**Fix.** The bridge compares the names of the types, does not count such a subscriber, and logs it as an error. Nothing is lost now.

**Left.** **Open**: a reliable one still stops the backlog until it ends. RustDDS can wait only for the acknowledgements of all the readers
that it has matched, and cannot drop one. Publishing without that proof would turn the stall into a loss, so it was not built.

**Test.** `tests/bugs/open/bridge-waits-for-subscriber-of-other-type.py`. With `--best-effort` it must hold.

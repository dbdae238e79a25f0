# A rejoin repeated a batch to a healthy subscriber

**Found by** a model tester who reviewed the bridge's fixes. e5cb68a caused it.

**It showed** with `subscribers = 2`. One subscriber was frozen past its DDS lease. The other acknowledged the batch, but the
cursor waited for a second subscriber. When the frozen one came back the bridge joined the domain anew, began at the cursor, and
gave the healthy one the batch again.

**Cause.** Who had acknowledged a batch was known only inside the flow that the rejoin ends.

**Fix.** The bridge keeps, beyond its participants, the subscribers that have acknowledged each record which the cursor has
yet to pass. Such a record goes only to the others. A rejoin also waits up to half a second for batches on their way.
`hand_over` now waits for a transient-local successor's acknowledgement too: it used to pass the cursor without one.

**Cost.** A program that has outlived its lease is unheard for up to half a second more. If two or more transient-local
subscribers are owed such a record, the writer's history has it once for each.

**Test.** `tests/bugs/fixed/bridge-rejoin-repeats-to-healthy-subscriber.py`, also with `--latched`. The frozen subscriber itself can still get
the batch twice: [bridge-repeats-unacknowledged-batch](bridge-repeats-unacknowledged-batch.md).

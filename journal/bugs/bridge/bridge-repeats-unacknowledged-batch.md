# A batch whose acknowledgement never reached the bridge comes twice (open, no fix)

**Found** while fixing [bridge-rejoin-repeats-to-healthy-subscriber](bridge-rejoin-repeats-to-healthy-subscriber.md). It is what is left of known 8's repeats.

**It shows** when the bridge is killed, or gives a frozen subscriber up, between publishing a batch and its acknowledgement.

**Two histories.** In one the datagram lay in the subscriber's socket, and was taken after the writer had gone. In the other the
socket was full and dropped it. The bridge saw no acknowledgement in either. DDS numbers messages per writer, so the subscriber
cannot tell the next writer what it has, and a message is opaque, so it cannot carry a number. Publishing again repeats in the
first history, and not publishing loses in the second. The bridge repeats.

**Narrowed** from the last second of messages at any stop to the one batch that awaits its acknowledgement. A stop by signal
waits for that.

**Test.** `tests/bugs/open/bridge-repeats-unacknowledged-batch.py`, expected to fail.

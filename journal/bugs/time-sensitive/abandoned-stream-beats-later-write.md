# A cancelled stream's batch destroyed a later write

**Found by** reading the fix for [single writes](abandoned-write-beats-later-write.md).

**How it showed.** A node was paused. One client sent a batch on a `WriteStream` and cancelled the stream, and then another wrote the key. The node ended with the
cancelled value in 40 of 40 rounds.

**Cause.** A stream's batches have no `sent_us`. Unlike single writes without it, they also ran before the node had looked at a cancellation that it had already read.

**Fix.** A batch that a later write of one of its keys has overtaken, or that gives no time at all, first lets such a cancellation end the stream.

That does not cover a cancellation which is still in the client. Giving the batches `sent_us` would, but a client cannot send one again without breaking the stream's order,
so two streams that write one key would get refusals.

**Cost.** One more look-up for each `latest` or `none` record of a stream.

**Test.** `a_stream_whose_end_has_come_with_its_batch_does_not_undo_a_later_write` in `tests/client/order.rs`.

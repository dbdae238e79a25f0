# A writer that dies while it sends a stream again takes its records along (open)

**Found by** a model, by reading. A test now shows it.

**How it showed.** After a power cut, a writer had a record replicated. It then met a witness that dated 40 earlier ones, and left while it sent all again. A teammate that had been away never got the replicated record.
That happened whenever the writer left between 16 and 280 ms after the meeting.

**Cause.** The first part that is sent again calls all earlier ones dead. `Feed::bury` then drops a holder's copies, though their new ones come last.

**Not built.** A holder could keep the copies before its frontier until their records have come again. But a listener that has heard them called dead takes them no more, so streams would need what `orphans` does for values.
Sending again in a feed of its own would let `has_inherited` decide, but feeds are named by their boot. Neither was tried.

**Test.** `a_replicated_record_is_relayed_though_its_writer_dies_while_it_sends_the_stream_again` is expected to fail.

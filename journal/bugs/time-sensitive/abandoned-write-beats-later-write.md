# A write that had timed out destroyed a later write

**Found by** a model tester of the clients' changes. Version 0.4.0 has it too.

**How it showed.** A node was paused. One client gave up a write or a deletion, and then another wrote the key. That write was saved and replicated,
and every node ended with the abandoned call's outcome.

**Cause.** The same as for [tasks](../claims/timed-out-release-runs-after-claim.md): the node reads its connections in any order, and stamped the
abandoned call last.

**Fix.** Writes and deletions carry the time of their sending. One that comes after a later call on one of its keys changes nothing and is refused,
and the client sends it again only if it still waits. Subjects are now remembered one by one: in the tasks' table of 4,096 entries, any pose would have
overtaken any large batch.

The fourth try goes without a time, or a busy writer of one key could hold a large batch up for ever. For that try, and for clients of 0.4.0, the node
lets a cancellation that it has already read end the call. That covers a pause, but not a cancellation that is still on its way. So it is with
[the batches of a stream](abandoned-stream-beats-later-write.md).

`acknowledge` and `delete_cursor` had the same mistake, by reading: one that was given up could undo a later one of the other. They carry the time too
(`a_change_of_a_cursor_that_was_given_up_does_not_undo_a_later_one`).

Stamping the overtaken write below the later one would have needed no new field, but there may be no version left between two.

**Cost.** A field in both requests, a hash for each `latest` and `none` record, and up to 4 MB. Writes of one key that overlap may be sent up to four times.

**Tests.** `a_write_or_a_deletion_that_is_read_after_a_later_write_runs_only_if_its_caller_still_waits` in `tests/client/order.rs`, and
`test_a_write_that_has_been_overtaken_is_sent_again` in `python/tests/test_endings.py`.

# A Python loop that never waited fell ever further behind

**Found by** a model tester.

**How it showed.** At 10 turns and 20 warnings a second, it got 39 records and 147 gaps.

**Cause.** A stream was read only one message ahead, so `next(0)` gave one message for each turn.

**Fix.** Both transports read 64 KiB ahead. At first asyncio's raised `IndexError` if a message came just as a wait ended. The audit found that, and `test_a_message_that_comes_as_a_wait_ends_is_followed_by_the_next` guards it.

**Cost.** Up to 64 KiB more lie between the node and a slow reader.

**Test.** `test_a_reader_that_does_not_wait_gets_many_messages_in_a_turn`, which fails without the fix.

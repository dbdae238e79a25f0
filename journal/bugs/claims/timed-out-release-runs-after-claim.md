# A release that had timed out undid a later claim

**Found by** a model tester of applications.

**How it showed.** A node was paused for 2 s. One program's release timed out, and then another claimed the task and was granted it. The node read
the two sockets in the other order, so a teammate was granted the task too.

**Cause.** Calls were ordered as the node read them, and it ran a request even if its cancellation had come along with it.

**Fix.** The invariant is that a call which has ended takes effect before any later call, or never. Calls about tasks carry their time on
the host's clock. One that arrives after a later call on its task, or after a later `my_tasks`, changes nothing and goes back to its
client, which sends it again only if it still waits. The answer has the time to send it with, so a client with a wrong clock gets through too.

For clients that give no time, the node lets a cancellation that it has already read end the call before it begins. That covers the pause,
but not a cancellation that is still on its way. A fence on the release would not help: the second grant has the same number.

**Cost.** Two fields in requests and one in the answer. Calls on one task that overlap may take one more round trip to the node.

**Tests.** `a_release_that_is_read_after_a_later_call_runs_only_if_its_caller_still_waits` in `tests/client/order.rs`, and
`test_a_call_that_has_been_overtaken_is_sent_again` in `python/tests/test_claims.py`.

# Closing an `AsyncClient` ended a saved write with `CancelledError`

**Found by** a model tester of applications.

**How it showed.** One task wrote while another closed the client. The writer ended as cancelled, and its record was saved.

**Cause.** gRPC cancels a closed channel's calls, and raises that in their callers.

**Fix.** A call runs as a task of its own, so its cancellation can be told from its caller's. It then counts as a broken connection, which for a
write is `OutcomeUnknown`. A flag for "closed" would not do: a caller that is cancelled just before the close must stay cancelled.

**Cost.** One more task for each asyncio call.

**Tests.** `test_closing_a_client_leaves_the_outcome_of_its_write_unknown` in `python/tests/test_endings.py`.

# An oversized request ended a `WriteStream`

**Found by** a model tester of clients.

**How it showed.** A batch of 18 MiB ended the stream with `OUT_OF_RANGE`, in place of one refusal.

**Cause.** A request that was refused before it had been read counted as a failure of the call.

**Fix.** The rest of such a request is passed over, and it gets its refusal in its place. That also covers too many large calls, a client that stalls,
and a request that does not decode.

**Cost.** None.

**Tests.** `a_write_stream_outlasts_a_request_that_is_too_large_to_read` in `tests/node/requests.rs`.

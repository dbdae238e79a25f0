# A write without a time outlived its expiry

**Found by** a model tester, as [known 24](known-24.md). It had been [moved to the assumptions](../../impossible.md).

**How it showed.** A client made from the `.proto` let gRPC hold a request for 12 s while its node was down. The record, which lives for 10 s, was then delivered.

**Cause.** Without `called_us` the node counted the age from the request's arrival. A time in the future, as from the wall clock, counted as now.

**Fix.** Both are refused if the batch has a time-sensitive record. That removes the daemon's watch for its own pauses. The Rust, Python and C clients and the bridge always send the time.

**Cost.** A program that writes such records through a generated client must set the field.

**Tests.** `known-24-write-without-time-waits-in-client.py`. `pauses-add-up.py` demanded that such writes are accepted. It now writes a refused one again with its time, and demands each exactly once.
Three scripts that expected the write to be saved also take the refusal, and are played a second time with `called_us`.

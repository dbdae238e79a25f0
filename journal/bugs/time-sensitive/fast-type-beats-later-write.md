# A type with a `max_rate` above 1,000 ran ahead of the clock

[finer-versions.md](../../finer-versions.md) has replaced the pacing.

**Found by** reading: it was the price of [keeping up with such a type](../radio/paced-stream-falls-behind.md).

**How it showed.** A node wrote 1,000 keys at once, and then an order of that type. The order beat one that a teammate wrote later. At 2,000 records a second the lead grew without end.

**Cause.** The broken invariant: *a node's own writes put no version far ahead of its clock, and a write is answered only once the clock has reached its version.* A time-sensitive `latest` record's version was also
its sequence, so each took a millisecond of its own. Above 1,000 records a second no waiting can make up for that.

**Fix.** In such a *fast* type the keys share versions, as those of bulk types do. A record's sequence is its place in its boot's log, which a survivor still has, and travels with it.

The records of a fast `all` type ran ahead too, and a restart passed their lead on to every type. They now share versions as well. A boot's first sequence number tells a subscriber
whether it has had the last record before, and was made of that record's version. For a fast type it is made of its sequence too, or a missed record would have had no gap.

What was weighed:
- Holding the type to 1,000 records a second refuses a load that 0.4.0 took.
- A hash of the key in the sequence's high bits costs nothing on the air, but sequences must rise within a boot.

**Cost.** 2 to 6 bytes on the air for each record of a fast `latest` type. Other types are as they were. A survivor gets another sequence if its type's `max_rate` crosses 1,000 in that restart.

A build that took every shared time-sensitive type for fast gave no wrong answer in 300 seeds each of the swarm's `disks` and `everything`. Six of the latter had a late record, against four without that.

**Tests.** Those with `fast_type` or `fast_stream` in their names, in `crates/core/tests/calls/pace.rs`.

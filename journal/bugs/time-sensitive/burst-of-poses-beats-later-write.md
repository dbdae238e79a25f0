# A burst of time-sensitive records put their clock ahead

## Who found it
A search for the mistake behind [the busy key](busy-key-beats-later-write.md).

## How it showed
A node wrote 20,000 time-sensitive keys at once, and then an order. That beat what a teammate out of range wrote in the next 20 s. So did the
writes of every node that had heard the burst.

## Cause
The broken invariant: *the clock runs no faster than the fastest wall clock.* All time-sensitive records took their versions from one counter of
milliseconds, which each of them moved on, as did each record that was heard and each `after`.

## Fix
The clock (`store/clock.rs`) now moves at most once a millisecond. A record takes the first version from there on that is above its key's and that its
type has not used. If that is ahead of the clock, one bit of the record says so, and listeners note it for that key alone. A `latest` call is answered when
the clock has reached its versions, as for a busy key, but for each type.

What was weighed, and what failed:
- Waiting for the one counter would make a pose's writer wait behind any program's burst.
- Keys cannot share a version, which is a `latest` record's identity. Finer versions would not fit beside the epochs.
- Without the bit, listeners must either follow a burst or stop following a fast clock. Then a reader's floor could hide a slow node's values for as long as the clocks differ.
- The bit first took a byte of its own. That shifted the payload against the base of its delta, and two tests of coding failed. It is now the lowest of the key's length.
- The clock first moved when the wall clock did, which a clock before 1970 never does.

## Cost
A node answers at most 1,000 writes a second of one time-sensitive `latest` type: a batch of 200 keys is sent at once, and answered after 0.2 s. Keys of
64 to 127 bytes take a byte more. A [restart](../values/known-23.md) during the lead still passes it on to all keys.
Types with a `max_rate` above 1,000 have since [gone back to waiting by the key](../radio/paced-stream-falls-behind.md).

## Test
`a_burst_of_time_sensitive_records_helps_no_write_of_its_node_or_a_listener_to_win` in `crates/core/tests/calls/pace.rs`, and
`tests/bugs/fixed/burst-of-poses-beats-later-write.py`.

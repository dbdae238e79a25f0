# A burst of time-sensitive records puts their clock ahead

Open. It is narrowed: a single busy key no longer does it.

## Who found it
A search for the mistake behind [the busy key](bug-busy-key-beats-later-write.md).

## How it shows
A node writes 20,000 time-sensitive keys at once, and then an order. That beats what a teammate out of range writes in the next 20 s.
It takes over 1,000 time-sensitive records a second, which one type's default `max_rate` allows only in a burst.

## Cause
All time-sensitive records take their versions from one clock, which counts milliseconds and gives each its own.

## What was tried
A call now waits for the lead that its own key's writes have made. Waiting for the whole clock's lead was not built: a pose's writer would wait
behind another program's burst, for 20 s in this case, and write no poses meanwhile. A clock for each key does not fit tokens and feeds, in
which a stream's versions rise across its keys.

## Test
`tests/bugs/open/burst-of-poses-beats-later-write.py` is expected to fail. The part that is fixed is
`a_later_time_sensitive_write_beats_one_that_has_followed_a_burst` in `crates/core/tests/calls/pace.rs`.

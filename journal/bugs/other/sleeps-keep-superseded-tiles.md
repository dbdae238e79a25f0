# Each sleep out of range kept superseded tiles

## Who found it
A model tester of field use.

## How it showed
A lone rover rewrote 600 kB of tiles between sleeps. In the seventh boot a budget of 8 MiB refused writes, and at the reunion 3.86
MB crossed.

## Cause
How much of a run had been sent was known only for the present boot. So each boot's last version of a key was kept until a
teammate had its successor, which lay behind it.

## Fix
An own record of an earlier boot is cancelled like an unsent one if no teammate has acknowledged any of it.

That is a guess, since acknowledgements are saved only every 30 s, but a wrong one loses nothing: the origin has the successor, a
teammate that has the record voids it only for that successor, and repair spreads it if the origin's disk is lost. Saving how far
the run may have been sent would have put a commit before the first frame of each meeting.

## Cost
A value that was on its way at a power cut may be skipped for its successor. What 0.4.0 has piled up still crosses.

## Test
`values_that_are_rewritten_between_sleeps_out_of_range_cross_once` in `crates/core/tests/calls/level.rs`.

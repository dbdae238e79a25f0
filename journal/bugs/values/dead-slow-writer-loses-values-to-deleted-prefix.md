# Open: a deleted prefix removes the later writes of a slow node that never hears of it

## Who found it
A model, while it fixed [the case in which the writer lives](prefix-deletion-removes-later-writes-of-slow-clock.md).

## How it showed
A slow rover wrote under a deleted prefix, gave the values to a teammate, and stayed away. The teammate met the deleter, and removed them.

## Cause
Only the origin knows by which clock it wrote a value, so only it rescues one.

## Fix
None yet. A holder could rescue too if each boot's lags travelled with its runs. Its copy would then have to lose to the origin's later ones, and all have one version.

## Test
`later_writes_are_kept_though_their_writer_never_hears_of_the_deletion` in `crates/core/tests/calls/slow_clocks.rs`, which is expected to fail.

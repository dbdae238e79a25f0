# Open: a deleted prefix removes the later writes of a slow node that never hears of it

## Who found it
A model, while it fixed [the case in which the writer lives](prefix-deletion-removes-later-writes-of-slow-clock.md).

## How it showed
A slow rover wrote under a deleted prefix, gave the values to a teammate, and stayed away. The teammate met the deleter, and removed them.

## Cause
Only the origin knows by which clock it wrote a value, so only it rescues one.

## Fix
None yet. A holder could rescue too if each boot's lags travelled with its runs. Its copy would then have to lose to the origin's later ones, and all have one version.

A design on paper gave holders' copies the version below the origin's. It met four obstacles, and was not built:

- Before a team's first deletion no frame has the writer's clock, and telling it always [was taken out](../../slow-clocks.md#taken-out-and-put-back) for what it cost.
- An origin that returns takes a teammate's copy above its own versions for a sign that its disk is a backup.
- That copy may be of an older value, and can replace the origin's last one before its sweep has rescued that.
- Two holders' copies of different values tie.

A writer that has lost its disk now rescues what a teammate brings back, if that one has yet to hear of the deletion (`a_writer_that_has_lost_its_disk_rescues_what_a_teammate_brings_back`).

## Test
`later_writes_are_kept_though_their_writer_never_hears_of_the_deletion` in `crates/core/tests/calls/slow_clocks.rs`, which is expected to fail.

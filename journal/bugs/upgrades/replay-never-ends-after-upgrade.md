# A replay never ended in the boot that upgraded a directory from 0.3.0

**Found by** a model reviewer, who saw that the table's tag `d` was both in use and retired. The [fix for replays after damage](../log/replay-ends-at-damage-after-restart.md) had caused it.

**How it showed.** Until the next start, a replay of a `latest` type that the node had written waited at its end for bytes that never existed.

**Cause.** The broken invariant: *no format uses a tag that an earlier one has used for something else.* Format 1 kept a run's date under `d`. The runs are loaded before the upgrade
drops those entries, so the date was taken for the run's length before damage.

**Fix.** That length has the tag `!`, which no format has used. No other retired tag is in use.

**Cost.** None. No released version has written the entry.

**Test.** `a_replay_ends_in_the_boot_that_upgrades_dated_runs_of_format_1` in `crates/core/tests/calls/upgrades.rs`.

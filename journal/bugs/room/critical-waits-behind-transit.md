# Mission-critical records waited behind key records at full budgets

## Who found it

The audit (known 27). A model tester of storage showed it on real processes.

## How it showed

While three full nodes drained key records of 900 kB, a finding of 200 bytes took up to 33 s to reach them.

## Cause

The broken invariant: *a lower class does not take the room of a higher one.* A transit's bytes counted against the room for moving in step,
so while one was under way nothing else was taken.

## Fix

Mission-critical `all` records move in step in the room that there will be once the present transit is pruned. Key records stop above that, and
mission-critical writes may use half of it.

## Cost

A mission-critical record that is larger than the room for moving in step, a sixteenth of the budget, still waits for the transit under way.

## Test

`findings_pass_the_transits_of_key_records` in `crates/core/tests/calls/budget/intake.rs`.

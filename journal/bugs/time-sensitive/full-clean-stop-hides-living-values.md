# A full node hides living values after a clean stop

Open.

**Found by** a model tester's record check. 0.6.0 has it too.

**How it showed.** A node that was stopped while full gave 0 of its neighbour's 30 values, with `in_step` false, once it had room again.

**Cause,** by reading. `urgent/floors.rs` does not save the waiting floors at a stop, and dates their lack to the next start.

**Fix.** None has been tried.

**Test.** `full-clean-stop-hides-living-values`.

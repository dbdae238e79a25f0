# After a sleep, `retire` overlooked a record that was half there

**Found by** a model tester of upkeep.

**How it showed.** A third of a rover's tile had arrived when it drove off. The lander slept, and then retired it without `--force`.

**Cause.** The guard counted holes below a run's known length. That length comes with summaries, and is not saved.

**Fix.** Before the daemon answers with its status, it reads the head of the last record in each stream of a silent teammate, once
for each length of the run. That also covers a transfer for which no summary came, which a model tester of claims found as
`retire-guard-blind-on-clean-link`. The first test of the guard had shown that by hanging, and I had wrongly taken the test for the fault.

**What is left.** The guard knows only what its own node has. A record whose first bytes reached only another node is not counted.

**Cost.** One short read for each such stream, or as much as the record if that is large.

**Test.** `a_record_that_has_begun_to_arrive_counts_as_missing_after_a_sleep`, and `nor_is_one_that_dies_while_its_record_streams_over_a_clean_link`.

# A node froze for seconds when a hole before many keys was filled

**Found by** a model tester of large loads.

**How it showed.** A node missed the start of a backlog of 600,000 small keys, overheard the rest, and got the start last. It then did nothing
else for 1.3 to 1.5 s, so warnings were late. With a million keys the pause was 2.2 to 2.4 s, and memory went from 27 to 403 MB.

**Cause.** `Store::apply` entered all that had become readable in one call.

**Fix.** A step enters 4,096 records or 4 MiB at most, of all runs together, and the next follows the commit of its entries. Steps without
commits between them would have left one commit to save all the entries, and a warning's fsync behind that. A start still enters
everything, since an earlier boot may have shown it. Comparisons wait meanwhile, so a node is not level before its values can be read.

On real processes, at a load of 57 to 60 on 32 cores and once each, the worst warning took 0.20 s with 600,000 keys and with a million. 0.5.0 took
0.83 and 1.27 s there. Peak memory was 178 and 237 MB, against 185 and 287.

**Cost.** Bytes that are acknowledged before they are entered count as skipped, as on a full table. A wait for one of them takes a probe.

**Test.** `the_keys_behind_a_hole_are_entered_in_steps_and_all_before_the_node_is_in_step` in `crates/core/tests/calls/level.rs`.

# An export had a teammate's records twice if they were sent again under higher versions

**Found by** a model tester of clients. Version 0.4.0 has it too.

**How it showed.** Five warnings were exported as `2 3 0 1 2 3 4`. Their writer had a blank disk, and learned only later that its past had used higher versions.

**Cause.** Copies were told apart by their versions, which the writer had raised.

**Fix.** They are told apart by boot and number. **Cost.** Version 0.4.0 logged no numbers, so such repeats stay in what it has logged.

**Test.** `a_teammate_exports_the_records_of_a_new_disk_once_and_last_though_their_versions_were_lower` in `crates/core/tests/calls/pace.rs`.

# After a new disk, a restart ended the node's living time-sensitive records

**Found by** a model tester who checked a record of clients' calls.

**How it showed.** A node on a new disk writes a warning with a version below its past, meets a teammate, and restarts cleanly. It then no longer delivered the warning, and waits for it said `expired`. Its `latest` values went the same way.

**Cause.** The disk has the record only under its old version. So `Versions::raise` forgot the type's notes of birth, and the next boot had no survivors.

**Fix.** The notes stay, and the table keeps the new version (`urgent/raised.rs`): one entry for each stream and boot, or for each `latest` key. A record whose raise a crash has cut off goes just above the last one that was saved.

**Not chosen.** An entry for each record could take megabytes of the table at once. Raising the survivors anew at each start could put a value above a teammate's successor.

**Cost.** One more kind of table entry. While the disk has no room for mission-critical writes, no entry is made for a new `latest` key, and a restart ends the own values of that type as before.

**Tests.** `raised_records_outlive_restarts_under_their_new_versions`, `raised_values_outlive_restarts_under_their_new_versions` and `no_crash_of_a_busy_writer_that_passes_its_past_loses_or_reorders_a_record` fail without the fix. `tests/bugs/fixed/restart-after-restamping-expires-records.py` is the tester's script.

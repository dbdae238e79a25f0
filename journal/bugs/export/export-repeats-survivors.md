# A teammate logs survivors again, and answers no wait until it has them all again

**Found by** a model tester who reviewed the fix of [known 9](../time-sensitive/known-9.md), which caused it.

**How it showed.** Five alerts were exported as `1 2 3 1 2 3 4 4 1 2 3 5`. With 1,000 living records, `wait_replicated` took 24 s after a restart.

**Cause.** A listener judged by one boot's feed what it had logged, and whether it had all that precedes a record. Survivors are in several feeds.

**Fix.** It remembers the last record that it has logged of each boot, and passes over survivors up to that. A record that has been posted has no living
predecessor missing, so it is logged at once, after those in the feeds of earlier boots.

**Cost.** An entry in memory for each stream or key that was waited for, while its record lives.

**Tests.** `a_teammate_logs_each_record_once_however_often_it_survives`, `a_wait_is_not_held_up_by_survivors_that_the_teammate_has_had`, and
`tests/bugs/fixed/export-repeats-survivors.py`.

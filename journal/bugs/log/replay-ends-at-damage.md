# A replay that met damage ended with success

**Found by** a model tester who followed up leads.

**How it showed.** After one flipped bit, `rille sub --no-follow` exited with 0, and had printed none of 3,000 records and no gap.

**Cause.** Reading ahead failed as a whole, that counted as waiting for bytes, and a replay took any wait for its end.

**Fix.** The invariant is that a stream which ends with success is complete. A subscription reads again up to the damage, and notes a wait for
bytes that its disk has had: damage found in this boot, a hole in what this disk wrote, or failing reads. A replay then waits, and
fails with "catching up" after 15 s without progress.

At first a restart forgot damage in a teammate's records, whose hole then passed for records that have yet to arrive. A model tester who read the change showed that
(`replay-ends-at-damage-after-restart`). How far a run reached before its damage is now saved. In a log that is damaged when it opens, every hole counts as damage.

**Cost.** A replay that meets damage takes as long as the repair.

**Tests.** `damage_to_a_teammates_records_still_stalls_a_subscription_after_a_restart` and
`a_subscription_that_meets_damage_gives_what_precedes_it_and_says_that_it_owes_more` in `crates/core/tests/calls/subscribers.rs`,
and `a_replay_that_meets_damage_gives_the_rest_before_it_ends` in `tests/client/endings.rs`.

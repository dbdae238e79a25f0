# A command ran after its caller had given up, and another never ran

**Found by** a model that read other projects' reports, and by a model's record check.

**Cause.** The caller's node released a command until its deadline, whoever had left. And a robot measured the time since its disk fault only while it ran.

**Fix, cost and what was weighed.** See [the design](../../commands-and-their-callers.md).

**Tests.** `interrupted-command-still-runs` with its variants and `command-after-disk-fault-is-dropped` fail on 0.7.0. In the core: `only_the_commands_come_whose_callers_still_wait`,
`an_answer_that_stops_at_a_withdrawn_command_gives_no_later_one_back`, `giving_up_at_any_moment_repeats_no_other_command_after_a_crash` and `a_command_that_is_made_after_its_robots_disk_fault_outlasts_a_sleep_and_its_callers_restart`.

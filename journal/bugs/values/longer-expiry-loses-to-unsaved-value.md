# A write loses to its own node's unsaved value after the expiry is raised

**Found by** a model tester. It came with values that leave before their fsync, so no release has it.

**How it showed.** A goal left unsaved, and its writer was killed. It started with that type's `expiry` raised from 10 to 60 s, and with a clock 30 s behind. Its next write had a lower version, and a teammate that had seen the first read no value.

**Cause.** Only the ceiling covers an unsaved value, and a type with floors gets none of the ceiling's lead.

**Fix.** If a crash under a permit has cast doubt on a type that now has floors, those types get that lead (`VersionClock::extend_lead`). That holds in a later boot too.

**Test.** `a_write_beats_an_unsaved_value_though_its_type_now_lives_long_and_the_clock_has_gone_back`.

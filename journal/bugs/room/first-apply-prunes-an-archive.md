# The first revision pruned another robot's archive

**Found by** a model tester.

**How it showed.** A lander's own team file kept images `"always"`. The first `rille team apply`, on a rover, changed one priority. The lander pruned the only copy of 176 of 200 images.

**Cause.** The revision has all of the applied file's settings, and replaced the lander's.

**Fix.** The log remembers `"always"`. A revision lists the tables in which it, or an earlier one, has changed `keep`, and only such a change ends it. See [old settings](../../old-settings.md).

**Cost.** The revision still replaces the robot's own budget, so the archive may be full until that is stated again. Status says so.

**Test.** The script of this name. Also `revisions::history_that_is_kept_always_goes_only_when_that_very_setting_changes`.

# A restored archive pruned itself

**Found by** a model tester.

**How it showed.** An archive whose `keep = "always"` stood in its own team file was put back as the manual said, without that file. It pruned 176 of 200 images.

**Cause.** Each start made the log's note of `"always"` follow the team file.

**Fix.** The note ends only when the table that stated it gives a new value, and not at a start that finds a restore. The manual also names the backup's `team.toml`.

**Cost.** Removing the line by hand no longer ends `"always"`.

**Test.** The script of this name. Also `revisions::history_that_is_kept_always_goes_only_when_that_very_setting_changes`.

# `rille receive` said "no such type" on a new disk

**Found by** a model tester. 0.8.0 does the same.

**How it showed.** A revision had added a type for files. On a blank disk that had yet to meet the team, the command exited with 1, though the manual says that it waits.

**Cause.** It checks the type against status itself, and did not look at `may_lack_revision`. `rille status --json` lacked that field too.

**Fix.** It waits while the node may lack a revision, or says "catching up" with `--no-follow`.

**Test.** `receive-refuses-added-type-on-new-disk`.

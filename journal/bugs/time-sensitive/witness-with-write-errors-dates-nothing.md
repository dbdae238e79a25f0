# A witness with write errors could date nothing

**Found by** the swarm: `living` 108009706.

**How it showed.** A writer lost power while its only teammate's writes failed. Its last living values reached nobody, in 7 of 30 seeds. Builds from before the fixes of broken-off writes and of living records showed it in none of 20.

**Cause.** The writer's sighting of the teammate was replaced by that of a boot which lasted for moments, and never reached its own disk. Nobody could date that boot later.

**Fix.** A sighting that has stood for two seconds stays beside that of the next boot. Keeping more of the witness's own boots was tried first, and changed nothing.

**Cost.** One more entry for each teammate that restarts, and one more question for a date after a power cut.

**Test.** `regressions/living-108009706.toml`, which failed before the fix. It and 29 other seeds pass. No tester has tried the fix.

**That rule was replaced.** By reading, it still dropped the good sighting within 2 s of its renewal, and after two unsaved boots 2 s apart. A listener cannot tell a saved boot by its age.
Frames now say so until their boot has made a commit, and such a sighting has an entry of its own. That takes 2 bytes a frame for up to 5 s after a start, if some type lives over 10 s.
The test is `boots_that_never_reach_a_witnesss_disk_do_not_replace_one_that_has`, which fails with the old rule.

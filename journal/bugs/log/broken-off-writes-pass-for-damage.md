# Writes that broke off passed for damage

**Found by** the swarm (`living` 1256).

**How it showed.** After write errors alone, a node caught up as after a disk fault, and its saved warnings became a gap.

**Cause.** The proof's file could not be rewritten, so the failed commit was overwritten and not cut off. That write broke off within a sector, which no tear explains.

**Fix.** A proof that cannot be rewritten is emptied, and the tail is then cut.

**Cost.** Until the next commit, only the proof in the tail shows damage to the last one.

**Tests.** `regressions/living-1256.toml`, whose seed failed before, and `writes_that_break_off_at_any_byte_pass_for_no_damage`.

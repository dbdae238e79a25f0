# A damaged seal after a crashed start passes for a mixture (open)

**Found by** the swarm, in disk seed 22001939.

**How it shows.** A backup was taken during a start, just after a bit had flipped in a segment that no checkpoint covered. `rille restored`
refused it as files of two logs, and a start would too. Nothing is changed, and the error says to move the log away. What only that log held is then lost to the team.

**Cause.** A start has two witnesses until its first commit. Damage to a seal makes its segment look unsealed. An unsealed segment before another, beside two
witnesses, is also what a backup leaves that is copied over another history ([the fix for that](bug-backup-copied-over-other-log.md)). Either fault alone opens.

**Why it is open.** Opening a true mixture serves records under the wrong type, which is worse than a refusal. A segment's header could name its predecessor's
salt, which would tell the two apart. That changes the disk format, and has not been tried.

**Test.** `a_damaged_seal_after_a_crashed_start_is_still_refused`, in `crates/log/tests/log/mixtures.rs`.

# A damaged seal after a crashed start passed for a mixture

**Found by** the swarm, in disk seed 22001939.

**How it showed.** A backup was taken during a start, just after a bit had flipped in a segment that no checkpoint covered. `rille restored`
refused it as files of two logs, and so would a start. Nothing was changed, and the error said to move the log away. What only that log held was then lost to the team.

**Cause.** A start has two witnesses until its first commit. Damage to a seal makes its segment look unsealed. An unsealed segment before another, beside two
witnesses, is also what a backup leaves that is copied over another history ([the fix for that](../restores/backup-copied-over-other-log.md)). Either fault alone opens.

**Fix.** The broken invariant: *two witnesses mean two histories.* A new witness's name now ends in a checksum of the names of the other witnesses and of the tail's number. If that
fits the files beside it, a start has already opened them as one log, and the two count as one. A backup of the boot before brings the fitting witness back, but the checksum then fits only if
the log has not gone beyond that tail, so that all its segments are of the backup's history.

A first version named the newest segment's file. The seed still failed, because its start had yet to create the tail.

| not built | why |
| --- | --- |
| Looking for the next segment's salt in the damaged seal | It covers a flipped bit, but no ruined block and no missing segment. |
| A segment that names its predecessor | A backup shares that segment's name with the history that went on from it. |
| Not counting a witness whose stamp shows no commit | A copy without times loses that. |

**Cost.** Nine bytes in two names and in one table entry. If a seal follows a start at once, a file system that keeps the next segment's name through a power cut and not the old witness's earlier removal
leaves two witnesses that count.

**Tests.** `a_damaged_seal_after_a_crashed_start_is_no_mixture` and `a_backup_is_not_mixed_with_the_boot_that_followed_it`, in `crates/log/tests/log/mixtures.rs`.

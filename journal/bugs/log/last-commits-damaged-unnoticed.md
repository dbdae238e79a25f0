# Damage to the last commits passed for a torn write

Fixed. This entry narrowed it to a power cut and zeros over the last second of the log, and [filler](../../filler.md) removed that.

## Who found it

It was a documented limit. A model tester of storage showed it on real processes.

## How it showed

125 bytes at the end of the log were ruined. A replicated value read as the one before, with no "catching up".

## Cause

The only proof that the last commit was synced lay right behind it, and the same damage took it.

## Fix

The proof is also written to a file of its own, `synced`, and opening makes it durable. All before it that does not parse is damage.

A power cut can take both proofs, since neither is synced. For that case opening tries whether one flipped bit explains the last commit's
only broken frame, and then puts it right. That is also right if the commit was in fact torn, as it is then whole.

Later, opening also came to ask whether a tear could have left what it finds (`format/tear.rs`). A tear leaves whole sectors as they were, which is
zero. So garbage, erased flash and zeros within a sector count as damage with no proof at all. A disk that does tear within a sector, or a file
system that shows stale blocks after a power cut, then gives a false alarm, which loses nothing.

`synced` was at first left to the kernel's write-back, so half a minute of commits could go. Now a thread syncs it after a commit, at most once a second.
Doing that in the commit would have held up a pose each time. A later commit already vouches for all before it, but the same damage takes both.

Calling every torn commit damage was not built: each power cut would have a lone rover refuse its reads. Nor would an end mark in each commit help.
Zeros from a block's start on nearly always cut through a commit, and that is just what a tear looks like.

## What is left

A node syncs a commit, answers, loses power, and the commit's sector is then zeroed. Or it loses power just before that sync. The disks are
the same, bit for bit. Only a second sync before each answer would tell them apart, and then only for damage that spares that too. It
would double the wait of every pose, and the wear.

The argument was checked again, and these were weighed:

| option | why not |
| --- | --- |
| Suspecting only a tail that shows part of a commit | Any power cut in a write of several sectors leaves that. Each would count as a disk fault, so a team that loses power together could grant no claims. Damage that takes a whole commit would still pass. |
| Syncing the proof behind a commit too, so that zeros in its place are damage | Zeros over that proof's whole sector also take the commit before it, which `synced` shows already. It would catch only zeros that start at that very byte. |
| Noting each commit's start in a second place, within its own sync | It shortens the second to the last commit, which is the one that was just answered, and doubles the blocks of a pose. |
| Showing a value only once its proof is synced | That is the second sync, for a writer that reads its own write. |

## Cost

One file of one block. Each commit opens it twice, reads 32 bytes and writes 16. One thread, and one more sync of one block in each second with a commit: a tenth more beside poses at 10 Hz. A backup that is taken from a running node may count as damaged.

## Tests

`damage_that_takes_the_last_commits_with_their_proof_is_noticed`, `damage_that_no_tear_could_leave_is_noticed_although_a_power_cut_has_taken_the_proofs` and
`a_flipped_bit_in_the_last_commit_costs_nothing_if_a_power_cut_has_taken_its_proofs` in `crates/log/tests/log/damage.rs`.
`tests/bugs/fixed/proof-of-commit-left-to-write-back.py` watches the syncs. `tests/bugs/fixed/known-3-damage-after-power-cut.py` showed what was left. It zeroed from the middle of a frame, which is now mostly noticed, and now zeroes whole commits.

A later review found [a design that would remove it](../../impossible.md#those-that-do-not-stand).

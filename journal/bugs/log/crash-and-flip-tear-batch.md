# A crash and a flipped bit delivered a part of a batch

## Who found it

The swarm, after which it was documented as a limit. A model tester of storage showed it on real processes.

## How it showed

A node was killed between two commits of a 6 MB batch, and a bit flipped in the last one that it made. A teammate got a third of the batch.

## Cause

After damage, a mark of an unfinished write might be that of a saved one whose removal was lost. Opening then kept the bytes, so as not
to turn a flip into the loss of a saved batch. The two cases looked alike because the removal was written once.

## Fix

A mark and its removal are written at both ends of their commits and again in the next, and a write's last commit has at least 16 KiB of
it. So a mark that outlives a flip or a ruined block is that of an unfinished write, and opening always discards. A mark also says how far
the write can reach, in case a later state of it is lost. What a finished write has put there since is spared.

The discard itself could be lost while the mark's removal survived, so a long commit now writes its discards at both ends too.

## Cost

A mark has one more field. Damage that takes all of a saved batch's last commit and the next one now loses the whole batch on that
disk, where it kept a part. Marks that 0.4.0 left are treated as before.

## Test

`a_crash_and_a_flip_leave_a_batch_whole_or_absent` in `crates/core/tests/calls/damage/flips.rs`.

The tester's script delays each write by 0.4 s, and needs the batch to go on in short commits. For a while its set-up failed. With the write of
[the second proof](last-commits-damaged-unnoticed.md), one commit outlasted the two seconds for which a pose keeps commits short, and the rest of the batch went in one piece of
5 MB. A pose would have waited for all of that, on just the disk where it takes longest. A write that has met time-sensitive records now keeps to short commits until its end
(`a_batch_keeps_to_short_commits_although_they_are_slower_than_the_poses`). The script runs again, and the teammate got 0 of 6,000 records, against 2,053 in 0.4.0.

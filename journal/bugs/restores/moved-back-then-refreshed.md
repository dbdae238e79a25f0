# Restores by `mv`, `rsync` and `cp` went unnoticed

## Who found it

A model tester of the operator's tools: `moved-back-then-refreshed`, `moved-back-while-running`, and on real processes two limits that were
known (`known-2-silent-restore`, `known-4-copy-onto-running-node`).

## How it showed

A restored node read a value that it had overwritten, and its next write lost.

## Cause and fix

| restore | why it left no sign | now |
| --- | --- | --- |
| Moved back, then `rille init` | A new file in the directory makes its two times equal again. | Every file that `rille` writes there looks for the sign first. |
| Moved back under a running node, or a directory above moved back | Only the first start looked, and only at the node's directory. | The witness holds the change times of all directories above the log, and every opening compares them. |
| `rsync` without `--times` from the last boot | It skips the witness, and leaves the tail as a write does. | Each commit sets the modification time of a *stamp*, so it is copied, which makes its two times equal. |
| Copied onto a running node | The files keep their identity. | Each commit first checks the two proofs of the last one, and fails if they were written over. |

A directory above counts as moved only if its parent was written to as well. Otherwise `chmod` of a home directory, or `rsync -a` into
`/opt`, would make every node catch up.

## What is left

An original that was set aside and moved back, and in which an editor has then replaced a file, has the same inodes and times as one that
never moved and was edited. So has one that a link is pointed back at. The copy that ran meanwhile could leave word only outside the
directory, where a node may not be able to write.

## Cost

Two files of one block, and one `utimensat` for each commit. Moving any directory above a node now counts as a disk fault.

## Tests

`tests/node/restore.rs`, and `a_commit_fails_once_a_backup_was_copied_over_the_files` in `crates/log/tests/log/files.rs`.

# `rille restored` as root kept the node from starting

## Who found it

A model tester of the operator's tools.

## How it showed

On a directory without `log/`, the command made one that root owned.

## Cause

It opened the log for writing and made a commit. That could also leave a segment or a checkpoint that root owned, and it left no mark on a
damaged log.

## Fix

The command only reads the log, and renames its witness. A log that has never had one gets an empty file, which the node only has to
remove. Without `log/` it does nothing, as the node then knows that it is behind.

## Cost

None.

## Test

`marking_a_directory_as_restored_makes_nothing_that_the_node_must_own` in `tests/node/restore.rs`.

# A power cut soon after a restore lost the restored records

## Who found it

A model tester of the operator's tools.

## How it showed

A backup was copied back, and the node served its 1,000 findings. After a power cut the team gave them up.

## Cause

Opening synced only the checkpoints and the segments that it replays. Nobody had synced the copies of the others.

## Fix

A node that notices a restore syncs every segment first, and fails to start if it cannot. Every opening syncs the node's directory.

## Cost

One `fdatasync` for each segment, at the first start after a restore.

## Test

`crates/core/tests/calls/damage/restores.rs`.

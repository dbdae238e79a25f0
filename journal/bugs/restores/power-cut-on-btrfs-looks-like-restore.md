# On Btrfs a power cut looked like a restore

## Who found it

A model tester of the operator's tools.

## How it showed

A node lost power within 30 s of its first start after a hand-out. It woke up catching up.

## Cause

Binding the socket erases the sign of a move from the node's directory, and nothing synced that. The cut brought the sign back.

## Fix

Opening the log, which follows the binding, always syncs the node's directory.

## Cost

One `fsync` at each start.

## Test

None in the project: it takes a Btrfs image whose power is cut. By hand, a directory was moved onto images of Btrfs, XFS and ext4, and each image
was copied while mounted after each of eight boots, the first among them. No start on a copy was catching up, and each had the last saved value.

# A reboot fills disks on which 0.8.0 had admitted too many names (open)

**Found by** a model tester. Three nodes on 12 MiB claimed under 0.8.0 until `DiskFull`, and were upgraded. After one reboot of the holder, commits failed: with 7,780 long names, and not with 6,768.

**Cause.** 0.8.0 admitted more names than can be [rewritten](saved-completions-keep-node-down.md), so any round for each of them fills the disk. Under 0.8.0 that took completions, or a reboot without serial numbers. Now [every reboot renews](counterfeit-clone-shares-fencing-number.md).

**To try.** Rewrite one copy of the checkpoint at a time, which needs half the room.

**Test.** `reboot-after-upgrade-at-name-limit-stops-claims` is expected to fail.

# A reboot filled disks on which 0.8.0 had admitted too many names

**Found by** a model tester. Three nodes on 12 MiB claimed under 0.8.0 until `DiskFull`, and were upgraded. After one reboot of the holder, commits failed: with 7,780 long names, and not with 6,768.

**Cause.** 0.8.0 admitted more names than can be [rewritten](saved-completions-keep-node-down.md), so any round for each of them fills the disk. Under 0.8.0 that took completions, or a reboot without serial numbers. Now [every reboot renews](counterfeit-clone-shares-fencing-number.md).

**Fix.** One old checkpoint [makes way](../../rounds-wait-for-room.md) for a rewrite that would not fit otherwise.

**Cost.** For one step of that seal the table has one checkpoint.

**Tests.** `reboot-after-upgrade-at-name-limit-stops-claims`, `renewals_fit_beside_more_names_than_would_now_be_admitted` and `a_checkpoint_makes_way_for_a_rewrite_that_has_no_room_and_a_power_cut_then_loses_nothing`.

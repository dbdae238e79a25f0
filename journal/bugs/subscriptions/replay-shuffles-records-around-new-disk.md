# A replay mixed the records of an origin's two disks

**Found by** a model tester of the clients.

**How it showed.** A rover wrote 1,000 findings, got a new disk, and wrote 1,000 more. A replay gave 0 to 256, 1000 to 1256, 257 and so on. A subscriber that had been away got them as they arrived, and a restore did the same.

**Cause.** Nothing ordered the branches of a stream.

**Fix and cost.** See [ranks](../../branches.md).

Another model tester found that ranks had a fault of their own: after a second wipe, the new disk's records came before the second disk's until their node had ranked them.
Readers now put such a branch after all that they knew before. `wiped-writers-record-comes-before-older` shows it.

**Tests.** `a_replay_gives_the_records_of_an_earlier_disk_first` and `a_subscriber_that_was_away_gets_the_records_of_an_earlier_disk_first` failed without the fix. The script of this name held in ten runs of ten.

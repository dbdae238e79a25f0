# A write beat one that a sleeper made later

**Found by** a model's reading of this journal, and shown on real processes by a model tester.

**How it showed.** One node was killed, got `chown -R`, and wrote a key. A sleeper woke alone 20 s later and wrote it too. The earlier write won everywhere.

**Cause.** The suspected restore began an epoch, and the sleeper stamped the one before. A real fault did the same.

**Fix.** The standing has the dates of the last eight epochs. A node with nobody in range holds its bulk `latest` writes, across restarts too. When it is
answered, it copies each into the epoch that the team was in at the write's time. Nobody has seen a held write, so no reply can lose to its copy. The date is the
later of the starter's clock and its answerer's, since a clock may go with a disk.

**Options that were not built.**

- Start no epoch on a mere suspicion. A real restore with a clock that has gone back looks the same, and its node's later write would lose to its own lost one.
- Lift writes that have been sent too. A third node then goes back from a reply to the lifted write, unless every version is lifted everywhere, which is to have no epochs.

**What is left.** Writes that a group of nodes has exchanged without having heard of the fault, and time-sensitive ones, still lose.

**Cost.** Writes that were made alone leave a round trip and a commit later at the next meeting. A standing is six bytes longer for each dated epoch.

**Tests.** `a_lone_write_wins_by_its_time_though_its_node_has_missed_faults`, and `tests/bugs/fixed/ledger-4-earlier-write-beats-sleepers.py`.

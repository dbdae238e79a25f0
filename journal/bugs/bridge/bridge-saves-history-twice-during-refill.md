# A refill passed for a new team

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** A bridge that restarted while its node was refilled saved a transient-local history again.

**Cause.** It took a node that had `recovered`, and had no record of the topic, for one of a new team. That only says that the voters have answered.

**Fix.** No status says that a refill is whole. So an `all` topic's ledger is dropped only if the node also has another key than at the last run, and no boot in common with it.

**Cost.** A team that is made anew with the same key, or with one that the bridge cannot read, does not get the history that the former team has saved.
A history still comes twice if the key changes and the disk is lost, both while the bridge is stopped and the publisher runs on.

**Test.** `bridge-saves-history-twice-during-refill`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted.

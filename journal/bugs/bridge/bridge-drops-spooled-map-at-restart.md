# A map that was spooled under a guess was dropped at the bridge's next start

**Found by** a model tester. [The guess](bridge-does-not-start-on-new-disk.md) caused it, and no release has it.

**How it showed.** A bridge spooled a map while its node lacked the map's `latest` type, and was stopped. The node got the revision. The next start dropped the spool, and no node ever had the map.

**Cause.** Only a run that saw the type come saved the newest message.

**Fix.** A start that removes such a spool first saves its newest message, unless the ledger has it. If the node refuses that, the log says so.

**Test.** `bridge-drops-spooled-map-at-restart`.

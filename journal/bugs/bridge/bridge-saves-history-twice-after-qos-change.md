# A topic that becomes transient-local saved its history twice

**Found by** a model tester.

**How it showed.** The teammate had 0-9 and 0-10.

**Cause.** A volatile topic's ledger dropped its publishers' positions, so nothing proved a repeat.

**Fix.** Each bulk `all` topic keeps them. Only a transient-local one reads them.

**Cost.** A volatile topic's ledger keeps about 50 bytes for each of its last 1,024 publishers across restarts.

**Test.** `bridge-saves-history-twice-after-qos-change`, which fails on 498930fe.

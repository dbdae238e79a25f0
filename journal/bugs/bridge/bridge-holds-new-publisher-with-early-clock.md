# A restarted publisher's messages were held for as long as it ran

**Found by** a model tester. [The fix for crowded histories](bridge-crowded-history-saved-twice.md) brought it, before any release.

**How it showed.** A transient-local publisher came back with the same GID and an earlier wall clock. Its messages were acknowledged, and neither saved nor logged.

**Cause.** A number below the first known one counted as a sign of an old history, and such a doubt never ended while the publisher was in the graph.

**Fix.** That sign is gone, since a history never reaches further back than when it first came. And a doubt ends once its publisher has been in the graph and silent for 60 s: a frozen one would have lost its lease.

**Cost.** Without marks, the history of a frozen publisher with a lease of over a minute is saved twice, and logged. A new publisher whose stamps fall into the old one's life waits 60 s then, where 0.7.0 waited 12.

**Tests.** `bridge-holds-new-publisher-with-early-clock`, which failed twice of twice without the fix. `a_history_may_break_off_and_begin_again` had a listed publisher pause for 5,000 s, which demanded the hold. It now pauses for 55 s.

[The node's log](bridge-saves-broken-history-twice.md) has replaced the 60 s.

# Half of a value held up a handover

**Found by** a model's random teams on real processes. A third of them ended with a few kB owed.

**How it showed.** A node had one part of a large value that lives an hour, and the writer restarted. Everybody got the whole value from the new boot.
The node's status still owed that part to its neighbours, and as an observer it never handed over.

**Cause.** A relay passes on only whole values, but what it *owed* counted every part that it had. Nobody ever sends the rest of an ended boot's value.

**Fix.** Both now go by `Feed::can_pass_on`. Part of a value is no copy of it, so a handover loses nothing by that.

**Test.** `half-sent-value-holds-up-handover`.

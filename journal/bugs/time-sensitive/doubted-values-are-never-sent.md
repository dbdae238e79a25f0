# Values from before a suspected restore were never sent

**Found by** two model testers, under load: once after `chown -R`, and once after a restore and a quick restart. Version 0.6.0 dropped such values outright.

**How it showed.** No node gave long-lived values that their origin had saved, and the origin stayed out of step. Random histories in virtual time showed that in 23 of 900.

**Causes.** The values were on the disk, and waited until the node was level with a teammate, which it never became.

- A teammate had one value in the feeds of several boots, and waited for the acknowledgement of a copy that it had superseded and no longer sent.
- A relay kept a fragment of a replaced value. It sent no fragment, and did not call it dead either, so a listener's frontier stood there until the expiry.
- The doubt covered the whole type, and so also what was written after the restore.

**Fix.** The teammate waits for a copy that it sends. A fragment dies with the rest of its value. The doubt covers only the boots from before the suspicion, and keeps nothing from teammates:
their floors guard them. Only the node's own readers wait.

The second tester's replay also lacked a bulk record. Its only other recipient could not be heard, and status said so, so that wait was right.

**Tests.** `value_histories.rs`, of which each named seed was seen to fail. `chown-under-load-loses-values` showed in 4 runs of 4, and now holds in 10 of 10.

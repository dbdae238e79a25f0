# Status held up a node while a large record was relayed to it

**Found by** a model tester, as a lead. The [fix for the guard of `rille retire`](../teams/retire-guard-forgets-in-sleep.md) had caused it.

**How it showed.** A record of 16 MiB arrived from a relay while its origin was away. Each call of `status` took up to 150 ms, and the node did nothing else meanwhile.

**Cause.** The broken invariant: *no call's work grows with the bytes that it does not return.* Status asks where a silent teammate's last record ends. For that it searched back to the record's head, byte by byte, each time that more had come.

**Fix.** The search first looks at the head that a reader of the run has last seen, which status itself has just read. The slowest call then took 21 ms (one run each, at loads of 54 before and 107 after, on 32 cores).

**Left.** The first call still searches what has arrived of the record until then, once for each record and boot. That took up to 0.2 s for 16 MiB, in a debug build at a load of 82.

**Cost.** None.

**Test.** `status_does_not_search_a_relayed_record_again_as_it_arrives` in `crates/core/tests/calls/status.rs`.

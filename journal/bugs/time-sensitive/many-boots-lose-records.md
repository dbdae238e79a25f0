# Records were missed without a gap after 33 boots in one lifetime

**Found by** a model tester, from a limit in the manual.

**How it showed.** An open subscription missed 300 of 334 living records from 35 boots.

**Cause.** The disk listed 33 boots. Survivors of the others named none, and the first listed boot did not name them.

**Fix.** The disk lists every boot whose records may live. A record still names 32, and a subscriber follows those back. Clocks with living records are kept beyond the last 64, and so are more birth notes.
A token has 256 marks of a stream, so the 257th boot's write is refused until the first's records have surely expired.
The boots that 0.6.0 had dropped are listed again from their survivors (`living-records-outlast-upgrade.py`).

**Cost.** That refusal goes by the sum of the uptimes, so it can outlast the records on a node that is mostly off. The list takes up to 5 kB, and is now saved once for a commit, not for each record.

**Tests.** The first two of `urgent/air/boots.rs`, and `ledger-14-many-boots-lose-records.py`.

**What a model tester then found.** The refusal outlasted an idle boot that was killed, since no commit had saved its uptime. With over 32 listed boots that is now saved every few seconds (`idle-boots-refuse-alerts.py`).

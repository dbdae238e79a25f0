# The page showed what it did not know

**Found by** a model tester, in Chromium, on 0.6.0.

**How it showed.** One-way links were drawn as gone, and nodes that had yet to speak as out of reach. Reports that were three minutes old looked fresh.
The alarm dropped what waited for an absent node. Five of seven neighbours were listed. Right-to-left names parted figures from their units.
Charts ran on through a pause, a stale page said "0 s ago", and "never" read as 5124095576030 h. The report's footer denied collisions.

**Cause.** A link had only the states up and gone, and the newer of its ends decided.

**Fix.** A link is gone only once an end that heard the other has ceased to, and up only on a word under 30 s old. Otherwise it is unknown, and the alarm names who is silent.
The rest were faults of display.

**What is left.** Text that changes loses its selection.

**Test.** `python/tests/test_view.py`.

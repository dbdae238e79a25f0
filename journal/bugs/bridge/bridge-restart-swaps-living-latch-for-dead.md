# A restart kept a dead publisher's latch, and withdrew the living one's

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The bridge stopped before the node had saved a move from `/tf_static#1` to `/tf_static`. The next run never made it, and vacated `#1`.

**Cause.** `latest` topics had a note of their own for an open write: the position, with its number less one. For a move that kept the saved number and took the new place.

**Fix.** That note is gone. As for `all` topics, the ledger keeps the open write apart, and asks the node whether it has it.

**Cost.** Three more local calls for each write of a latched topic.

**Test.** `bridge-restart-swaps-living-latch-for-dead`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted. So does `--kill`.

# A restored rover called its records lost

**Found by** a model tester.

**How it showed.** After a restore without `revision.toml`, all 20 open waits said lost. The records then arrived.

**Cause.** The node served calls for one short boot on its team file's `to`, with the retirements of its log.

**Fix.** A start that finds a later revision in the log opens again before it saves or serves anything. And no wait ends for want of a recipient while the settings may be old.

**Cost.** Such a start opens the log twice.

**Test.** The script of this name.

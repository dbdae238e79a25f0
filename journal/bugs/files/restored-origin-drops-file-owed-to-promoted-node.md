# A restored origin dropped a file that a promoted node was owed

**Found by** a model tester, on 0.6.0.

**How it showed.** In three of four runs, an origin whose log was restored called a file delivered and deleted it. A member that had been an observer at the backup never had it.

**Cause.** The notes on files came back before the roster did.

**Fix.** No file is delivered while the node may have forgotten a promotion, which is the rule for pruning too.

**Test.** `restored-origin-drops-file-owed-to-promoted-node`.

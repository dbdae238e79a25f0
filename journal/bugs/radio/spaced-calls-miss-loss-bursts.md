# Spaced last calls made a line late

**Found by** a model tester, before a release. An idle line of four that loses frames in bursts had 79 late records in six runs, where 0.8.0 had 28.

**Cause.** Last calls among hidden nodes had been put 40 ms apart to end their storms, also where too few nodes are near for one.

**Fix.** With up to four others within two hops they leave at once, as in 0.8.0. In larger groups, bursts of loss still meet the gap.

**Test.** `last_calls_follow_each_other_closely_among_few_nodes`.

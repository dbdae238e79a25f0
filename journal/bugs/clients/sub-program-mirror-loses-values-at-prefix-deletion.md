# A program's mirror lost values at a prefix's deletion

**Found by** a model tester.

**How it showed.** A folder that `rille sub -- PROGRAM` kept lost a tile that was written after the deletion.

**Cause.** The deletion can arrive after later values, which do not come again, and the program had no versions to compare. With `--json` it had no variables.

**Fix.** If the program has had a version as high as the deletion's, it runs again for each value that is left under the prefix, before the deletion counts as taken. It gets `RILLE_VERSION`, and its variables with `--json` too.

**Cost.** A replay of the type for each such deletion. A value that had yet to come is given twice.

**A first try** scanned the prefix after every deletion. A model tester found that it gave every value twice in an ordinary replay, heeded no signal meanwhile, and hung on a node that was catching up.

**Test.** `sub-program-mirror-loses-values-at-prefix-deletion`, also `--json`, and `sub-program-stalls-at-prefix-deletion`.

# Cancelling a taken file let an older one have its name

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** A rover took a map, its origin cancelled it, and an older map that came later was given.

**Cause.** A file that was cancelled and removed was left out before names were worked out.

**Fix.** It is left out afterwards. One case stays, by reading: the older file is first heard of, or first asked for, after the newer one's origin has ended 1,000 others.

**Test.** `cancel-of-taken-file-revives-older`.

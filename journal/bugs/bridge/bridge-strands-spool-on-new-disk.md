# A new disk at another path stranded the spool

**Found by** a model tester of the bridge's fixes.

**How it showed.** The node came back empty at another path, and 20 spooled notes were never saved.

**Cause.** Only a boot that both knew proved whose state it was, and an empty node knows none.

**Fix.** The state also notes 64 bits of the SHA-256 of the team's key. Names alone could give one team another's messages.

**Cost.** A bridge that may not read `team.key`, or whose key was changed meanwhile, still needs a record as proof.

**Test.** `tests/bugs/fixed/bridge-strands-spool-on-new-disk.py`.

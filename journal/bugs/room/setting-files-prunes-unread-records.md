# Setting `files` pruned a type's plain records on an empty disk

**Found by** a model tester of files.

**How it showed.** Of 60 tiles, 1 to 40 were left 20 s after the restart.

**Cause.** Every acknowledged record of such a type passed for a spent chunk.

**Fix.** That early pruning stops at the first record whose key is not a chunk's or an end's.

**Cost.** The chunks behind such a record stay until room is short.

**Test.** The script of this name.

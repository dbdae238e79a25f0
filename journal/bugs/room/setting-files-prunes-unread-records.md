# Setting `files` pruned a type's plain records on an empty disk

**Found by** a model tester of files.

**How it showed.** Of 60 tiles, 1 to 40 were left 20 s after the restart.

**Cause.** Every acknowledged record of such a type passed for a spent chunk.

**Fix.** That early pruning stops at the first record whose key is not a chunk's or an end's.

A second tester showed that keys such as `1799493391334000.png` passed for chunks. The start that finds `files` set now notes where each run's plain records end. The key, now read strictly, decides only for those that arrive later.

**Cost.** The chunks behind such a record stay until room is short.

**Tests.** The script of this name, and `setting-files-prunes-records-keyed-by-time`, which failed without the note and held in ten runs of ten.

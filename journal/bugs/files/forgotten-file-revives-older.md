# A forgotten file gave its name back to an older one

**Found by** a model tester.

**How it showed.** A program took a map. Its origin ended 1,000 more files and forgot it. An absent teammate's older map then came, and had the name.

**Cause.** Only the notes said that a file had been taken, and the origin deletes those.

**Fix.** Before a recipient drops the state of a file that a program has had, it saves that file's place among those of its name, in `files/taken`. A start fills in what the notes still show.

**Why it adds an fsync.** The state file could have stayed instead, but that is a block of the disk for each name. An origin that forgot nothing until all had heard of it would let one absent node fill every budget.

**Cost.** One fsync for each taken file, and 32 bytes of disk for each name, for good. A bound would need a floor, under which no file has its name, and one fast clock could lift that for all.
A fast clock's file then outranked its name's later ones also after it was forgotten: see `fast-clock-keeps-forgotten-name.md`.

**Test.** `forgotten-file-revives-older`, which fails on 6b5e05c5.

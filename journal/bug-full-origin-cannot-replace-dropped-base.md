# A value whose base was dropped waits for a copy that its full origin cannot write (open)

**Found by** a model tester of [the cure for deleted values that jammed full nodes](bug-deleted-values-jam-full-nodes.md), which caused it.

**How it shows.** While two nodes are apart, one deletes a tile and the other rewrites it as a delta. Both are short of room. When they meet, the deleter has no value
for the key and says `in_step`, and the writer's wait does not end.

**Cause.** A node that is short of room drops deleted bases at once, and counts on repair. Repair writes its copy to the sender's log, which needs room.

**Why it stays.** The old bug stopped a whole team for good in plain use, so its cure stays. A copy that is sent without being written would mend this one. It was found too late to build.

**Test.** `tests/bugs/open/full-origin-cannot-replace-dropped-base.py`, expected to fail.

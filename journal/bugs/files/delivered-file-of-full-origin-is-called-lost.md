# A full origin called a delivered file lost

**Found by** a model's record check, as a lead. The fix of `full-origin-never-drops-delivered-file` had caused it.

**How it showed.** A node whose budget was full logged that its copy of a file was "gone or cut short", and listed the file as lost.

**Cause.** It had emptied the copy, since the note of the delivery lacked room. The file then ceased to look delivered, as when a recipient asks for it again. So the node read a chunk from the empty copy.

**Fix.** An emptied file is delivered for good, as if its note had been written, and has no chunks to write.

**Test.** `delivered-file-of-full-origin-is-called-lost`.

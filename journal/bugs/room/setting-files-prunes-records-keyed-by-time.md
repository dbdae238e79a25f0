# Setting `files` pruned records whose keys looked like chunks

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** Of 60 unread tiles under keys such as `1799493391334000.png`, 1 to 5 were left.

**Cause.** The first fix told chunks from plain records by their keys, which is a guess. Both lay in the declared type.

**Fix.** The largest files have a lane of their own too, and only lanes are pruned early. The test of keys is gone. Recipients still read the declared type, for chunks that 0.6.0 wrote.

**Cost.** One more hidden type for each type of files. Chunks that 0.6.0 left in the declared type stay until room is short.

**Test.** `setting-files-prunes-unread-records --timed` failed before the fix, and held in ten runs of ten after it.

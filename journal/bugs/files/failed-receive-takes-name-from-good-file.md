# A failed `receive` took the name from the older file

**Found by** a model tester. An earlier fix had caused it.

**How it showed.** The folder had another file of that name. After the newer plan was cancelled, the name gave neither.

**Cause.** The first piece counts as the hand-over, and the client compared the folder only afterwards.

**Fix.** If the name is taken in the folder, the clients first ask for the file without data. A call that fails later, as on a full disk, still counts as a read: the node cannot know what the program has had.

**Cost.** Where the same file is there already, it is read twice.

**Test.** `failed-receive-takes-name-from-good-file` failed before the fix, and held in ten runs of ten after it.

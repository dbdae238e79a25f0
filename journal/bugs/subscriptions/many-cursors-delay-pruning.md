# Many cursors make pruning late, and writes are refused (open)

**Found by** a model tester. [Placing cursors in steps](many-cursors-make-warnings-late.md) caused it, and no release has it.

**How it showed.** A node had 64 MiB, and 1,500 idle cursors on 40 quiet types. It wrote 1 MB a second of another type, which its teammate received and its reader acknowledged.
It refused 324 of 1,021 writes as `DiskFull`. With 30 cursors, and on 16cb99f1, it refused none.

**Cause.** A round over the cursors goes on only while there is something to prune, and pruning goes by the last whole round. One took about 7 s here.

**Why the fix stays.** Without it, as many cursors make warnings late or lose them. A refused write can be made again.

**Not yet tried.** Keeping the few cursors that move out of the round, each with its present place, and beginning the first round at the start.

**Test.** `tests/bugs/open/many-cursors-delay-pruning.py`.

# A newcomer's export puts a lost disk's records last (open)

**Found by** a model tester.

**How it showed.** A writer of long-lived alerts was restored. An added node got its new alerts before those of its lost disk, and exported them in that order. Its replay was right. So `export-puts-lost-disk-last` needs no second lost disk.

**Cause,** from reading. Probably that of the older bug, in `order_boots` in `crates/core/src/offline/boots.rs`.

**Test.** `tests/bugs/open/newcomers-export-puts-lost-disk-last.py`.

# A full disk froze the ledger

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** Other files filled the disk of `--state`. After a clean restart, the history since then was saved again.

**Cause.** Each store made a new file, and the write went on when that failed.

**Fix.** Each note has two files with a checksum and a generation, which are overwritten in turn and keep room to double. The ledger's are made at the start.
Holding messages back while the ledger fails was rejected: they would wait in memory, and end with the bridge.

**Cost.** Twice the files, and one fsync for each store in place of two. It does not help on a disk that was full before the first start, or on a full copy-on-write one. The log then says that it cannot write.

**Test.** `bridge-saves-twice-on-full-disk`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted. A unit test tears a slot. No real power cut was tried.

# Many reads at once fill the node's memory

**Found by** a model tester.

**How it showed.** 4,000 `get`s of 200 kB with `gather` took the node from 28 to 828 MB. With tiles of 300 kB it took 81 MB.

**Cause,** from reading. `Outbox::reply` does not count a reply of up to 256 KiB, and `PlainConnection::read` goes on taking calls while replies are unread.

**Fix.** A read of a bulk type waits until its plain connection's earlier replies have left. The script's node went from 27 to 49 MB.

**Open.** Over gRPC, the library keeps such replies for each stream.

**Test.** `tests/bugs/fixed/many-reads-fill-nodes-memory.py`.

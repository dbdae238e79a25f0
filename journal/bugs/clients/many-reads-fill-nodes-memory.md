# Many reads at once fill the node's memory

**Found by** a model tester.

**How it showed.** 4,000 `get`s of 200 kB with `gather` took the node from 28 to 828 MB. With tiles of 300 kB it took 81 MB.

**Cause,** from reading. `Outbox::reply` does not count a reply of up to 256 KiB, and `PlainConnection::read` goes on taking calls while replies are unread.

**Fix.** A read of a bulk type waits until its plain connection's earlier replies have left. The script's node went from 27 to 49 MB.

**Over gRPC,** the library keeps such replies for each stream, and 4,000 reads took the node from 29 to 256 MB. A reply now takes a part of its connection's 2 MiB, which its bytes hold until HTTP/2 drops them. The node then went from 26 to 61 MB.

**Test.** `tests/bugs/fixed/many-reads-fill-nodes-memory.py`, and `many-grpc-reads-fill-nodes-memory.py`.

# Many reads at once fill the node's memory (open)

**Found by** a model tester.

**How it showed.** 4,000 `get`s of 200 kB with `gather` took the node from 28 to 828 MB. With tiles of 300 kB it took 81 MB.

**Cause,** from reading. `Outbox::reply` does not count a reply of up to 256 KiB, and `PlainConnection::read` goes on taking calls while replies are unread.

**Test.** `tests/bugs/open/many-reads-fill-nodes-memory.py`.

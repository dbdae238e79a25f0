# A full pipe on standard error hung the node

**Found by** a model tester of the host's troubles.

**How it showed.** The reader of the node's log stalled. After the next line, no write was answered.

**Cause.** Each line was written on the thread that logged it, which may hold the node's lock.

**Fix.** A thread of `tracing-appender` writes the log, for the bridge too. Up to 16,384 lines wait for it, and further ones are dropped.

**Cost.** One dependency and one thread. A program that is killed can lose its last lines, and one that ends waits up to a second for them.

**Tests.** `a_node_works_while_nobody_reads_its_log` in `tests/client/endings.rs`.

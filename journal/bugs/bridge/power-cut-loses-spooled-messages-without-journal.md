# Without a journal, a power cut lost messages from the bridge's spool

**Found by** a model, by reasoning from [the log's case](../log/power-cut-inside-fsync-loses-records-without-journal.md).

**How it showed.** On 16cb99f1, the 83rd cut took 131 messages that had been synced.

**Cause.** The spool appended in the plain way, so an extent could reach the disk before the file's length.

**Fix.** It writes through the log's `FsDisk`, and calls `prepare_append`. That also replaces its own locking. The bridge's other files now hold their blocks when they are removed.

**Cost.** On ext4 without a journal, two fsyncs for each append.

**Test.** `power-cut-loses-spooled-messages-without-journal`.

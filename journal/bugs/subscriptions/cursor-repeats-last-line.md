# `rille sub --cursor` repeated its last line behind a slow reader and a slow node

**Found by** a model tester of clients.

**How it showed.** After one SIGTERM the command exited with 0, and its next run began with the last record that it had printed.

**Cause.** It gave a blocked write up after a second, but the write went on. The reader took the line while the cursor was being saved.

**Fix.** Once the cursor is saved, the command looks at that write again, and acknowledges the line if it has gone out.

**What is left.** A blocked write cannot be taken back, so a reader that takes the line between that look and the exit still gets it twice. Nothing is waited for in between.

**Test.** `tests/bugs/fixed/cursor-repeats-last-line.py`.

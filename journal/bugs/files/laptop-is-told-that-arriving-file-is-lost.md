# An arriving file was called lost

**Found by** a model tester, on 0.6.0.

**How it showed.** An observer was told to have a file sent again, and had it whole seconds later. New and wiped nodes listed delivered files as lost.

**Cause.** The note `delivered` passes the chunks, and was taken for their end.

**Fix.** A node that still waits says so, and the origin answers with a last marker in the chunks' own stream. Only that makes the file lost. Naming the last chunk's place in the note would have needed an order of boots, which a client does not have.

**Cost.** A call for a file that cannot come waits until its origin is in reach.

**Test.** `laptop-is-told-that-arriving-file-is-lost`.

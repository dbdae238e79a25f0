# Batches that are whole or absent

## The problem

A commit takes at most 1 MiB of large writes while poses flow, so that a pose waits for little. 0.3.0 shared that
mebibyte among all queued writes, and each piece counted as soon as it was durable. With three clients writing 600 KB
batches, 3 to 7 kills in 20 left 74 of a batch's 100 records. The broken invariant: *a byte becomes visible only in the
commit that completes its write.*

## Options

These were reasoned, and only the last was built.

| option | why not |
| --- | --- |
| Never cut a write below 1 MiB | Mends that script, and leaves larger batches torn. |
| One commit for each batch | A pose waits for 17 MiB: 110 ms at the 158 MiB/s of the log's benchmark, and seconds on an SD card. |
| A "more follows" flag in each record | Every reader and relay must look ahead, and it cannot tie the runs of two types together. |
| **Early pieces go to the log under a mark** | Chosen. |

The early pieces are in the log, but the run does not count them as done, so no reader, sender or summary needed a
change. The last commit deletes the marks of all the write's runs, and a commit is atomic. Opening discards what is
still marked. A write that fits in its commit has no mark, and costs what it did.

Damage can take the entry that deleted a mark. Discarding then would turn one flipped bit into the loss of a saved batch,
so the bytes stay if a damaged commit follows the mark. A crash in the middle of a batch together with such damage can
therefore leave a part of it, as damage alone can. At first any damage kept the bytes, and seed 3000101 tore a batch with
a flipped bit that was 12 s older than the batch. The log now says which entries were put after the last commit that it
skipped, and those marks hold.

[Repeating the marks](bugs/log/crash-and-flip-tear-batch.md) has since replaced that rule.

# When a superseded value goes

## The problem

A writer kept an old version until one keeper had *vouched* for its successor. It judged that once, and after a "no" waited for every keeper. "No" was the answer after any burst, two deleted prefixes in a row, a restart,
and with only a relay in range. So one sleeping rover let a writer fill its disk with values that nobody wanted.

## Options

| option | why not |
| --- | --- |
| Hold an acknowledgement's end back while values wait to be entered | It cures bursts only. An end must never fall, so it needs a saved record of what was said. |
| Judge again and again, and ask by probes where an acknowledgement is in doubt | This was the first plan. A probe covers neighbouring values only without a void or tombstone between them, and takes 2% of the air for about 40 a second at 1 Mbps. Beside a relay alone, nothing would go. |
| **Ask what the old version protects** | Built. |

## What it protects

The wrong guess, in the code and in the first plan, was that the old version is a replicated write's second disk. It lies on the same disk as its successor.
A confirmed write is on the writer and a keeper. The writer voids it only for a successor that it has fsynced, and so does the keeper. Both disks therefore hold it or something later, whatever either has been told of the other.
That includes a restore that nobody notices, after which an acknowledgement covers a void. The keeper then still has the old version, and the writer the next.

Keeping dates from before neighbours compared their tables, when a node that had skipped a value never got it. What is left is a matter of order: a version that has begun to cross should arrive.

## What is built

- A kept record goes once **any teammate's** acknowledgement has passed its successor, whatever its role, its start or the successor's boot. In one run, that teammate has then been offered the record itself.
- When room is short, it is enough that a teammate is past the record itself. So a full node that is alone frees what it deletes.
  At first all went then. A model's test showed that a full node so finished no version of a busy 7 kB value on 50 kbit/s, against 15 in 30 s before.
- Values that wait to be entered raise an acknowledgement's start only for as long, in memory. Waits for them need no probes afterwards, and voids do not pass a false mark on.
- Coded values that another node has deleted are no longer kept for their origin's deltas. The origin ends the key's chain when it hears of the deletion.

`keep_for_all`, `keep_unless_deleted`, `keep_deleted`, `drop_deleted`, `drop_deleted_for_room` and a table went. What format 6 has piled up is freed within 30 s of the first start.

## What it costs

- A delta that crosses a teammate's deletion is followed by a whole copy, and the next version is whole too. Full nodes did that already.
- A node that returns is more often told to skip a version before it has the successor. If the writer is lost just then, it gets the version by comparing with a node that has it.

## The check

Where the swarm compares neighbours after a quiet time, each must also have dropped its own old versions. That leaves out one with the size of a current value, which may be its base, and one that a deletion only hides.
A build that waits for every keeper wherever 0.8.0 had no vouching acknowledgement of this boot failed 50 of 500 new seeds of `--focus contacts`, and the real one none.
The first form of the check left out coded types, which are nearly all, and passed that build.

# Local speed

The current figures are in `docs/local-speed.md`. The clients' timing example and the contention benchmark became parts
of `cargo bench --bench local`. The development machine's load average was between 20 and 550, so I only profiled
there, and compared 2778347 with c37d77f on an idle one, alternately, three runs each.

| | before | after |
| --- | --- | --- |
| A pose beside a million keys being written, most | 399–594 ms | 36–46 ms |
| A pose beside compressible 16 MiB writes, p99 | 192–203 ms | 4–5 ms |
| A pose beside reads of such a record, median | 82–88 ms | 1.4 ms |
| Small records a second, awaited | 410,000–479,000 | 488,000–498,000 |
| The same, streamed | 813,000–1,070,000 | 1,154,000–1,266,000 |
| Tiles, streamed | 240–300 MB/s | 406–492 MB/s |
| One write, median, over the bare fsync | 0.23–0.28 ms | 0.25–0.32 ms |
| Replay, records a second | 918,000–1,475,000 | 1,135,000–1,219,000 |

`compression.md` tells of the second and third. I aimed no change at tiles and do not know which one helped them. None
of the changes alters what is sent of the scenarios' random payloads; I did not measure the picture's share again.

## The checkpoint

When the checkpoint had doubled, one commit read it, sorted it and wrote it twice, and poses waited behind that. A
thread of its own would have been the least code, but the log runs inside the simulator, where a seed must replay.
Merging the old file in slices needs it sorted, and it is a series of sorted commits. So the new files are copied from
the live table, a key range with each commit. Such a copy is not a snapshot, and need not be: each seal adds the keys
that changed, and later entries win. Small tables finish in one piece, so the old merge is gone and there is one path.

The crash tests passed unchanged, with 400 seeds. They use only 40 keys, so a new test churns 2,000 and cuts the power
after every commit. The costs: both new files exist at once, and a commit during a rewrite syncs two more files. If the
two copies differ at a start, they are still replaced in one commit.

## Small records

Each record of a batch was staged by itself, at several range-map operations each. Neighbours in one run are now joined
first. That was not enough for twice SQLite's rate. What is left of the node's profile is flat: `malloc`, `free` and
protobuf, since each record brings a type's name and each receipt takes back two names. Receipts that name the stream
once for a batch would be the next step, and change the API. The SQLite here is the fastest fair one that I could think
of, in the caller's process with no index.

## Grouped receipts, and Python

f8fa7cd against 0807f1c with whole-program optimisation, on the idle machine, three runs each:

| | before | after |
| --- | --- | --- |
| Small records, streamed, over SQLite's rate | 1.5–1.6 | 2.2–2.5 |
| The same, awaited | 0.6–0.7 | 0.9–1.0 |
| Tiles, streamed, MB/s | 338–548 | 388–502 |
| Tiles, awaited | 278–409 | 366–415 |
| Python, one blocking write, ms | 0.81–0.89 | 0.65–0.75 |
| Python, replay, thousands a second | 113–134 | 157–212 |
| Memory after 16 MiB writes, MB | 48–49 | 65–66 |

Receipts now come in groups that name their type and origin once, if the request asks for that, and a batch is encoded
into one buffer. I did not build requests in columns: the stream met its goal without them, and an awaited batch cannot,
since the bare append and sync alone is only 2.5 to 3 times SQLite's rate. I did not find which change added one
16 MiB buffer to the memory.

HTTP/2 frames of 256 KiB were meant for tiles, and the gain is within the noise. The node's thread took 1.35 ms for a
MiB of tiles: three copies, two checksums, an index entry for each 4 KiB, and the read from the socket.
A later run gave only 29 to 40% of the disk's rate for streamed tiles. A stream's commits reach 4 MiB, and the log kept
no buffer over 2 MiB, so each was built in fresh pages. Keeping up to 5 MiB took the share from 40–44% to 54–63%, in three
runs each on the busy machine. It can hold 6 MiB more after a burst. The memory figures above were taken before it.

In Python, keeping gRPC's method objects saved 40 µs a call. Turning off its retries or bandwidth probes, or asking for
its minimal stack, changed nothing that I could measure (426 to 447 µs against 434). A request was serialised twice, once
only for its size. Replay lost a coroutine for each record and, later, the second reading of a bulk record's identity,
which took it to 247,000–276,000 a second.

## Awaited batches

A trace of system calls on the idle machine, taken after the first two changes below, showed where an awaited batch
goes. Times are in microseconds, and the trace itself adds a little.

| | 1,000 small records | 16 tiles |
| --- | --- | --- |
| The client, from one answer to the next request | 350 | 140 |
| The socket and HTTP/2 | 70 | 750 |
| The node, up to the commit | 240 | 550–750 |
| The write and its sync | 330 | 800–950 |
| Waking the node, the receipts, waking the client | 140 | 100 |

Twice SQLite's rate is about 550 for a batch. The bare file takes 400 to 450, and a call with one record adds 200 to its
sync. So that goal is out of reach for a process of its own on this disk, even if records cost nothing.

| Option | Result | |
| --- | --- | --- |
| Have glibc keep freed memory | Page faults were the largest part of the node's profile for tiles, and left it. | Kept. It replaces the log's spare buffers. |
| Requests in columns, with `repeated bytes` | With the line above, 0.65–0.8 times SQLite became 0.85–1.0, and Python's rate doubled. | Replaced by the next. |
| One field for all payloads, and no keys in the answer | 1.0–1.15 times SQLite | Kept |
| Columns for every write | Python's own time for one write rose from 15 to 19 µs, and a batch of alternating types took 14 µs a record. | Single records, and Python's mixed batches, go as before. |
| A stream window of 2 MiB | 16 tiles are just over 1 MiB, and waited for an update of the window. | Kept |
| A larger send buffer in the Rust client | 45–50% for tiles in three runs, against 42–50% in eight without. This and `fallocate` were tried with shared payloads. | Kept |
| Large payloads shared with the log, which saves two of the node's four copies | Tiles at 42–50% of the disk's rate, against 36–41%; a faster index and the larger window are in that too. Memory during 16 MiB writes 33–48 MB, against 50–51. | Dropped: a second path through the log's encoding, and the goal still missed. It is in `81ec1dc`. |
| `fallocate` before each large write | 41–45% | Dropped |
| One pass in the glance that decides on compression | No gain: it waits for the cache. | Dropped |
| Python's receipts by `map` and `zip` | No gain | Dropped |

I ran 48f9a88 alternately only with the first two lines, both with thin LTO. It had awaited tiles at 26–33% of the disk's
rate, streamed ones at 48–54%, and Python's batches at 206,000–242,000 a second. The later lines come from a second set of
runs, whose very first, with a bare file of only 520 MB/s, is left out. The docs quote a third set, which varied more.

Ways to write and sync, as medians in microseconds over five runs on the idle machine:

| | 68 KiB | 1 MiB | Bytes to the device, for 68 KiB |
| --- | --- | --- | --- |
| Append | 323–364 | 713–846 | 1.06 times |
| After `fallocate` of the segment | 294–342 | 629–779 | 1.06 |
| Over zeros | 195–225 | 424–545 | 2.0 |
| `O_DIRECT` | 272–323 | 440–569 | 1.06 |
| In four pieces, with `sync_file_range` | 616–678 | 822–910 | 1.25 |

A sixth run, the machine's first, took 3.8 ms for each appended MiB. Zeros double the wear. `O_DIRECT` would meet the goal
for tiles, but a node reads fresh bytes back at once for its table, its subscribers and the radio, on the thread that
handles poses. Those reads would then wait for the flash.

## Memory after a burst

The extra 16 MiB was no buffer of ours. Once glibc has freed a large block it serves such blocks from its heap, and keeps
up to twice that much free. Now it keeps everything, and the node calls `malloc_trim` every 5 s. I thought of trimming only
when the node is quiet, but every test of quiet that I could think of depends on the machine. In one real run each of
`kestrel-short` on the busy machine, the largest node had 19.1 MB before and 19.8 MB after, and CPU was 2.17 and 2.21%.

## Poses beside a replay

The p99 was about 61 messages of a replay, which is how many polls Tokio makes before it looks at its sockets. The replay
did yield after each message, but its connection woke it again at once. Now it waits for a turn of the driver.

Beside 16 MiB writes, I think that most of what is left is the table reading the whole record back to learn its key.

## Python's asyncio

Nearly all of a call is grpcio: four hand-overs between threads, and four turns of the event loop. On the busy machine, with
the log in memory, a bare grpcio call took 494 µs, 505 as a registered method and 467 with the minimal stack. A write on
a stream that is kept open took 281. I did not use that, because a write on a stream whose node has gone cannot be told
from one that was sent, so a write during a restart would end in `OutcomeUnknown` where today it waits.

## Other calls

I timed about 35 calls through Python and the command line, on 200,000 keys, on JSON, on tiles and on 8 MiB records, once
each on the busy machine. `rille sub --json` on tiles stood out, at six times the cost of `rille export`: it decoded
each character of the base64 to look for terminal commands. For 64 MiB its user time went from 0.29–0.51 s to 0.07–0.11 s.
Python's floors now sort their keys only when a scan or a subscription needs that. The slowest call that is left is a scan of
keys that were written out of order, at 7 µs of the node's time for each, since each value costs the read of a whole frame.

## Surprises

- Nearly every restart took 52 ms, at either size. That is the client's 50 ms pause after a first try that finds no
  socket. The one restart that missed the pause took 18 ms.
- `get` took 0.05 ms on the busy machine and 0.2 ms on the idle one, probably because idle cores are slow to wake.

## The figures of 0.3.0

Some are from earlier versions. They are the range of three runs on an otherwise idle 32-core AMD EPYC virtual machine, with ext4.

### Calls

One client talks to a node whose teammate is away. The two rivals run inside the client's process and take turns with
Rille on the same disk: a file that gets an append and an `fdatasync`, and SQLite with WAL, `synchronous=FULL`, a
prepared statement and one table with no index. Python's figures are from the same runs, on a node of their own. Small
records have 64 bytes. Tiles have 64 KiB and do not compress.

| | Bare file | SQLite | Rust client | Rust, write stream | Python, blocking | Python, asyncio |
| --- | --- | --- | --- | --- | --- | --- |
| One saved write, median, ms | 0.26–0.27 | 0.30–0.31 | 0.43–0.50 | | 0.73–0.96 | 0.71–0.96 |
| The same, p99 | 0.43–0.50 | 0.48–0.66 | 0.79–0.93 | | 1.4–2.2 | 1.1–2.1 |
| Small records in batches of 1,000, thousands a second | 2,061–2,460 | 715–914 | 841–1,018 | 2,387–2,722 | 294–405 | |
| Tiles in batches of 16, MB/s | 768–1,115 | 157–202 | 302–433 | 422–501 | 160–221 | |
| `get`, median, ms | | | 0.18–0.20 | | 0.43–0.51 | 0.47–0.60 |
| `get`, p99 | | | 0.27–0.34 | | 0.64–1.16 | 0.71–1.05 |
| Small records replayed, thousands a second | | | 1,046–1,433 | | 150–246 | |

Run by run, the Rust client compares with the goals like this:

| Goal | Measured | |
| --- | --- | --- |
| A saved write within 0.5 ms of the bare fsync | 0.17–0.23 ms more | Met. Both Python clients missed it in two runs of three, with 0.44–0.70. |
| Small records at twice SQLite's rate | 3.0–3.3 times streamed, and 1.1–1.2 times when each batch is awaited | Met by a stream only. The bare file and one call's round trip already take longer than the goal allows. |
| Tiles at half the disk's rate | 44–55% streamed, and 39–40% awaited | Met by a stream in two runs of three. |
| `get` p99 under 1 ms | 0.27–0.34 ms | Met. Python is at the edge. |
| Replay at 200,000 records a second | 1.0–1.4 million | Met. Python is at the edge. |

A client made from the `.proto` should send large batches as `groups`. Python does so only for a batch of one type.

### A pose beside a busy client

The time from `write` on one node to a subscriber on another, over loopback UDP, for at least 200 poses. Meanwhile a
second client of the first node repeats one thing without a pause. Times are in milliseconds.

| The other client | Median | p99 | Most | Node's memory as it stops |
| --- | --- | --- | --- | --- |
| Does nothing | 1.3–1.5 | 1.8–2.5 | 2.9 | 10 MB |
| Replays 500,000 records | 1.7–2.3 | 2.5–4.0 | 6.4 | 11–12 MB |
| Writes 16 MiB records | 4.8–6.8 | 13–16 | 31 | 47–64 MB |
| Writes 16 MiB records that compress | 0.8–1.4 | 7.5–11 | 12 | 68 MB |
| Reads such a record | 1.0–1.4 | 4.8–6.9 | 9.6 | 57 MB |
| Writes a million keys, twice over | 3.9–6.5 | 15–27 | 42 | 133–134 MB |

A node that is built with glibc gives freed memory back every 5 seconds. Six seconds after the large records it has 13 to 14 MB.

### Restarting with a backlog

A node gets 200-byte records of an `all` type over 16 boots, and owes them all to its teammate. It is killed, and its
log's files are dropped from the page cache; the program itself stays cached, and the virtual disk's host may have a
cache of its own. The clock runs from starting the process. A client tries to connect every 50 ms, which is most of
these times.

| Backlog | Restarts | First answer | A pose at the teammate | Peak memory in the first 2 s |
| --- | --- | --- | --- | --- |
| 5 million records, 1 GB | 9 | 18–53 ms | 19–54 ms | 11–14 MB |
| 50 million records, 10 GB | 3, in one run | 53–54 ms | 54–55 ms | 11 MB |

Keys of `latest` and `none` types are another matter: each has an entry in memory, and a million of them
[take about a second to open](../crates/log/format.md#limits).

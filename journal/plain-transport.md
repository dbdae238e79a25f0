# Local calls without HTTP/2

gRPC and its sockets took 19% of a node ([node-cost](node-cost.md)), and nearly all of a Python call ([local-speed](local-speed.md#pythons-asyncio)). grpcio's threads also
left a child of `fork` unable to call. So the node has a second transport on the same socket, and all of the project's clients use it. gRPC stays for 0.7.0's clients and for generated ones.

## The design

A frame is a head of 14 bytes and one of the `.proto`'s messages. A build script lists the `.proto`'s calls, and macros make the client's methods and the node's dispatch from that.
The handlers, the inbox with its limits and the outbox are those of gRPC.

| option | outcome |
| --- | --- |
| Only the five hot calls, and the rest by gRPC, as in the prototype | Each client would keep both stacks and two connections, and Python would keep grpcio. Not built. |
| Tonic's generated code over the new frames | It keeps a header map, a path and a buffer for each call. Not built. |
| Credit for each call, as in HTTP/2 | Not needed: a stream has its own connection already, so the socket holds it back. |
| A connection of its own for each request over 256 KiB | **Built, and wrong.** Once another program had used up the node's connections, a client that had one could make no large write. An old test found it. |
| A large request is announced, and sent in parts when the node says so | Kept. Small calls pass it, and one that is given up before its turn is never sent. |
| Trying gRPC when the node is older | Not built. The manual has the node upgraded first. An older node's greeting gives a clear refusal, and tests of upgrades go through `audit/grpc_bridge.py`. |

Python's blocking client has no threads. Each open call has a connection, so a signal handler shares nothing with the call that it interrupts. An independent test found two faults in that:

- Each call that timed out at a frozen node left a dead connection in its queue. After 1,024, other programs got `NodeDown`. Now such a call is cancelled on its connection, and a full queue spends no patience.
- 1,100 waiting threads ran out of files. Now the calls of threads beyond 16 connections share one, in an event loop.

A side effect: a write to a connection that has ended unseen fails before its first byte, so it is known to be unsent. The C library no longer looks at its socket before each call.

## Figures

Dev builds side by side at load 40, two teams each, 40 s of `kestrel-short` without sleeps, three seeds. Neither had a late record.

| % of a core | gRPC | plain | ratio on each seed |
| --- | --- | --- | --- |
| A node | 3.21 | 2.98 | 0.94, 0.92, 0.92 |
| The runner with its radio, for a team | 7.46 | 5.66 | 0.78, 0.74, 0.76 |

The prototype had 0.88 to 0.92 and 0.63 to 0.69, against 0.7.0 in release builds. That still passed a checkpoint for poses, which was a call. What is left of the transport is mostly its system calls:
4% of a node's main thread for sending, and 16% of the runner's applications for sending and receiving.

Python, with the node's files in memory. Cells are µs of processor time for a call, before and after, in one run each at load 35.

| | blocking client | asyncio client | node, for the blocking client |
| --- | --- | --- | --- |
| Write 64 bytes | 723; 89 | 485; 149 | 470; 152 |
| Get them | 531; 69 | 501; 120 | 181; 52 |
| Write them, and take them from a subscription | 755; 179 | 1,176; 140 | 472; 324 |
| Write 300 kB | 2,371; 1,118 | 1,477; 349 | 1,904; 1,234 |
| Get them | 1,314; 971 | 798; 254 | 614; 365 |
| Write 16 MiB | 75,900; 58,400 | 89,400; 46,000 | 52,000; 40,500 |
| Get them | 62,600; 41,500 | 66,600; 34,600 | 15,300; 15,700 |
| 1,000 small writes at once | | 257,000; 86,000 | 42,100; **45,100** (asyncio) |

The gaps that are left between the interfaces are no transport's. Python takes 10 µs for a replayed record and 13 for a scanned one, where Rust takes 3.5 and 6, in reading protobuf's fields.
The command takes 4.6 ms for a `get`, and 4.1 to print its version.

## A node at 20 to 100 Mbit/s

Two dev nodes on loopback, with unicast and records of 32 kB, at load 40:

| declared | delivered, Mbit/s | sender, ms of processor for a MB | receiver |
| --- | --- | --- | --- |
| 20 | 14.6 | 108 | 67 |
| 100 | 50 to 67 | 69 to 73 | 48 to 61 |

That is half a core at 55 Mbit/s. A release build takes 56 and 36 ms, and the [guided one](guided-build.md) 49 and 25. **The sender is not mended.** Saving the records took 3.4 ms for a MB, so the cost is each frame's.
The sender spends 29% in `sendmsg`, which includes loopback's delivery, 10% in reading the log, 7% on offers and 6% on sealing. The receiver spends 26% in waiting and waking, and 9% each on opening, decoding and `recvmsg`. The rest is flat.

I guessed that the cause was a wake-up for each frame, and had a busy driver sleep between turns, on an early form of [pipes](pipes.md). One run each, at 100 Mbit/s:

| least time between turns | delivered, Mbit/s | sender | receiver |
| --- | --- | --- | --- |
| none | 70, 81 | 59, 72 | 44, 40 |
| 0.5 ms | 31 | 67 | 46 |
| 1 ms | 20 | 69 | 50 |
| 2 ms | 31 | 71 | 35 |

It saved nothing and cost most of the rate. The sender already sends about ten frames in a turn, and plans each of them anew. The next steps are one plan and one read of the log for a burst, and `UDP_SEGMENT`.

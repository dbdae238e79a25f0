# The daemon's threads, sockets and limits

Figures are single runs on a 32-core virtual machine that other builds kept at a load of 40 to 85, so times and CPU
shares are pessimistic. They were taken with the first version of the core (commit 47d5ddf).

## One thread and a lock

The core has one owner, but tonic wants `Send` handlers. The choices were an actor with a channel for calls, or a mutex
that only one thread ever takes. I took the mutex without building the actor: a call runs at once, with no second
wake-up, and a subscription can pull its next batch when HTTP/2 has room for it. That pull is why a stuck subscriber
costs nothing.

Timers use a timerfd on `CLOCK_BOOTTIME`, because tokio's are rounded to milliseconds twice and stop in suspend.
`AsyncFd`'s safe constructors are deprecated in tokio 1.55, so the timerfd is registered as a pipe. That keeps the crate
free of `unsafe`.

## What a node costs

`rille run kestrel-short`: 2.05% of a core against a target of 1.5%, 13.1 MB, and at most 134 ms to start. `perf` on
the demo gave a flat profile:

| part | share |
| --- | --- |
| kernel, main thread (mostly wake-ups) | 24% |
| commit thread, nearly all kernel | 20% |
| core, with encryption | 16% |
| gRPC | 13% |
| tokio | 9% |
| libc | 8% |
| the daemon's own code | 3% |

Later, `strace` showed that a third of the wake-ups did nothing. Tokio watches every socket for room to write, so the
node woke after each datagram that it sent and each reply that a client read. The sockets are now watched for reading
only, and a Unix socket for writing while it is full. Commits also got a plain thread in place of `spawn_blocking`.
Five teams of each build ran side by side for 100 s on the busy machine:

| | before | after |
| --- | --- | --- |
| Those two changes | 1.74% | 1.66% |
| The same, with `perf` attached to the second for 20 s | 1.75% | 1.75% |
| One code generation unit and fat LTO, in place of thin | 1.42% | 1.26% |

I had expected far more of the first: an idle wake-up follows real work so closely that the caches are still warm. On the
idle machine, one team for 60 s went from 0.98–1.18% at f8fa7cd to 0.88–1.03% with all of this and the core's changes.
[Many teams on one disk](running-real-processes.md#many-teams-on-one-disk) tells of making fewer commits.

## Poses beside heavy clients

`cargo bench --bench contention`, from `write` to a neighbour's application, 200 poses each:

| beside | p50 | p99 | max |
| --- | --- | --- | --- |
| nothing | 2.7 ms | 11 ms | 12 ms |
| replays of 500,000 records, 754 ms each | 7.9 ms | 41 ms | 50 ms |
| 16 MiB writes, 181 ms each | 16 ms | 57 ms | 65 ms |

A replay yields after each 64 KiB. Bulk writes share 4 MiB of room for unsaved bytes, which bounds the commit that a pose
waits behind; time-sensitive writes skip that queue.

## Mistakes

- The first write stream took requests and gave replies in one generator. When a client stopped reading replies, the
  generator was no longer polled, and kept the room that it had been given, which would have stopped every bulk writer.
  I found it by reading. Requests are now taken by a task of their own.
- A batch of a million tiny records fits a request, but its receipts do not fit a reply, so the client would have been
  told "refused" after the records were saved. A batch now has at most 32,768 records.
- I assumed that reopening a log on a failing disk would fail. It succeeds, and the first commit fails, so the node made
  two boots and four log lines a second. A reopened boot is now published only after its first commit.
- An MTU problem ended only if a large frame left a second or more after the last failure. With one small record owed, the
  only large frames left sooner, and the problem stayed. The proof is now remembered.

## Interfaces that come and go

Sockets are tied to the interface and bound to the group or the wildcard, never to the interface's address, so a new
address needs no action. Only a new interface index needs a new socket. The interface is polled, once a second and ten
times a second in trouble; a netlink subscription would react sooner, but needs a parser and the same poll as a net.

## A team is born once

A formatted log says "this node has no past". If `rille init` formatted a missing directory again, a node with a past
would answer reads at once from an empty disk. So it formats only when it also makes the key.

## aarch64

The commands in `docs/deployment.md` were run on Debian 12 with Rust 1.95, `ring` included. Under qemu-user, the packaged
binary exchanged records and a claim with an x86-64 node. It has not run on aarch64 hardware.

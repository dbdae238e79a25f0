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

### A second look, for the schedule by the clock

The aim was half of 0.3.0's processor time. **The daemon cannot give that, and I changed nothing for it.** In 50 s of
`kestrel-short`, with the first changes after 0.3.0 and its old scheduler (a development build, load 23 on 32 cores):

| part | share | events a second, on a rover |
| --- | --- | --- |
| core, with its collections, log reads and encryption | about 30% | 56 frames heard, 15 sent, 56 reads of the log |
| commit thread, nearly all kernel | 19% | 16 commits, of which 10 are the poses' own |
| gRPC and its sockets | 12% | 14 calls, 48 writes to clients |
| kernel: waiting and waking | 11% | 110 calls of `epoll_wait` |
| tokio | 7% | |
| libc, mostly the allocator | 7% | |
| kernel: the radio's socket and the timer | 6% | |
| the daemon's own code | 3% | |

Each wake-up has a cause: a frame, a call, a commit or a deadline. What could go is the read that finds a socket empty (by
`recvmmsg`) and the timer's resetting (58 a second, as that scheduler moved its deadline with each frame). Those calls take
1.8% in all, so I did not build it. Less must come from fewer frames and commits, which the core decides.

With the new scheduler (286818c), a node took 2.12 to 2.54% of a core in 30 s of that scenario, and 0.3.0 beside it 2.01 to 2.42% (three
runs, development builds, load 40).

The alarm rang 0.11 to 0.12 ms late at the median, 0.15 to 0.18 at p90 and 0.3 to 0.6 at p99, and at worst 5 ms (three runs of 1,000, load
33, in a virtual machine). A timerfd has no timer slack, so what is left is the kernel's scheduling.

**Arrival times** come from `SO_TIMESTAMP`, which is on the wall clock. Subtracting the stamp from the present wall time would turn
a step forwards into an arrival before the frame was sent, and echoes would then make records look young. So the stamp is converted
twice, by the clocks' offset when the socket was last empty and by the offset now, and the later result counts.

That was not enough. A step back and one forwards between two reads cancel out, and so do two slews, which put the arrival early by up to
the time that the socket had been idle. No reading of the clocks can show that. The kernel can, by a timerfd that every step cancels. After
a step no waiting datagram's stamp counts, and otherwise four fifths of the wait do, which leaves room for twice the longest tick that
adjtimex allows. It costs one `read` for each datagram. The tests feed the conversion its readings, and do not step the host's clock.

## Crowds of clients

0.3.0 took 1.1 GB for sixty calls of 16 MiB at once, and failed a commit when connections had used up its files. It now takes 111 MB.

| Option | Outcome |
| --- | --- |
| A limit on calls at once | Not built. Poses would wait behind maps, and thousands of open waits are normal. |
| A semaphore in the handlers | Not built. Tonic has read the whole request by then. |
| **Admit a request by its length prefix** | Chosen. Flow control keeps the rest in the client. The window of a call went from 2 MiB to 256 KiB, as each waiting call holds one. |
| Read large replies from the log as they leave | Not built. A stuck client would cost nothing, but the core hands over whole payloads, and compressed ones inflate whole. |
| **Reserve for the largest reply, and drop stalled readers** | Chosen. The clients resume by themselves. Many stuck subscribers delay other bulk subscriptions by about half a second each. |
| Leave surplus connections unaccepted | Not built. `rille status` would hang too. They are told, and closed. |

Tonic's encoder and decoder each keep a buffer of their largest message for the life of a stream, so idle streams would still have
grown without bound. Writes and subscriptions go round them.

The node's thread, before and after, for a Python client (three alternate runs each, load 25 to 33): a small write with its delivery
took 0.42 to 0.81 ms and takes 0.41 to 0.70. A read of 16 MiB took 13 to 25 ms and takes 26 to 30, for the copy into chunks. A write of
16 MiB went from 27–40 ms to 42–59, for a copy into tonic's buffer, which I then removed.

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

A unicast node used to learn addresses only within a session, and a session needs an answer at the new address. Moving on any authentic
frame would let a recording divert a peer's traffic. So such a frame earns its source three copies, and only a fresh one moves the peer.

Several interfaces are one channel to the core, which already relays between nodes that do not hear each other. A scheduler for each
interface would let a cable run at its own rate. I did not build that.

## A team is born once

A formatted log says "this node has no past". If `rille init` formatted a missing directory again, a node with a past
would answer reads at once from an empty disk. So it formats only when it also makes the key.

## aarch64

The commands in `docs/deployment.md` were run on Debian 12 with Rust 1.95, `ring` included. Under qemu-user, the packaged
binary exchanged records and a claim with an x86-64 node. It has not run on aarch64 hardware.

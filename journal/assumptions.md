# What the code assumes of others

## The problem

The simulator's disk, clock and radio do what we believe that Linux does, so they cannot show where that belief is
wrong. I read the code beside the documentation of what it calls: the Linux man pages 6.03, `chrony.conf(5)` 4.3, and the
sources of tonic 0.14.11 and h2 0.4.21. Rows marked † rest on what I know, and I opened no source for them.

## Mismatches

| assumed | documented | shown by | now |
| --- | --- | --- | --- |
| `CLOCK_BOOTTIME` keeps its pace within 0.1%. | It is slewed with the wall clock, and chrony slews by up to a twelfth by default. | In the simulator, one of three nodes with `drift_ppm` ±83,333 for 10 minutes: 74% of 6,790 warnings late, and 3 and 32 delivered after their expiry. With ±500, 6 were late and none expired. | The node adds the time spent suspended to `CLOCK_MONOTONIC_RAW` (`crates/daemon/src/steady.rs`). |
| Cancelling a call harms no other. | h2 ends a connection on which 20 cancelled calls wait to be accepted. | Reads that timed out while the node was frozen failed the same client's write with `OutcomeUnknown`. | The limit is 100,000 (`tests/client/limits.rs`). |
| A new directory is durable once its parent is synced. | That holds for each level. | By reading: only the last level was synced, and not an empty `log/` that was already there. | Both are synced. No test can see it without a power cut. |
| A node's directory is durable when the node starts. | `rsync` syncs nothing. † | By reading. | The manual's recipe runs `sync`. |
| Python's protobuf refuses a wrong value. | `None` leaves a field unset. † | `write(kind, key, None)` saved an empty record. | The client checks. |
| Any timeout can be given to grpcio. | | `timeout=1e12` ended the call at once. | A timeout of over three years is none. |

### The clock

- **Tell operators to set `maxslewrate`.** No code, but the default would stay wrong, and the harm outlasts the
  correction: a bound on the offset between two clocks loosens by only 1 ms a second.
- **Allow for 8% of drift.** Every bound would loosen by 80 ms a second, so a record's age would be unknown after a short
  silence.
- **A clock that is not slewed.** Chosen; the others were dropped on paper. It costs three reads of the vDSO in place of
  one. Timers and the clients' last check still go by `CLOCK_BOOTTIME`, so during a slew they are off by that share of what
  is left of the wait or the expiry (expiries [now allow for it](bugs/time-sensitive/known-24.md)). The tests use made-up readings, because slewing a shared host's clock would disturb
  others.

## Checked, and sound

| topic | documented | the code |
| --- | --- | --- |
| fsync | It does not make a file's name durable. | Every create and rename is followed by a sync of the directory, and so is every start. |
| A failed fsync | The pages may then count as clean. † | The boot ends. The next one syncs, drops the cache and reads the medium. |
| `POSIX_FADV_DONTNEED` | Dirty pages are kept. | It follows a sync. |
| `fallocate` | Some file systems lack it. | The node runs without a reserve, which the manual now says. |
| UDP errors | A send or a receive may report an error of an earlier datagram. | None is fatal, and status names a lasting one. |
| A full device queue | Linux drops silently. | Pacing goes by measured delay, and not by errors. |
| A long datagram | It is cut short. | It then fails authentication. |
| Multicast | The time to live is 1, and a membership belongs to an interface's index. † | The socket is opened again when the index changes. |
| Size of gRPC messages | Decoders default to 4 MiB. † | The server takes 17 MiB, and the clients have no limit. 16 MiB passes, and one byte more is `TooLarge`. |
| Size of a gRPC error | grpcio turns a long one into `RESOURCE_EXHAUSTED`, which here means `OverRate`. | Messages cut what they quote. Keys and names of 100,000 bytes got the right error. |
| Open calls | hyper's default limit is lifted by tonic. | A write passes 3,000 open waits. |
| Flow control | An unread stream holds part of its connection's window. † | Each subscription has a connection of its own. |
| No descriptors left | `accept` fails and the connection stays queued. † | With 40 descriptors and 60 clients the node paused, kept saving, and recovered. |
| A log that cannot be written | | The node runs on with its standard error on `/dev/full`. |
| Nonces | ChaCha20-Poly1305 must never see one twice under a key. † | The sender, 48 random bits of the boot and a stamp that rises with each frame. No disk enters into it. |

## Left as it is

- Two boots of one node draw the same identity with a chance of 6 in a million over ten years of 16 boots a day.
- A memory snapshot that is resumed twice repeats nonces. The manual forbids it.
- The stamp wraps after 4.4 years of one boot, which repeats nonces and makes peers drop the frames. The manual says to
  restart before then.
- Some machines measure a suspend with a clock that ticks once a second. † An age can then be wrong by as much.
- h2 ends a connection after 1,024 frames for calls that its side has forgotten. I could not bring that about.

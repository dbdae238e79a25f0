# Files

## The problem

A field trial of 0.5.0 cut files into 1 MiB records by hand. A stream is ordered, so a 19-byte file that was written next waited
for all of the large one: 507 s behind 40 MB, and 19 minutes behind 300 MB. There was no progress and no way to cancel.

## Where it lives

| option | verdict |
| --- | --- |
| Larger records | A record is whole in memory in the request, the node and the reader, and every disk keeps room for the largest. |
| Chunks in each client | Three implementations, and a transfer stops when its program does. |
| A client inside the daemon | Chosen. One implementation, which resumes with the node. The core needs no new message. |

A prototype of the window alone, on 0.5.0, brought 19 bytes behind 4 MiB over two hops from 80 s to 5 s. The 4 MiB took 90 s either way.

## How a recipient knows that it must ask again

This was the only hard part. Chunks are ordinary records, so they are missing only after a gap, a drop or a lost disk.

| option | what is wrong with it |
| --- | --- |
| Ask after a stall | Links are down 60% of the time. A rover that slept for 20 minutes would ask for all that is already queued for it, and the origin would write that again. |
| Ask at each gap, drop and bad checksum | Four rules, each with state that must survive a crash, and a gap can come before the manifest. It too asks for what is on its way. |
| The origin waits until the recipient has its last chunk, and then for a fresh report | Two more round trips, a wait for each recipient, and the origin must order its own boots. |
| A marker in the chunks' own stream | Chosen. Whoever reads it has seen all of that pass. An ask names the pass, and only the last pass counts. |

A marker can itself be missed. Timers would pile markers up for an absent rover. So the origin writes one when a recipient that is not done
writes a note, and a recipient writes a note after a gap or a start. Nothing is written while nobody speaks.

## Calls

The design had four streaming calls. They are unary: the node answers a piece with how many bytes it has, so a restart needs no
rule of its own, and the Python transport needed nothing new. The price is that an abandoned upload is noticed only after a minute.
`ListTransfers` is polled.

`receive_file` does not remove the node's copy. If it did, a crash between the two would leave a program unable to tell a file that
it has from one that never came. Removing by name is refused if several files have it: every rover may call its map `map.pgm`,
and a program that removed the one it had fetched would otherwise cancel its own.

## Wrong guesses

- **Saving the sender's progress once a second was enough.** A start fills the window in a tenth of a second. With ten kills in 7 s at
  20 Mbps, a 12 MB file was written 3.8 times over, and the test took 46 s. It is now saved four times a window too.
- **The core needs no change.** Without a budget the log keeps history until the disk is nearly full, so the chunks of old files would
  leave no room for a new one. Chunks that nobody is owed are now pruned 4 MiB at a time. That ignores the ten minutes for which a restarted node
  waits for its subscribers, because the one reader has a cursor.

A tester who had not written it found these within minutes:

- **One window for all types.** A file for an absent lander stopped a 19-byte file of another type for a rover in range. A mission-critical file
  took 39.5 s behind four others, against 8.9 s alone. Each type now has its own.
- **Any equal file that is still on its way stands for a repeated call.** Sending plan A, plan B and plan A again left B the newest. A file that a
  recipient had removed could not be sent again while another recipient slept. Now only the last file of that name counts, and only while nobody has dropped it.
- **By name, any file at hand will do.** After the newest had been taken, the same call gave an older one. Only each origin's newest counts now.

- **Debts are debts.** The pause for an absent teammate counted all records and all teammates, so maps that were owed to a sleeping rover stopped a file for the lander.
  It now counts the type's recipients and urgency. And one refused marker stopped the files of every other type.
- **Two programs never fetch one file into one folder.** Each removed the other's draft as a leftover. Drafts are locked now.

On the lossy 1 Mbps radio that tester had 94% of plain records' rate with eight nodes, and 96% over three hops.

## Measured

`python/benchmark_files.py`, two real nodes on loopback, the dev profile, at a load of 35 to 45 on 32 cores. One run each. The file's time
includes giving it to the node and fetching it. These are from before the second kind of save.

| | plain records | the file | the nodes grew by |
| --- | --- | --- | --- |
| 5 MB at 1 Mbps | 0.94 Mbit/s | 0.94 | 1 MB |
| 100 MB at 20 Mbps | 17.84 | 17.19 | 2 MB |
| 1 GB at 100 Mbps, ten kills at each end | | 56.2 | 13 MB |

## Passing a large file beyond the origin

The window opens on any teammate's acknowledgement, so the queue builds at a relay, or for a sleeper. Over three hops 19 bytes took 59 s behind 2 MB.

| option | verdict |
| --- | --- |
| Pace by the slowest recipient | Reasoned. A sleeper would stop everybody, and nothing could be carried. |
| Chunks as `latest` values, which a recipient wants | Reasoned. Every node keeps values, relays too, and each chunk would leave a tombstone for good. |
| Small files inside their manifests | Reasoned. Notes go to every node on every radio, and stay. It helps only files of a few kB. |
| A stream for each class of size | Chosen. They are hidden types, so the core is unchanged, and already lets a type with few bytes pass one with many. A file's size fixes its lane, so nothing is saved. |

In `small-file-waits-behind-relay` a recipient returns two hops behind 12 MB, at 8 Mbps. One run each, at a load of about 90: 19 bytes took 11.7 s, after all of the large file, and now 0.5 s, after 4% of it.
The price is three more types for each one with files. A file still waits for one of its class, which below 64 MiB can be 32 times as large.

## Left open

- The simulator does not play files, since they lie in the daemon. So no swarm draws them, and a kill is the only power cut that they have met.
- The window follows the team's one `rate_bps`. With a rate for each link it must follow the best link.
- A start forgets the window, so each boot out of range queues two more seconds.

## Which file a name stands for

Files were ordered by a time that each origin raised above every manifest it knew. A tester (model-labelled) showed two ways to lose that knowledge: a wiped disk, and a cancelled file that a recipient
has whole. If any clock had been fast, the name then stood for the older file for good.

| option | verdict |
| --- | --- |
| Stamp a file again when the origin learns of its forgotten ones | Recipients answer wrongly meanwhile. Not built. |
| Announce no file until the node has caught up | Its first neighbour may not have the old manifest. Not built. |
| Order by the version of the first manifest | Built. It mended the wipe only: the guess that a node's versions rise across keys was wrong. |
| **Order by that version's epoch and then by the time, and keep the time of cancelled files in one key** | Chosen. It costs a byte in each manifest, and one small record for a cancel. |

## 0.9.0: what a time cannot decide

Five wrong answers came from one habit: a time or a count stood in for knowledge that a fast clock, a backup or a lost disk had taken. Each now goes by what the node knew when it acted.

| question | before | now |
| --- | --- | --- |
| [Is a file later than a forgotten one?](bugs/files/fast-clock-keeps-forgotten-name.md) | By their times. | Its manifest names the last files that its sender knew of. |
| [Is a file without a note the last?](bugs/files/live-backup-gives-name-to-older-file.md) | Always. | Only if a program has just sent it. Otherwise it has the epoch in which it was accepted. |
| [Is a block of ids finished?](bugs/files/carried-file-is-forgotten-with-its-block.md) | If no known file is left in it. | If its series has also gone beyond it. |
| [Is a deletion of this file?](bugs/files/backup-revives-cancelled-file-beside-fast-clock.md) | By their times. | By their epochs. |
| [Who may have a cancelled file?](bugs/files/former-recipient-takes-cancelled-plan.md) | Those in the present `to`. | Anybody, if the file is from an earlier revision. |

The new fields lie at the ends of notes and states, so the old forms read as before. The simulator still plays no files, so only scripts on real processes check these rules.

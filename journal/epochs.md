# Holds and epochs for `latest` values

[lineage.md](lineage.md) has replaced what this says of raising time-sensitive versions, and of values that are never held.

This replaces the raises and hidden records of `values.md`.

## The problem

0.3.0 let a node reorder its values on a guess, after teammates had seen them. Two short histories showed that no further
rule would mend that:

- Two restores with perfect clocks. The second backup raised its older value, and every node went back to it.
- One emptied disk. The node wrote `new`, a teammate read that and replied, and the node then raised `new` above an old value
  that had come back. It beat the reply on every node.

Both come from changing a write's rank after it has been seen. So a version now never changes, and a node that may be
behind shows its writes to nobody until it knows a version above its whole past.

## Options

A model of three nodes, with atomic commits and no waits, played 200,000 histories for each cell. A cell counts those with
any wrong answer, with wild clocks.

| faults | no epochs | epochs from a quorum | **epochs from one sound teammate** |
| --- | --- | --- | --- |
| One emptied disk | 4,218 | 0 | 0 |
| Announced restores, with the team connected in between | 6,658 | 26 | 0 |
| Emptied disks, back to back | 27,443 | 3,907 | 5,200 |
| One new log in place of a used one | 5,148 | 4,796 | 430 |
| One silent restore | 4,689 | 4,512 | 2,109 |

A quorum kept writes from a sound neighbour in 63% of histories with one emptied disk. Epochs for each key made the later of
two concurrent writes lose seven times as often. Epochs for each origin sent readers back.

## What each part gains

Each part was switched off in turn, on `--focus disks` seeds 40,001 to 41,500, which nothing was made for. 1,137 of them
fall outside the promise's conditions. One seed failed in four rows for a mistake of the checker's, and is left out.

| without | seeds with a wrong answer | outside the conditions and ending on an older value |
| --- | --- | --- |
| nothing | 0 | 2 |
| new epochs | 36 | 5 |
| repair | 8 | 3 |
| the hold at an ordinary start and on a new log | 4 | 3 |
| keeping the lost past out of the table during a hold | 1 | 2 |
| asking whether a saved hold has ended before | 0 | 5 |
| writing again within a boot | 0 | 3 |

The last row is weak evidence by itself. It stays because a write on a silent backup would otherwise lose within its own
boot, and it is ten lines.

The seven seeds that 0.3.0 left open for values and waits, replayed as scenario files, have no violation and end on no older
value. Their timing has changed with the rest of the code, so the table says more.

## What it costs

Picture / delivered, as means of seeds 7101 to 7103. Single seeds differ by up to 0.004 and 0.018, in both directions.

| | `kestrel-short` | `patchy-short` | `tube-short` |
| --- | --- | --- | --- |
| without the hold at a start, and without digests | 0.774 / 0.645 | 0.877 / 0.851 | 0.675 / 0.416 |
| with both | 0.775 / 0.643 | 0.877 / 0.842 | 0.674 / 0.420 |

A version now depends on its key, which takes one more search of the table. Writing 500,000 new keys of 40 bytes took a node
4.4 and 4.7 s of CPU, against 3.5 s for 0.3.0, in development builds at a load average of 70. Opening them took 0.46 and
0.54 s, against 0.47 and 0.48.

The change removed 1,388 lines from the core and added 1,895, with their tests. So it is simpler to state, and not smaller.

## Where the build differs from the model

- **Floors and versions raise no epoch.** In the model they do, and one made-up floor would use up the epochs of the whole
  team. Epochs travel only between neighbours, as a *standing* that each joins with its own. That also replaced an
  announcement in the claims' stream.
- **A hold has no random id.** To tell a backup of a hold from a live one, the node names the hold's first boot. A teammate
  that has any byte of it shows that the hold has ended before. Nothing needs to be announced or kept.
- **A node in a hold takes its own past, and only keeps it out of the table.** Refusing the bytes would have had neighbours
  send them in vain.
- **Digests cover keys and versions, not payloads.** A checksum in the table would have meant reading every value during the
  upgrade, and a delta and its whole copy have different bytes. The price: two values of one version are not repaired if the
  winner was also skipped for a lost successor. That takes a silent restore and a second fault.
- **One digest for each stream, and a search on demand,** in place of 256 sums in memory. No quiet time is needed: two nodes
  compare when each has all the other's bytes, and the search is dropped if the digest that began it has changed.
- **`rille resume` also ends catching up.** Two emptied nodes with a dead third could otherwise never be read again.

## What went wrong on the way

- **Catching up.** The first idea was for the answering node to follow each skipped value to its successor. But in the failing
  case a third node answers, which has neither. The asker now waits for all that the sender of each void had. Waiting for all
  that is known to exist would have kept it refusing reads until every sleeper's backlog had arrived. My first test passed
  without the fix, because broadcast gave both nodes the successor at once.
- **Tokens.** 0.3.0's copies of unconfirmed values had, by accident, mended a subscriber that skipped a value for a successor
  which was then lost. Holding the token back at each skip would stall `sub --count 1`. A node that has been behind now drops
  the token's places in its `latest` streams instead, at the price of repeats.
- **A hold that began within a boot** let held bytes leave, in offers from just before. An assertion found that in 2 of 1,500
  seeds, with no wrong answer yet. It came back in disk seeds 772991 and 3009399: a read for one part of a frame found damage,
  and the next part came from an older survey. The hold is now checked where bytes enter the frame, after the last read.
- **A wait for a named node** stayed open if that node's summary was lost and the writer left the bytes to a relay. The writer
  now asks.
- **A time-sensitive value** that was put above a lost past during its commit had its first version in the receipt. As a floor,
  that let the key's previous write through.

## Deleting keys

| option | why not |
| --- | --- |
| A tombstone as its origin's value | A later write replaces it, and another origin's deleted value then comes back from a sleeper. |
| A flag in the record or the payload, and a second slot in the table | Digests, repair, holds and damage would each have to know of it. |
| **An empty value under the key and a zero byte** | Chosen. Only entering, reading and the API know of it. |

The swarm and the audit found these mistakes in it:

- A repair copy of a node's own later value passed for one from a lost past, and the deletion was written again above it.
- A teammate's older tombstone deleted a held write by its provisional version. Such a tombstone now waits for the hold's end.
- I first left out a deletion that a later value had undone, so that a subscriber which applies events in order could not end
  without the key. One that mirrors every origin then kept deleted values for good, 256 times in a two-minute audit. The
  deletion is now given, and later values that were already read follow it again.
- Such a deletion can lie below a value that a subscriber has read from its origin's lost past. It is left out if its origin
  has had another log, or has undone it in a later epoch.
- A neighbour whose budget was full of values never learned that the run had grown, so it proposed no transit for the
  deletions that would have freed it. Full neighbours are now told each run's length.
- A node that is catching up rewinds tokens, so that current values come again. That also repeated a deletion below its origin's later
  value, on an intact disk whose node another client's token had misled (disks 775245). The subscription now keeps the marks that it
  dropped, and leaves out an undone deletion that they have passed. A client that saves its token halfway through the repeats, and then
  loses its floors, has an earlier token like any other.

The checker had a mistake too (disk seeds 371936 and 777499, and seed 781033). A hold copied a deletion to a new epoch, and
a backup from within that hold came back before any teammate had the copy. The checker demanded the copy's version because
the original survived. That is outside the third condition, where a held write may keep its first version. It now excuses a
copy only there, and only if every disk known to have had it has lost it.

Tombstones are never dropped, because a backup of any age can bring a value back.

## Time-sensitive values

These are never held, and a teammate shows them without an fsync. Two cases showed that their one clock was not enough.

**A crash took the clock** that a pose had just raised, and the next write lost to that pose (disks 4002985).

| option | why not |
| --- | --- |
| Save each version before it is shown, as for types that live over 10 s | An fsync for every pose at every listener. |
| Save how far teammates' versions lead the wall clock | Wrong if the clock goes back across the crash, as on any robot without a battery for it. |
| Jump by a day at each boot | Concurrent writes would no longer go by the wall clock. |
| Ask a neighbour | The failing node was cut off, and a neighbour need not have heard the value. |
| **A durable ceiling, 4 s ahead** | Chosen. Only a value above it waits for a commit. |

The other options were not built. A node that only listens now commits every 2 to 3 s, and a boot that follows within 4 s starts that much
ahead. On disk seeds 5,100,000 to 5,102,499, late deliveries without and with the ceiling were 23 and 21 of 241,000 where 500 ms is possible,
in 9 and 11 seeds, and 1,748 and 1,791 of 96,000 where it is not.

**An emptied node took its clock from the first teammate to answer.** Another teammate's client had a floor from days ahead, and its node had
restarted and forgotten that. The client got no more poses (seed 4690, which the checker could only call late). Taking every teammate's clock
would have needed a saved list of those not yet met. Believing the floor would let one client change what others get. The epoch is already
above the whole lost past, so these versions now carry it too. That showed a second fault: a pose's sequence is its version, and tokens were
refused from 2^46 on.

A value that is written just before the epoch starts still stays below such a floor, until its key's next write (disks 5102916 and 5125729).
Sending every living value again in the new epoch would mend that lateness, but would lift a value above a reply to it. So it is not done.

## Noticing a restore

The log first noted the birth time of its newest segment. That missed `cp` over the existing files, `rsync --inplace`, an original that
was moved back, and file systems without birth times.

| option | what it misses, or costs |
| --- | --- |
| The tail's change time against the time of the last commit | A clock step, or a commit that a power cut tore, passes for a restore. |
| A mark written at a clean stop | Rovers lose power. |
| One file with a noted change time, for good | `rsync` skips it, because it has not changed. |
| A new file for each boot, with its birth time | `cp` over it, of a backup from the same boot. A directory that is moved back. |
| **A new file for each boot, with its change time, and change times that differ from modification times** | Chosen. `chown`, `chmod` and `mv` pass for a restore. |

Only the last was built. `cp -a` over a file and `chmod` leave the same inode, so the false alarm cannot be avoided, and it had to be cheap.
A detected restore used to drop a saved hold. After a false alarm that would have let held writes lose to the lost past, so now only
`rille restored` drops one. A true backup of a hold is outside the conditions either way. The hold of a log that has never met a teammate is
still dropped: keeping it could lift old writes in a team's first fault, which the promise covers.

Real nodes noticed 17 ways of restoring with `cp`, `rsync`, `tar` and `mv`, 12 of them also with a backup of the running node, on ext4, XFS,
Btrfs and tmpfs. On each of the first three, 14 starts on a copy of the mounted device, which is what a power cut leaves, raised no false
alarm. The rename's effect on a directory's change time is not in the man pages, so it rests on those tests.

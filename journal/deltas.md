# Deltas

## The problem

A tile's next version changes a few cells in a hundred, and takes a third to a fifth of the bytes as a delta. But every
part of the store assumed that a record stands alone: superseded values are voided at once, each node prunes by itself,
damage takes single records, and holds and repair copy records to other places.

## Making it safe

Guarding each of those places would have been one more rule for each. Three invariants do it instead.

1. **A delta never leaves the store alone.** The reader joins it with its bases into one payload. Subscriptions, reads,
   export, ranks and copies therefore needed no change, and a copy needs no coding on the node's thread. If a base is a
   hole the delta waits, and if it is gone the delta is a gap. The worst that any fault can do is lose a record.
2. **A `latest` base is pinned** in the one function that voids superseded records. A base is always on the chain of the
   key's record before, so a relay that misses versions still pins it.
3. **An `all` base says how long it is needed.** A node cannot know which deltas are still to come, so the origin marks
   the base with an aligned window, and pruning stops at it until the window has passed. Unmarked records are pruned as before.

Coding happens on another thread, where a second write of the key can pass it. Coding again would need a queue and a retry.
The write is stored with its chain instead, which is always right and seldom happens.

Reasoned and rejected:

| option | why not |
| --- | --- |
| Build only on records that a teammate has acknowledged | A base could never be lost alone. But the radio is down 60% of the time, and `all` records would then have no recent base. Instead a wait checks the chain, and a write reads its base from the disk, which finds damage first. |
| Keep a fixed distance behind the pruned end | Costs every type the room, and a new disk gets deltas whose bases were just pruned. |
| Store whole values, and send deltas | Mixing needs the same bytes on every node. |

A delta takes its key from its base, and stores its version as a difference. That saves about 9 of its 22 bytes of framing,
where a three-state delta has 26 bytes of its own.

Deleting keys broke the second invariant, which I saw in reading and not in the swarm, because repair hid it. A tombstone
voided a value wherever it arrived, while the value's origin went on building on it. The origin's own tombstone now ends its chain. For
another node's, teammates keep the value until its origin has acknowledged the tombstone and its stream has been whole here at two
looks, 30 s apart. That is not airtight: if the acknowledgement outruns the origin's last deltas by more, they are void here, their wait can end
too early, and repair brings the value. A closing record from the origin would be exact, but can arrive before the tombstone, and needs
state for that. Asking a neighbour to vouch for each delta would slow every wait.

The swarm then found one fault in 7,500 cases with tiles. After a restored backup, the rest of a boot lies in a run of its own, and
a delta there can have its base in the run before. A subscriber that waited for that base was woken only when the delta's own run grew.

To see that the swarm reaches these paths, I planted bugs in a build that draws tiles in every case. Without pins 116 of 150
disk-fault seeds failed. Without windows 4 of 12 seeds with a budget did. Without the wait's check of its chain none of 150 did,
so only `tests/calls/deltas.rs` covers that.

My first windows began with the byte at which a base starts. A base that crossed the edge was then of no use, and up to three
whole versions in a row were sent there. A window now starts where its base ends.

## Which base, for `latest` types

The study chose (f), the last *whole* version that was sent, with (e), the last version that was sent, as runner-up. I built both.
(f) is c7da5be, "Send a key's next version as a delta on an earlier one". 5f39221 replaces it. In the names, the first number is the
most deltas, and the second their bytes against a whole version's.

Bulk bytes on real nodes with spare air, for recorded tiles:

| | 0.3.0 | whole only | (f) 1, 0.5× | (e) 15, 1× | **(e) 7, 2×** | (e) 7, 3× |
| --- | --- | --- | --- | --- | --- | --- |
| Percent | 560,530 | 370,148 | 216,108 | 177,018 | 159,516 | 158,299 |
| With a sleeper | 583,185 | 383,425 | 233,804 | 199,486 | 185,892 | 185,884 |
| Three states | 228,345 | 112,839 | 64,090 | 53,639 | 49,118 | 48,644 |
| Heights `u16` | 902,553 | 482,677 | 220,450 | 143,089 | 147,822 | 144,981 |

In the simulator: six rovers and two landers for 18 minutes, a radio that is up 40% of the time, each rover off for 2 minutes
in 9, and 20 generated tiles in use by each, with skew 0.9. Means of two seeds. No run had a violation.

| | whole only | (f) | (e) 15, 1× | **(e) 7, 2×** | (e) 7, 3× |
| --- | --- | --- | --- | --- | --- |
| Heights, 1 Mbps: MB on the air | 10.68 | 7.17 | 6.98 | 6.97 | 6.96 |
| Heights, 150 kbps: `picture_share` | 0.418 | 0.512 | 0.528 | 0.537 | 0.532 |
| The same: median delay, s | 83 | 49 | 44 | 44 | 43 |
| Heights, 75 kbps: `picture_share` | 0.226 | 0.262 | 0.270 | 0.280 | 0.285 |
| Occupancy, 1 Mbps: MB on the air | 3.97 | 3.54 | 3.56 | 3.55 | 3.58 |
| Occupancy, 50 kbps: `picture_share` | 0.428 | 0.447 | 0.456 | 0.465 | 0.472 |

I expected (f) to win on a full link, as in the study's model, because a sleeper must be sent a whole chain. It did not. A chain
grows only by versions that were sent, so a full link keeps it short by itself, and bytes that cross once serve all who are awake.
What (f) does gain is a read of at most two records. Seven deltas bound that, and 3× gains nothing sure over 2×.

With outages the gain is smaller than in the replay, since cancelling already skips most versions and each delta spans several.

## The first read

A first `get` of a 64 × 64 tile should have a p99 under 2 ms. From Python, after a restart, in ms at a load average of 20:

| tiles (reads) | decoded lately: median, p99 | first: median, p99 | first, with the codec fully optimised |
| --- | --- | --- | --- |
| Occupancy in percent (256) | 0.50, 1.3 | 1.8, 4.5 | 1.4, 3.3 |
| Heights as `u16` (84) | 0.56, 0.9 | 1.9, 5.5 | 1.8, 4.3 |
| Heights as `f32` (84) | 0.62, 1.0 | 2.0, 5.0 | 1.9, 4.8 |

My guess that the development build was to blame is mostly wrong. The time is the chain: a whole version takes 0.3 to 0.7 ms, and each of up to
seven deltas 0.2 ms or more. Links cannot be decoded side by side, since a delta's palette or scale rests on all of its base.
So the aim needs chains of about two deltas, which costs the bytes measured above, or decoding every tile on arrival whether or not it
is read, which does not help just after a restart. Neither was built, and the aim is missed.

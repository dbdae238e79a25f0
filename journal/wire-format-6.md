# Wire format 6: room for items, versions, nodes and fast links

## The problem

Format 5 was full. All 16 kinds of items were taken, so new ones hid under other items' flags. The version had three bits and
was at 5. The sender had five bits, and sets 32. A stamp of 128 µs, which is part of the nonce, held a node to 7,812 frames a
second. A frame at Kestrel's size was to grow by no byte.

## Tags

| option | verdict |
| --- | --- |
| An escape tag, with a second byte for rare kinds | Not built. Each item that hides today would grow by a byte. |
| A length on every item | Not built. It costs a byte for each item of each frame. |
| A kind takes 2ⁿ of the 256 tags for its n flags | Chosen. Format 5's items needed only about 140. |

The last 48 tags carry a length. Type and Introduction use them, so the path is in use before a later release needs it.

## The nonce

96 bits held a boot of 48, a sender of 5, a stamp of 40 and the version.

| option | verdict |
| --- | --- |
| Ticks of 8 µs in the same 40 bits | A prototype. A boot would last 101 days, and a receipt's 16 bits half a second. It measured no faster on real processes, in two runs. |
| Seven bits of sender and 41 of stamp, at 8 µs | Reasoned. A boot lasts 203 days, and every echo and receipt grows by about a byte. |
| A key for each sender and version, and a byte of microseconds on fast radios | Chosen. The nonce is the boot and 47 bits of microseconds, and a boot still lasts four years. |

The key is derived for each frame, which needs no table of senders. That is 1.7% of a 32-node simulation's instructions, under
valgrind, which has no SHA extensions. On `r100M` at 1 Gbps with 1 µs of overhead, on one seed, simulated goodput went from 236
to 730 Mbit/s, and frames from 23,158 to 77,667 in 6 s. Real processes were not measured.

## Sets

A prototype widened the varints, which takes 19 bytes for node 127 alone. The chosen forms are never longer than a varint up to
28 places, and take 2 bytes for any one node and 18 for all. A dense set in a team of 29 to 32 takes a byte more than before.

Stored sets were postcard varints already, and read unchanged. The exception was `u32::MAX`, which stood for a decided
retirement, in saved state and in claim messages that stay in logs. Mapping it on loading by the roster's size fails for an old
message that is read after the team has grown. So it keeps its meaning for good, and the true set of the first 32 places is
written as all 128. Nothing is migrated.

## What it costs

`kestrel-short` on seeds 11 to 13 has 634.36, 599.97 and 611.32 bytes a frame, before and after. On its own seed its whole
report is that of 0.5.0, as are those of `havoc`, `tube-short` and `r50k`.

`unicast` moved between 289 and 314 kbit/s, which at first looked like a mistake in receipts. An outlet takes its jitter from
the last byte of the sealed frame, so any other key or byte plays another run.

Wall times on a crowded host varied by half, so these are instructions, by cachegrind on the dev profile, in billions. The run
of 32 nodes is 20 s of `all-total-32`. Its frames differ with the sets' form, so it does not play quite the same events.

| build | `kestrel-short` | 32 nodes |
| --- | --- | --- |
| Sets of 32 bits, and arrays of 32 | 27.4 | 27.9 |
| Sets of 128 bits, and `PerNode` as a small vector of 16 | 30.0 | 38.6 |
| The same, of 32 | 30.1 | 37.8 |
| `PerNode` as an array of 32 and a vector, sets walked by words, and a branch for places over 63 | 29.9 | 35.1 |
| The same without that branch, which is the choice | 29.9 | 35.2 |

The guess that allocations in offers were the cost was wrong. What is left is spread over the loops that use sets, led by
`share` and `delivery`. With the small vector, peak memory rose by 1 to 2% at 8 nodes, and by 4 to 8% at 32.

## Left for larger teams

A team of 128 places exchanges records along a chain in a test, but timers and slots still stretch with its size. Hearing has
four bits for a distance, and it and Report grow with the team. A claim message has five bits for the disk faults, which is
enough for 61 voters, and the build fails if `MAX_NODES` is raised past that.

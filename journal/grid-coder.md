# The grid coder

## The problem

On a clean radio the scheduler was near its limit, and a shift's map still did not fit. A study on recorded laser logs
showed that context modelling makes real tiles 1.3 to 2 times smaller than deflate, and 4 to 10 times with the version before as
context. Its coder learned everything from the tile at hand, trusted its input, and decoded a 64 × 64 tile in 0.3 to 2.6 ms.

A delta has about 900 bits. That is too few to learn from, so my guess was that most of the study's remaining cost was learning.

## The design

- **A fixed prior beside the counters.** Each decision has *features* that do not depend on what the values mean, such as
  which of twelve neighbours equal the guess. A 59 KB table gives their log-odds, and the mixer's first weights.
  `examples/train.rs` fits it by logistic regression, to **generated tiles only**, so the recorded logs are a test set.
  I did look at them while choosing contexts and the generator's settings.
- **Labels are ranks in a sorted palette.** One model then serves bytes, `i16` and `f32` log-odds, and a binary search
  over ranks uses the closeness of values.
- **Measurements are predicted by running least squares** over twelve neighbours, in integers. The error is coded in
  buckets as wide as the expected error, so the prior fits at any scale. Floats are predicted in fixed point and not as
  bit patterns, which works across zero.
- **One body of code for both ends,** against a `Channel`. The two cannot drift apart, so a write is not decoded again to check it.

Mean bytes a version, without length or checksum, for the first ten minutes of each log flushed every 10 s. The study's
*primed* delta first learns from the base, which nearly triples its time.

| | deflate | study, whole | here | study, delta | primed | here |
| --- | --- | --- | --- | --- | --- | --- |
| Percent | 516 | 341 | 323 | 127 | 122 | 112 |
| Three states | 220 | 104 | 91 | 33.0 | 31.5 | 26.4 |
| Intel, percent, 100 × 100 | 911 | 565 | 518 | 196 | 190 | 169 |
| Log-odds `i16` | 780 | 422 | 397 | 168 | 149 | 130 |
| Log-odds `f32` | 927 | 574 | 502 | 241 | 196 | 148 |
| Heights `u16` | 1,995 | 1,119 | 1,039 | 235 | 234 | 213 |
| Heights `f32` | 5,347 | 3,774 | 3,684 | 1,167 | 1,167 | 1,146 |
| The Moon, `f32` | 8,203 | 6,191 | 6,083 | | | |

That is the first version. It was 5 to 12% better on whole tiles of labels and 12 to 39% on their deltas, but only 2 to 9% on
heights, which are mostly noise. So the guess was half right. It decoded whole tiles 1.4 to 2.6 times as fast as the study
in the same minute, on a machine whose load varied much. The changes below then gave up 0 to 3% for speed, and 5% on Intel's deltas.

On content that neither the prior nor I had seen, against deflate's best: an inflated cost map 458 bytes to 698, a shaded
relief 2,009 to 2,772, terrain classes as `u16` 415 to 895, centimetres as `f32` 2,338 to 3,043, a point cloud 174 KB to 218 KB.
Deflate still wins on `f64` cells that were widened from `f32`, and on a colour image whose channels follow each other.

## What I tried

| change | result |
| --- | --- |
| 12,000 training tiles in place of 2,500 | Under 1%. The generator is the limit, and not the amount. 6,000 are used. |
| The mixer's rate halved, quartered or doubled | Under 1.5% either way. With good first weights it hardly matters. |
| Eight contexts fewer | 0.2% more bytes on Freiburg and 1.5 to 2% on Intel, for 7% fewer instructions. Kept. |
| Two contexts fewer in the palette's search | 7% more on the cost map. Dropped. |
| A cheaper question for cells with no changed neighbour | With the last, 2% fewer instructions. Dropped: the profile is flat. |
| Fitting the regression to every third cell | 0.3 to 1% more bytes. The fit had taken a fifth of the time. Kept. |
| Trying labels on dense heights too | Never won, and doubled the time to code. Now only if values recur often. |

## Wrong turns

- The first generator moved its scanner too far between versions. Its occupancy deltas (266 bytes) were larger than whole
  tiles (233), which no recorded log shows. Now 5 to 6% of cells change, as in the logs at 10 s.
- A test that damaged one byte found that the decoder ignored bytes after a stream's end. A chain whose first length was
  too long then gave the older version, with a right checksum. Such bytes are now an error.
- A point cloud got no coding at all, where 0.3.0's planes had saved a third. Interleaved numbers are now channels.
- 16 MiB of slow ramps took 3 s to code and 2.6 s for every read, to save 15 KB. A huge payload that deflate shrinks a hundredfold now stays with deflate.

## Not tried

A library's range coder. The binary one here is 120 lines, and the stored format must never move with a dependency.

## The figures of 0.4.0

### What it gains

Bulk bytes that real nodes sent for ten minutes of a recorded laser log, flushed every 10 s as tiles of a `latest`
type, with air to spare. The logs are Freiburg 079 and the Intel lab. Heights are lunar terrain under the same scans,
with simulated noise. Tiles have 64 × 64 cells unless stated. Each figure for now is the larger of two runs of commit 6afc1f6.

| tiles | 0.3.0, with deflate | now | times fewer |
| --- | --- | --- | --- |
| Occupancy in percent | 560,530 | 159,493 | 3.5 |
| The same, with a listener that is off for 2/9 of the time | 583,185 | 189,461 | 3.1 |
| The same, flushed every 2 s for 200 s | 501,711 | 139,684 | 3.6 |
| The same, Intel, 100 × 100 | 430,650 | 105,146 | 4.1 |
| Free, occupied or unknown | 228,345 | 49,026 | 4.7 |
| The same, Intel, 32 × 32 | 150,681 | 59,214 | 2.5 |
| Log-odds as `f32`, 48 × 48 | 973,511 | 261,626 | 3.7 |
| Log-odds as `i16`, 128 × 128 | 1,135,539 | 180,063 | 6.3 |
| Heights as `u16` | 902,553 | 147,810 | 6.1 |
| The same, Intel | 577,485 | 132,572 | 4.4 |
| Heights as `f32` | 2,468,796 | 678,145 | 3.6 |
| The Moon as measured, `f32`, one version of each tile | 131,509 | 98,390 | 1.3 |

On a full link fewer versions are sent, so each differs more from the last, and the gain moves towards that of whole tiles.
The [`content` of scenarios](../docs/reference/scenarios.md#load) is generated. It compares with the recorded tiles like this, in bytes a version:

| | deflate | whole | delta |
| --- | --- | --- | --- |
| Occupancy: recorded; generated | 516; 370 | 330; 194 | 114; 86 |
| Heights as `u16` | 1,995; 2,669 | 1,052; 1,580 | 217; 450 |
| Heights as `f32` | 5,347; 6,375 | 3,698; 4,624 | 1,154; 2,724 |

### What it costs

Coding and decoding run on other threads than the one that handles poses. A node keeps 8 MiB of the payloads that it has
decoded, so a subscriber's next version takes one step. Any other read decodes the whole version and each delta after it.

These times are from `cargo run --release -p rille-codec --example recorded` at commit 6a18724, on one core of a busy 32-core EPYC.

| | coding | decoding | coding a delta | decoding it |
| --- | --- | --- | --- | --- |
| Occupancy in percent, 64 × 64 | 0.47 ms | 0.27 ms | 0.26 ms | 0.18 ms |
| Heights as `u16`, 64 × 64 | 0.75 ms | 0.49 ms | 0.30 ms | 0.18 ms |
| The Moon as `f32`, 64 × 64 | 1.3 ms | 0.74 ms | | |
| A building's map in one record of 1.8 MB | 33 ms | 25 ms | 30 ms | 29 ms |
| 16 MiB of `f32` terrain | 1.0 s | 0.9 s | | |

A `get` of a 64 × 64 tile that the node has decoded lately takes 0.5 to 0.6 ms from Python, and 0.9 to 1.3 ms at p99. The first after a restart
decodes up to seven deltas too, and takes 1.8 to 2.0 ms, and 4.5 to 5.5 ms at p99. Those are from the development build of commit 7eb2602,
at a load average of about 20. In the first four minutes of `rille run survey`, with a subscriber to everything on each node, a node of
commit 6afc1f6 takes 3.7 to 4.7% of a core and at most 25 MB.

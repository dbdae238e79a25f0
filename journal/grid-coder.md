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

# Small messages, and spares for bases

## The problem

Bulk records of under 128 bytes were not coded at all, and a batch's records of one key were each coded alone. A stream of transforms took three times the bytes of one zstd stream.
Deltas also needed an acknowledged base, so a rover out of range, or a key written faster than its acknowledgements, sent whole versions. Damage to one record must still cost no later one.

## How a message is coded

Bytes a message, for 3,000 messages along the Freiburg 079 path, with a new base every 64. Framing is not counted.

| | raw | one zstd stream, level 3 | the same, flushed for each | LZ4 with the base as dictionary | the bytes that differ, behind a bitmap |
| --- | --- | --- | --- | --- | --- |
| Pose | 56 | 30 | 39 | 38 | 33 |
| Transform | 100 | 38 | 51 | 56 | 43 |
| Odometry | 724 | 57 | 71 | 107 | 73 |
| JSON | 72 | 11 | 27 | 35 | 43 |

The bitmap wins but for text, and time-sensitive records had it already, so it moved to `rille-codec`. A base that is 1,024 messages old costs a transform only two bytes more.
So all deltas share one base, and there is no chain to break.

A wrong guess: the first version forgot bases that the log did not hold yet. In a batch every message then became a base, and batches of 100 took 68 bytes for each transform.

## Spares

A base that no teammate has acknowledged is saved once more, as a table entry, when the first delta builds on it. The prototype left three things open, and each now has a test:
a restart between damage and repair, `rille export`, and a bad block that takes both copies. For the last, waiting until the run had grown past the block would have left a lone busy key without deltas.
The spare is instead saved at once, and again after 12 KiB. Until then one bad block can take both, with the deltas of those 12 KiB.

## What each gains

Spares alone move `survey-tube-20`, whose tiles are no messages. Picture / delivered, on seeds 11 to 13: from 78.6 / 88.3, 78.9 / 83.9 and 76.1 / 78.6 to 79.7 / 88.3, 81.1 / 88.9 and 78.9 / 88.5. The builds also differ by that hour's fixes.

Bytes as sent between two real nodes, framing included, written one at a time and in batches of 100:

| | 0.5.0 | now | times zstd's stream |
| --- | --- | --- | --- |
| Pose | 65 | 43; 44 | 1.45; 1.48 |
| Transform | 109 | 54; 56 | 1.41; 1.47 |
| Transform on terrain | 109 | 75; 77 | 1.23; 1.27 |
| Odometry | 179 | 88; 82 | **1.54**; 1.44 |
| `LaserScan` | 807 | 436; 444 | 1.01; 1.03 |
| JSON | 84 | 35; 38 | **3.2; 3.5** |

A delta's length, link and checksum take nine bytes, which is most of zstd's whole figure for JSON. Odometry written singly takes its key's chain, with every 16th whole.
A stream's first batch is not coded against itself, since its base is not saved yet.

## A base that was pruned too early

The independent record check (model-labelled) lost two replicated messages with no disk fault. A holder takes a base that is longer than the rest of its window to have no deltas, and prunes it at once.
That holds for tiles, but a shorter message still fitted. The writer now builds on no such base. `message-loses-pruned-base` shows it. No release had the fault.

# Point clouds and laser scans

## The problem

A depth camera's cloud took 2.35 times what deflate makes of it. The coder was chosen on the payload's busiest 64 KiB, where the grid coder was close, and the whole was never compared.
Recorded lidar clouds took more than with `xz -9`, and laser scans nearly twice one zstd stream.

## What was tried

The clouds are `251370668.pcd` of koide3/ndt_omp (BSD 2-Clause), `dds_message.bin` of facontidavide/cloudini (Apache-2.0), and a generated camera cloud of 640 × 480. Each column of four bytes was coded in several ways. These are the sums of kB over all columns:

| each column by | lidar, 16 bytes a point | PointCloud2, 26 bytes | camera |
| --- | --- | --- | --- |
| Deflate | 717 | 367 | 639 |
| Differences from the row before, in byte planes, deflated | 685 | 345 | 741 |
| Pcodec, as floats | 529 | 302 | 565 |
| Pcodec, on differences 32 rows back (640 for the camera) | 517 | 292 | 497 |

No one way wins all columns. A camera's depth has few values, and deflate beats Pcodec on it. A lidar's intensity is best told from the same laser's last point. So each column takes the smallest of three.

The first guess for scans was a dictionary shared along the stream, since that is all that zstd gains from. Pcodec finds the sensor's centimetre step in a single scan, and so needs no earlier record. Damage to one then costs no other.

## The result

Bytes, by `crates/codec/examples/recorded.rs`. The scans are the first 1,500 of Freiburg 079 and the 910 of Intel.

| | 0.5.0 | now | beside it |
| --- | --- | --- | --- |
| Lidar | 606,899 | 489,808 | `xz -9`: 575,184 |
| PointCloud2 | 442,304 | 299,865 | `xz -9`: 320,524 |
| Camera | 2,336,318 | 423,449 | deflate: 994,333 |
| `LaserScan`, Freiburg; Intel | 793; 528 | 430; 295 | one zstd stream, level 3: 431; 256. Level 19: 321; 197 |
| Their bare ranges | 736; 462 | 358; 224 | 420; 245. Level 19: 312; 189 |

At a load of about 60 on 32 cores, coding a scan takes 0.4 ms in place of 0.24, the camera cloud 0.48 s in place of 0.27, and the PointCloud2 0.13 s in place of 0.05. Decoding the lidar takes 2 ms in place of 500.
Trying a table on every payload made tiles two to four times slower to code, and gained them nothing. So a small payload is tried only if neither the grid coder nor deflate has clearly won. Tiles then take the bytes and the time that they did.

# Compression

**Problem.** The radio carries 125 kB/s for the whole team, so a byte saved is worth far more than the CPU that saves
it. The first version used deflate (level 6, and level 1 above 256 KiB) on the protocol's thread, behind a guess called
`looks_random`. Nobody had tried it on a map.

**Method.** Commit cd359c9 has lz4, deflate and zstd side by side (`cargo bench -p rille-core --bench compression`);
0b27dae removes the losers. Tiles are generated, not recorded: fractal ground, boulders, a ray-cast sensor. One run, by
thread CPU time, on a busy machine.

## Codecs

Ratios on 200 tiles of 64 × 64 cells. After the slash: the same codec on *differenced planes*, where the bytes are
grouped by their place in a cell and each is replaced by its difference from the cell before.

| | none | lz4 | deflate 1 | deflate 6 | zstd 3 | zstd 9 | zstd 15 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| occupancy | 1 | 13.3 / 14.3 | 20.2 / 19.9 | 33.2 / 27.9 | 23.8 / 21.3 | 28.5 / 25.7 | 35.9 / 30.1 |
| probability | 1 | 3.0 / 2.8 | 4.6 / 3.9 | 6.2 / 4.8 | 5.4 / 4.4 | 6.0 / 4.7 | 6.6 / 4.9 |
| height u8 | 1 | 1.00 / 1.00 | 1.08 / 1.57 | 1.08 / 1.53 | 1.06 / 1.60 | 1.06 / 1.60 | 1.07 / 1.62 |
| height u16, cm | 1 | 1.7 / 2.8 | 2.6 / 4.7 | 4.1 / 5.5 | 3.7 / 5.2 | 4.0 / 5.6 | 4.4 / 6.5 |
| height u16, mm | 1 | 1.1 / 1.8 | 1.5 / 2.5 | 1.7 / 2.6 | 1.6 / 2.7 | 1.6 / 2.7 | 1.7 / 2.7 |
| height f32 | 1 | 1.05 / 1.5 | 1.3 / 1.6 | 1.3 / 1.7 | 1.3 / 1.7 | 1.3 / 1.7 | 1.3 / 1.8 |
| packing, MB/s | | 345–1,554 | 127–372 | 21–141 | 127–277 | 16–88 | 5–31 |
| unpacking, MB/s | | 780–7,376 | 193–565 | 188–565 | 219–616 | 243–606 | 220–474 |
| memory for a 256 KiB tile, KiB | | 20 | 324 | 324 | 1,021 | 3,067 | 3,941 |
| memory for a 16 MiB tile, KiB | | 17 | 3,513 | 3,687 | 1,098 | 10,645 | 65,836 |

Memory is the rise in a fresh process's peak, less the output. Deflate's 3.6 MB is probably its output buffer doubling.

I expected zstd to win. On tiles this small it needs level 15 to beat deflate 6, by at most 18%, at a half to a fifteenth
of the speed, with ten times the memory and a C library. It is several times faster on large records at the same ratio
or a little less, which a 1 Mbps link cannot use. lz4 loses a third to a half of the gain. **Deflate 6 stays**, now at
every size: level 1 gave 12.7 against 21.3 on a 4 MiB occupancy grid.

The choice of codec mattered less than the filter. Differencing gains 30 to 60% on heights, and costs 15 to 20% on
occupancy, so no fixed choice is right, and I did not want users to declare a cell size. The node takes the cell size
whose sampled differences are most often equal, and then deflates both ways (only the middle 16 KiB of a larger
payload). On all 18 sets that comes within 3% of the better column, at about half the speed. A predictor that also
uses the row above should do better, but needs the row's length; I did not try it, nor dictionaries for small records.

## The shortcut's mistakes

`looks_random` skipped a payload whose sampled bytes were evenly spread. A smooth 8-bit height image is just that: it
skipped 62 and 54 of 200 small ones and 4 of 20 larger ones, which differencing shrinks 1.3 to 2.3 times. It made no
mistake on the other tiles, and tried none of the 421 random ones. It now looks at the differences too, skips none of
the 2,520 tiles, and still tries none of 420 random ones. It would still skip a payload made of repeated random blocks.

## Off the protocol's thread

With compressible 16 MiB writes, a pose's p99 was 192 to 203 ms. Cutting the work into slices on the same thread would
have kept the core's API, but every write behind it would have needed a queue before it had an identity. Instead the
daemon compresses a `Batch` on a passing thread before the node sees it: 4 to 5 ms. I had forgotten reading. The
benchmark showed a pose's median at 82 to 88 ms beside `get`s of that record, so payloads over 256 KiB are now inflated
aside too (`Giants`): 1.4 ms. The price is memory, 66 to 74 MB against 17 to 33 MB after such records, and a
compressible 16 MiB write now takes 0.7 s instead of 0.2 s.

That work turned up a bug. A scan's page was cut at 1 MiB of *stored* bytes, so occupancy tiles at 20 to 1 would have
made a reply larger than any message may be. Pages are now cut by their inflated size too.

## Replaced

The [grid coder](grid-coder.md) has replaced differenced planes, which are now only read, and this benchmark. Deflate 6 stays
for what is no grid. The glance, `Batch` and `Giants` stay too, but no write is coded on the node's thread any more.

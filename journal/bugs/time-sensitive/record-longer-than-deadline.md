# A record that could not be in time was accepted (known 49)

**Found by** the project's own records, which named it as a limit.

**How it showed.** With `max_bytes = 80000` at 1 Mbps, every such record was confirmed and then late. `rille init` only warned, and only above 62,500 bytes.

**Cause.** The one flow that may have most of the air took a record of any size. Late deliveries beside a backlog, on four seeds:

| bytes | two nodes, no loss | four nodes, 10% loss | three nodes without broadcast |
| --- | --- | --- | --- |
| 20,000 | 0 of 23 | 0 of 69 | 36 of 46 |
| 30,000 | 0 | 15 | 46 |
| 36,000 | 0 | 44 | 46 |
| 42,000 | 3 | 68 | 46 |
| 50,000 | 23 | 69 | 46 |

So a record is safe up to about 300 ms of air, with copies and retransmissions. The rest of the deadline goes to the announcement and the fsync.

That was the first limit. It refused records that 0.4.0 delivers in time on a free channel: 0 of 38 were late at 46,000 bytes, and all at 50,000. It also refused the
warning of 20,000 bytes in the test and the script of `stale-flood-report-refuses-poses`, which is late in 7 of 38 deliveries there. The limit is now 375 ms, above which most are
late even on a free channel. That test has its old workload again, and the new one's refused sizes rose with the limit.

**A third limit.** A fixed 375 ms was wrong on both sides. An idle pair refused 42,000 bytes, which 0.4.0 delivers in time: the first guess of 10% loss counted as a hundred frames,
and such a pair takes minutes to exchange those. With real losses, 30,000 bytes were accepted and half were late. The guess now counts as 15 frames in the price. The limit is
what the announcement and 30 ms leave of the deadline, and retransmissions count three times. With [bulk making way](bulk-makes-bursts-late.md), late and accepted deliveries on six seeds:

| record | free channel | beside a backlog |
| --- | --- | --- |
| 46,000 bytes, two nodes, no loss | 0 of 48; 25 more are refused while the loss is unknown | 0 of 73; 0.4.0 had 44 |
| 24,000 bytes, four nodes, 10% loss | 1 of 207 | 0 of 216 |
| 27,000 bytes, the same | 4 of 69; most are refused | 2 of 93 |
| 30,000 bytes, the same | 4 of 6 | All are refused |
| 20,000 bytes, three nodes without broadcast, no loss | 0 of 146 | 2 of 140; 0.4.0 had 89 of 146 |
| 17,000 bytes, the same with 10% loss | 0 of 146 | 9 of 146 |
| 20,000 bytes, the same | 12 of 146 | 64 of 124 |

**Left. Open** within a fifth of the limit, on a lossy radio: `late/large-record-is-late.toml`. The estimate of the loss is rough, and without broadcast a node does not see what its radio
retransmits. A lower limit would refuse records that a radio without losses delivers in time.

**Fix.** The write is refused: with `TooLarge` if one copy takes longer at the declared rate, and with `OverRate` if the present neighbours and losses make it so.
A record of the default size waits for no announcement, and may take 500 ms. The size that counts is the compressed one.

Refusing the team file was weighed and dropped. It would stop an upgraded node, and all its other types, for a limit that its records may never reach.

**Cost.** A program that wrote such records, and took their lateness, must write them to a mission-critical type.

**Test.** `a_record_is_refused_if_it_could_not_be_in_time` and `the_largest_record_follows_the_losses_that_are_measured` in `crates/sim/tests/sim/overload.rs`. The first replaces the expected failure `late/record-longer-than-deadline.toml`.

The set-up of a tester's script for [another bug](stale-flood-report-refuses-poses.md) is now refused: 20,000 bytes for two neighbours without broadcast take 354 ms. On a link without
losses or bulk that may just have been in time. The script holds with 16,000 bytes, which still ask for more than all the air for time-sensitive records, and its Rust test now uses that size.

# Fault tests that any change of a frame could turn red

A frame's last byte decides when the next leaves, so any change of content plays each simulated case anew. Several tests then
failed by chance. Each was judged by replays under other seeds.

## Faint links beside a chain

**Found by** a model reviewer, and then by a red test. The test asks that faint links cost a chain nothing. They did cost it something
on 12 of 36 seeds, by up to 6%.

**Cause.** A node's bid for bulk followed the square of its number of neighbours. Faint links come and go, so the bids swung with them,
which used up what such links bring.

**Fix.** With broadcast the bid follows the number itself. Without it the square stays, or a hub passes on too little. Delivery as `delivered_share` in percent:

| | seeds | with faint links | without | seeds on which they cost |
| --- | --- | --- | --- | --- |
| The square | 1 to 12 | 6.10 | 6.08 | 4 |
| Counting only the listeners that hear the node well (dropped) | 1 to 12 | 6.04 | 6.08 | 7 |
| A power of 1.5 (dropped) | 13 to 36 | 6.11 | 6.05 | 7 of 24 |
| The number itself | 1 to 12 | 6.19 | 5.93 | 0 |

**Cost.** Most of the margin comes from the plain chain, which is 2.5% slower, since its middle nodes are preferred less. With seeds 1 to 5,
as `picture_share` / `delivered_share`, `kestrel-short` went from 82.4 / 76.1 to 82.4 / 75.8, `patchy-short` from 86.5 / 78.5 to 86.1 / 77.0,
and `tube-short` from 72.0 / 47.8 to 72.1 / 46.3. With `chain` and `star-wifi`, their late deliveries went from 4 to 1.

**Test.** `faint_links_beside_a_chain_cost_it_nothing` in `crates/sim/tests/sim/fairness.rs`.

Keeping the square and steadying the bids instead (`rarest = 12`, `value_gain = 0.08`) was tried later, and not kept. On the lossy chain of
`the_last_repeats_do_not_back_off_behind_bulk` the present bids have 9 late deliveries on 48 seeds, which is well within that test's limit.

## The first hundred seeds

Their cases that check the deadline were replayed under twelve other seeds, with nearly the final timing. Three runs had a late record: one each of cases 6, 48 and 51.
So a change of timing turned that test red about one time in four. Later changes did so in cases 53, 18 and 26, and case 51 was late on 2 of 24 other seeds. Each was traced:

| case | cause | fix |
| --- | --- | --- |
| 53 | Two nodes lost their link, and both filled open slots for 1.75 s, until each had timed the other out and seen it as hidden. Their frames collided at the third. | Bulk pauses while a teammate is oddly silent and a neighbour still says that it hears it. |
| 51 | Without broadcast, five of nine neighbours had just left. The copies for the others waited behind the radio's retries for those. | The longest silent get their first copies last. That left 1 of 24 runs late, by 1 ms. |
| 18, 26 | A link came back, and the origin did not hear the listener for over 500 ms. The listener had a session, and got later frames, but the record had ridden in only the first. | Small young records ride in each home frame for 20 s after a teammate has left. |

For case 53, three cures were compared on three nodes with 20% loss, large warnings and bulk from both ends, whose outer link fails. Late deliveries on 24 or 30 seeds:

| | late |
| --- | --- |
| Before | 75 on 24, 90 on 30 |
| Guarding the slots at once (dropped) | 120 to 142 on 30 |
| That, and retransmissions wait for slots (dropped) | 110 to 134 on 30 |
| Bulk makes way only for a record that is at risk (dropped) | 63 on 24 |
| Bulk pauses (kept) | 45 on 24, and 59 with the other changes |

The pause first went by the whole radio's losses. A teammate that lost nine frames in ten was then oddly silent most of the time, and a backlog that takes 15 minutes did not cross in an hour
(`a_peer_that_loses_nine_frames_in_ten`, found by a model fixer). It now goes by that link's losses, and not at all where they are over 56%.

What is left there are retransmissions for the lost neighbour, which collide too.

With all of that, the 41 cases that have time-sensitive records and check the deadline were replayed under six other seeds, and none of the 246 runs was late. Before, 1 of 410 was, so that
shows no more than that the changes did no harm. The slowest deliveries took 494 ms in case 53, which has fsyncs of 220 ms, and 463 ms in case 6. Case 45 was 5 ms late on one build without these
changes: early retransmissions without broadcast built a queue that held up a second try for 332 ms. [That was narrowed later](../room/retries-jam-own-radio.md).

**Cost.** Bulk stops for about a second whenever a teammate leaves a team without hidden nodes. With the fixes of relaying and of floods, on seeds 1 to 3, `kestrel-short` went from 80.2 / 70.2 to 79.5 / 67.9, nearly all of it
for that pause. `patchy-short` went from 86.2 / 76.2 to 86.0 / 75.7, and `tube-short` from 70.1 / 42.0 to 70.0 / 41.6. None had a late record.

**Tests.** `crates/core/tests/calls/urgent/air/departures.rs`, and the last in `one_way.rs` beside it.

## Brief outages

See [outages priced as loss](../time-sensitive/outages-priced-as-loss.md).

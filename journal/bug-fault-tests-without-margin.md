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

**Test.** `faint_links_beside_a_chain_cost_it_nothing` in `crates/sim/tests/fairness.rs`.

Keeping the square and steadying the bids instead (`rarest = 12`, `value_gain = 0.08`) was tried later, and not kept. On the lossy chain of
`the_last_repeats_do_not_back_off_behind_bulk` the present bids have 9 late deliveries on 48 seeds, which is well within that test's limit.

## The first hundred seeds

Their cases that check the deadline were replayed under twelve other seeds, with nearly the final timing. Three runs had a late record: one each of cases 6, 48 and 51.
So a change of timing still turns that test red about one time in four. That is open: the causes are those of [the late records](late-records-in-0.5.md) that are left.

## Brief outages

See [outages priced as loss](bug-outages-priced-as-loss.md).

# Brief outages got a steady flow refused

**Found by** a red regression case (`everything-7006351`), after a change of relaying had played it anew.

**How it showed.** One node writes 3% of the radio's rate, on a mesh that is up for 22% of the time, a third of a second at once. Its
writes were refused as a flood. The case had passed by luck: 0.4.0 fails it under each of seeds 1 to 24, with 2,870 violations.

**Cause.** A record's price includes its expected retransmissions, as if each listener lost frames independently. Frames lost in outages counted
too, so each of seven links seemed to lose half, and a record cost 4.2 copies. But one copy after an outage mends it for every listener.

**Fix.** For the price, a run of more than four lost frames counts as one loss. The number of tries still follows the whole loss.

| | seeds with a refusal |
| --- | --- |
| Before | 23 of 24 |
| Capping the price in the test for a flood (dropped) | 17 to 19 of 24 |
| Runs of six or more count as one, or of four or more | 1 of 18 each |

**Cost.** Where losses come in long bursts, a flood is refused later.

**Test.** `brief_outages_do_not_get_a_steady_flow_refused` in `crates/sim/tests/sim/overload.rs`.

# A lost burst of 128 warnings was taken for acknowledged

**Found by** a model tester who followed the others' leads.

**How it showed.** A fade lost one acknowledgement and then 128 warnings. None arrived, though they lived for 5 s on a perfect link.

**Cause.** A listener mostly gives only the low 7 bits of its frontier, and the origin took them for the highest number that fitted.
It knew better only if they were those of the last frontier that it had heard.

**Fix.** An acknowledgement is never taken for more than it must mean. The bits stand for the lowest number that the listener can still
be at, going by its last frontier and by the parts that are recent enough for it to hold. If a higher one fits too, the new `Unsure`
item asks for the whole number. Without that a listener that does have the burst would be sent it for as long as it lives. Relays read
acknowledgements by the same rule.

**Cost.** One more item in wire version 5, sent only after 96 parts or more without an acknowledgement. This landed with three other fixes of time-sensitive records, and was measured with them: `rille sim`, seeds 1 to 5, as
`picture_share` / `delivered_share`. `kestrel-short` went from 82.3 / 75.9 to 82.4 / 76.1, `patchy-short` from 86.4 / 78.9 to 86.2 / 78.4, and
`tube-short` from 71.9 / 48.1 to 71.9 / 47.8. Their late deliveries went from 1 to 0.

**Tests.** `a_burst_that_is_lost_is_sent_again_whatever_its_length` in `crates/core/tests/calls/urgent/air`. The test beside it guards
against the opposite mistake.

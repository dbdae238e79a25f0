# A neighbour never confirmed a time-sensitive value that it had

**Found by** the record check, once, as a wait with no answer after 36 s. That record is gone. Reading gave two causes, and a test shows each. The first fits the report better.

**A boot taken for the earlier.** A node had a value from its origin's first boot, and got the next boot's copy from a relay, with a loose age. It took that boot for the earlier, dropped the copy, and went on acknowledging it.
The origin then asked it to save a part that it no longer held. Now such a question takes the acknowledgement back, so the part is sent again. Ordering the two boots better would not do: two boots that both only pass on a third's values name no order.

**Waits for an absent node.** Each frame asked about every wait, oldest first, until it was full. Some hundreds for a node that was away kept all later ones out. Only waits that a neighbour can answer are now asked about.

**Tests.** `urgent/air/waits.rs`.

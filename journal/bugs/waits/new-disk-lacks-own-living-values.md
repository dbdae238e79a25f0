# A new disk did not regain its own living time-sensitive values

**Found by** a model that read the code.

**How it showed.** Two nodes wrote one key of a type that lives for two minutes, and the later writer's disk was replaced. Until its value expired, that node gave the earlier one and its teammate
the later. It said that it was not in step.

**Cause.** The broken invariant: *nodes in range converge on one winner.* No node relayed a part to its origin, and none took one of its own. After a mere restart a stored floor withholds the lower value, and a new disk has none.

**Fix.** A feed is a node's own only if this boot writes it. Teammates relay an earlier boot's `latest` values to the origin too, as to a far node, and it acknowledges, shows and relays them like a teammate's. Their age
comes with them, so this also works after a power cut. The floors still refuse a value that the origin had replaced.

A value that comes back may have a higher version than the new disk's own writes, and may arrive before the greeting that would say so. It therefore first has those sent again above it.

Withholding every value from before the fault was the other option. It would hide the teammates' living values of all other keys too.

**Cost.** After a restart, neighbours may send the origin its living values once, in spare air, and its frames acknowledge them while they live. An origin of an older version never acknowledges them,
so neighbours go on offering them in spare air until they expire.

**Still open.** Types that live for 10 s or less. They have no floors, so after any restart a node shows no older value that only a relay vouches for, since it may have shown a later one. That holds for its own too.
Such a value could still be fetched just to withhold lower ones. That would add traffic to every restart of a node that sends poses, for a fault that must be over within 10 s, and was not built.

**Tests.** `crates/core/tests/calls/urgent/air/own_values.rs`, and `a_new_disk_gets_its_own_living_values_back` in `crates/core/tests/calls/urgent.rs`. Beside that, `a_new_disk_still_lacks_its_own_brief_values` is expected to fail.

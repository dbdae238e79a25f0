# A new disk does not regain its own living time-sensitive values (open)

**Found by** a model that read the code.

**How it shows.** Two nodes write one key of a type that lives for two minutes, and the later writer's disk is replaced. Until its value expires, that node gives the earlier one and its teammate
the later. It says that it is not in step.

**Cause.** No node relays a part to its origin, and none takes one of its own. After a mere restart a stored floor withholds the lower value, and a new disk has none.

**Why it stays.** No fix was built. Taking its own parts would give a node feeds of its own origin that it does not write, which all of `urgent` assumes it has not. Withholding every value from
before the fault would hide the teammates' living values of all other keys too, for as long.

**Test.** `a_new_disk_still_lacks_its_own_living_values` in `crates/core/tests/calls/urgent.rs`.

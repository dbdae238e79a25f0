# A node without neighbours refused large time-sensitive records

**Found by** a model tester of [the refusal of records that cannot be in time](record-longer-than-deadline.md), which caused it.

**How it showed.** A rover's links faded and ended. Every record of 25 kB was then refused for the whole outage.

**Cause.** The price of a record stays as it was when the last neighbour went, and had become a hard limit.

**Fix.** That limit holds only while there is a neighbour.

**Left.** It follows the worst listener, so one faint link lowers the largest record for all. P6 covers that listener too, so the refusal is kept.

**Test.** `tests/bugs/fixed/lone-node-refuses-large-warnings.py`.

# The end of an outage passes for a firewall (open)

**Found by** a model tester.

**How it showed.** Four nodes had the problem after each of four outages, and logged it. No link worked one way only.

**Cause,** from reading. `crates/core/src/node/report.rs` spares a one-way link only just after the node's start.

**Test.** `tests/bugs/open/outage-passes-for-firewall.py`.

# The end of an outage passes for a firewall

**Found by** a model tester.

**How it showed.** Four nodes had the problem after each of four outages, and logged it. No link worked one way only.

**Cause,** from reading. `crates/core/src/node/report.rs` spares a one-way link only just after the node's start.

**Fix.** The problem goes by `AllLinks::steady`, as the team's page does, which waits until a meeting is over.

**Cost.** A link that does work one way only is named 3 to 5 s later.

**Test.** `tests/bugs/fixed/outage-passes-for-firewall.py`.

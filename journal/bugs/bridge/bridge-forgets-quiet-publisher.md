# A quiet publisher was forgotten after 1,024 others

**Found by** a model tester of the clients and the bridge, by reading. It was not shown on real processes.

**How it showed.** A transient-local publisher's history would be saved again after the bridge's next restart.

**Cause.** The bridge forgot the publisher that had been quiet for longest, even if it was still there.

**Fix.** It forgets only those that the graph no longer lists. On Cyclone DDS the graph does not name them, so nothing changes there. **Cost.** None.

**Test.** `a_quiet_publisher_outlasts_any_number_that_have_gone` in `positions.rs`.

# `asyncio.run` used up a node's connections

**Found by** a model tester.

**How it showed.** Each `asyncio.run` on one `AsyncClient` left a connection open. After 2,046 of them no program could connect.

**Cause.** The transport made a connection whenever the event loop had changed, and kept the last.

**Fix.** It keeps one for each loop. Before it makes another, it closes those of loops that are closed, or that rest with no open call.

**Test.** `test_the_event_loops_of_one_client_leave_no_connections_behind`.

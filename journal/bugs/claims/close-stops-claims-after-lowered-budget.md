# A close stopped all claims under a lowered budget

**Found by** a model tester. With more names than the new budget holds, one `close` left every call waiting for "the team is changing".

**Cause.** Each node's snapshot took its last room, and it then refused its teammates' snapshots. So none was acknowledged or pruned.

**Fix.** [A budget always leaves one window of claim messages](claims-stop-for-good-at-name-limit.md).

**Test.** `close-stops-claims-after-lowered-budget`.

# Two Python threads on one `serve` both got every command

**Found by** a model tester. [Tickets](python-poll-loses-command-on-frozen-node.md) had caused it, and no release has it.

**How it showed.** Ten commands ran twenty times, with no fault.

**Cause.** Calls that overlapped had one ticket, so the node took the second for a repeat.

**Fix.** Each call has a ticket of its own, and passes it on only if it fails.

**Cost.** None measured by itself.

**Test.** `python-workers-both-run-each-command` was seen to fail before the fix, and held in ten runs of ten after it.

# Task names fill the disk of a node whose teammates have larger ones (open)

**Found by** a model tester of fixes.

**How it shows.** No node has a `disk_budget`. A node with a large disk claims 20,000 names of 250 bytes. A teammate with 12 MiB saves them until a commit fails, and may then not open its log again.

**Cause.** Only the node that takes a call asks whether there are too many names, and it knows only its own disk.

**Why it stays.** No fix was tried. With a budget the names are refused in time.

**Test.** None. The tester's script showed it in 2 of 2 runs. In a third the node came back after its failed commits, so it would not fail reliably.

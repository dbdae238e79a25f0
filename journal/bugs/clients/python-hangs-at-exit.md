# A Python program could hang at its exit

**Found by** CI, where `test_a_child_of_fork_hangs_neither_itself_nor_its_parent` timed out once.

**How it showed.** With a switch interval of 1 µs, that test's program hung after its last line in 29 runs of 1,200. Without that, its child hung once in 1,500.

**Cause.** The destructor of a gRPC call takes a lock that gRPC's daemon thread uses too. Python's exit can stop that thread while it has the lock, and a child of `fork` lacks the thread. Two kinds of call were destroyed at exit: the future that answers a checkpoint, which is new in this release, and a cancelled stream. A child also destroyed its parent's channels at its exit.

**Fix.** A checkpoint is answered by a plain call in a thread. A stream's thread keeps its call until gRPC has ended it. A child of `fork` never destroys a channel or a call.

**Cost.** A short-lived thread for each checkpoint.

**Test.** `test_a_program_exits_while_grpc_still_handles_its_calls` and `test_a_child_of_fork_destroys_none_of_its_parents_channels` fail without the fix. The test that found it is unchanged, and is the only one of the cancelled stream's race.

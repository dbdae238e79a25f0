# A node on a blank disk called a new recipient invalid

**Found by** a model tester.

**How it showed.** An open `wait_received`, a command and a waiting `rille receive` failed with `Invalid` for a node that a revision had added to `to`. A write failed with `TooLarge` under a `max_bytes` that had been raised.

**Cause.** Only unknown types were put off after a disk fault.

**Fix.** Each refusal that rests on a setting is `CatchingUp` while the node doubts its settings, and waits go on.

**Cost.** A true mistake gets its error only once such a node has met its team.

**Test.** The script of this name.

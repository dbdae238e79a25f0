# One start without a type destroyed or forgot things of it

**Found by** model testers of field use and of leads.

**How it showed.** After one start with a team file that lacked a `latest` type: the writer voided the base of its own delta
and read no value; a noticed restore was forgotten, and a value went back; a held write was never lifted, and lost. A fourth
case came from reading: a value whose table entry damage had taken was never entered again.

**Cause.** The runs of such a type are not loaded. Some code took a run that is not loaded for one that damage had taken.
And what a node does once after a fault, to all its types, passed this one by and was then marked as done.

**Fix.** `is_left_out` tells the two kinds of missing run apart, and their pins stay. A type that misses a catching up or a
damaged start is noted by name, also one that only a neighbour's file has, and gets it on its return. Held writes of it are
shelved with their epoch, and copied into that same epoch on its return, so no second one begins.

Refusing to start was the other choice. It would have forbidden removing or renaming a type.

**Cost.** Two kinds of table entry. When such a type returns, reads of all `latest` types wait for a teammate again.

**Tests.** `crates/core/tests/calls/left_out.rs`, one for each case.

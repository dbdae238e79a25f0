# A repeated retirement or change was refused, though its first try stood

**Found by** a model that read the code.

**How it showed.** A node made itself a relay and was killed. Its client repeated the call, and reported "this node is a relay" as a refusal.

**Cause.** Only `claim` and `revoke` remembered that a first try had been cut off, and only against two kinds of refusal.

**Fix.** All four calls share one rule in each client: any refusal of a repeat is "unknown", and quotes the refusal.

**Cost.** A change that was wrong from the start is "unknown" too, if a restart has cut it off.

**Test.** `repeated-change-is-refused-though-made`. Its two Rust variants were seen to fail without the fix, and all four held in ten runs of ten.

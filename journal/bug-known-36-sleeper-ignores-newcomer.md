# A node that had missed a change ignored the newcomer

**Found by** the project's own records, and shown on real processes by a model tester of claims.

**How it showed.** A rover slept through `team change --add`, and woke beside only the newcomer. No warning or record passed between them,
and its status blamed the key.

**Cause.** A node dropped every frame from a place beyond its team, and only claim messages could make the team larger. Those need a session.

**Fix.** A newcomer lists its roster's newcomers, every two seconds, to each earlier node that does not answer its greetings. Without
broadcast it does so in its probes, since the sleeper has no address to answer to. The sleeper takes up a complete list as it would a
roster. The frames are authentic and the list only grows, so a recording does no harm.

**What is left.** A newcomer that has never met a node which knows of the change introduces nobody, and the sleeper's status says what it
hears. Its `newcomers.toml` could serve, but one wrong file would then put a name into every teammate's directory for good.

**Cost.** The first warnings wait two to three seconds and a reopening. Without broadcast, a newcomer adds about 20 bytes for each
newcomer to one probe in two seconds for each absent node. Wire version 5 has one more item.

**Test.** `a_node_that_has_slept_through_the_change_learns_of_it_from_the_newcomer`, with and without broadcast.

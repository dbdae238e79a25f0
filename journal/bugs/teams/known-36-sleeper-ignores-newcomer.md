# A node that had missed a change ignored the newcomer

**Found by** the project's own records, and shown on real processes by a model tester of claims.

**How it showed.** A rover slept through `team change --add`, and woke beside only the newcomer. No warning or record passed between them,
and its status blamed the key.

**Cause.** A node dropped every frame from a place beyond its team, and only claim messages could make the team larger. Those need a session.

**Fix.** A newcomer lists its roster's newcomers, every two seconds, to each earlier node that does not answer its greetings. Without
broadcast it does so in its probes, since the sleeper has no address to answer to. The sleeper takes up a complete list as it would a
roster. The frames are authentic and the list only grows, so a recording does no harm.

At first a newcomer that had never met the team introduced nobody, because one wrong `newcomers.toml` would put a name into every
teammate's directory for good. A node now writes that file with a checksum, and a newcomer passes on a list that still fits it. One that was
written or edited by hand, or by 0.4.0, still waits for the claims.

**Cost.** The first warnings wait two to three seconds and a reopening. Without broadcast, a newcomer adds about 20 bytes for each
newcomer to one probe in two seconds for each absent node. Wire version 5 has one more item.

**Tests.** `a_node_that_has_slept_through_the_change_learns_of_it_from_the_newcomer` and
`a_newcomer_with_the_chosen_list_need_not_have_met_the_team`, with and without broadcast, and `tests/bugs/fixed/sleeper-ignores-fresh-newcomer.py`.

# A founder on a blank disk gave up a record that a newcomer held

**Found by** a model tester of claims.

**How it showed.** A founder's record was replicated only to a newcomer, which drove off. The founder's directory was made anew.
All founders then got a gap for good, or the wait said `expired` for a record that was later delivered.

**Cause.** Until it has replayed the claim messages, such a node takes the founders for the whole team. Its inquiries and queries
ended with their signatures, which they gave although they knew of the newcomer.

**Fix.** A node signs an inquiry or a query only after every newcomer behind its own place has, and not at all while it
knows of a growth that it has yet to take up. A majority knows of each growth, so a node that does not can get no full set.

The other choice was to let a node ask only once it has recovered its claims. That misses a node which has recovered and then
slept through the growth, and it stalls gaps in a team that is too small to recover.

**Cost.** In a grown team that is seldom together, the signatures must be gathered in that order, so a gap can take more meetings.
No format changes.

**Tests.** `a_founder_that_has_forgotten_the_newcomer_gives_up_nothing_that_the_newcomer_holds`, for a query and for an inquiry.

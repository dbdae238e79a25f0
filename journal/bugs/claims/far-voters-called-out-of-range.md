# Voters at the end of a line were called out of range

**Seen** by a model tester. In the first 20 s of a healthy `relay-line`, status asked to bring twelve voters into range, while the team's page had them up.

**Cause.** The message took each node beyond two hops for absent.

**Fix.** It goes by the routes, as the page's judgement does.

**Test.** `voters_at_the_far_end_of_a_line_are_not_called_out_of_range`.

# The last witness of a stopped node was told too slowly

**Seen.** `a_neighbour_in_a_crowd_is_named_within_six_beacons` failed after a change to greetings had moved its frames. Of 28 witnesses, one's word had not come after 18 s.

**Cause.** A node counts as stopped only on the word of all its neighbours. News is told again after ever longer gaps, so that the listener can pass it on first, which acknowledges it.
Among nodes that all hear each other nobody passes anything on. The gaps then saved nothing, and two lost beacons cost a third.

**Fix.** A listener that has nobody to pass news to is told in each beacon, as often as before.

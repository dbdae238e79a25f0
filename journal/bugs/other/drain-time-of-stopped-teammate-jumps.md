# The drain time of a stopped teammate jumped

**Found by** a model tester of the page, on 0.6.0.

**How it showed.** Nodes gave 3 s and 56 s for the same 250 kB. On five real nodes, each gave 2.9 s, but 43 s at about 20 s after the stop.

**Cause.** While distances to a node that has gone count up, a way seemed to lead through a neighbour that did not hear it. That hop counted as fifteen tries.

**Fix.** A way whose second hop no neighbour hears is none.

**Cost.** None measured by itself.

**Test.** `the_drain_time_of_a_teammate_that_has_stopped_stays_that_of_a_neighbour`, which failed before the fix.

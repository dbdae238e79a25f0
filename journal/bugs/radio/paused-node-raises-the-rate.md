# With "auto", a pause of one node makes a slow radio late

**Found by** an independent test by a model: nine nodes on 300 kbit/s had about a hundred late poses after one was paused.

**Cause.** The node read its waiting frames together, and took the radio for faster. That finding renewed the floor, which then took the true rate for hops for 10 s.

**Fix.** A frame that has waited 100 ms shows no rise, and a rise does not renew the floor.

**Test.** `auto_rate::a_paused_node_does_not_hold_a_slow_radio_at_the_nominal_rate`.

# A step of another host's clock cost a newer value

**Found by** a model that reviewed [the ordering after a pause](bridge-pause-older-publisher-wins.md).

**How it showed.** By reading: if another host's clock stepped back between two publishers' messages, around a pause of the bridge, the newer was dropped as overtaken.

**Cause.** The bridge compared the stamps of any one host, but sees only the steps of its own clock.

**Fix.** It compares only those of its own host, which its own subscription's GID names.

**Cost.** Between publishers of another host the last arrival wins, as in any ROS node.

**Test.** `a_clock_that_differs_or_steps_costs_no_message` in `outbox.rs`.

# The bridge did not start on a new disk

**Found by** a model tester.

**How it showed.** One topic had a type that a revision had added. Out of reach, the bridge exited, so no topic was carried.

**Cause.** It checked its file against the types in status, which did not say that they might be old.

**Fix.** Status says so. The bridge then takes an unknown type for a bulk `all` one, and only spools its topic. If the type turns out to be another sort, it joins ROS anew.

**Cost.** A best-effort publisher of such a topic is not heard until the type has come.

**Test.** The script of this name. Its variants have the other sorts.

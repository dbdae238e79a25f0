# A bridge that has guessed a type wrongly loses its other topics' messages (open)

**Found by** a model tester.

**How it showed.** A reliable publisher with a depth of 10 lost 3 to 186 messages of a type that the team had always had.

**Cause,** from reading. The bridge [takes an unknown type for a bulk `all` one](bridge-does-not-start-on-new-disk.md). If that was wrong, `run` in its `main.rs` leaves ROS and starts anew, and nothing listens meanwhile.

**Test.** `tests/bugs/open/bridge-loses-findings-at-wrong-guess.py`.

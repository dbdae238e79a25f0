# A bridge that had guessed a type wrongly lost its other topics' messages

**Found by** a model tester.

**How it showed.** A reliable publisher with a depth of 10 lost 3 to 186 messages of a type that the team had always had.

**Cause.** The bridge [takes an unknown type for a bulk `all` one](bridge-does-not-start-on-new-disk.md). If that was wrong, `run` in its `main.rs` leaves ROS and starts anew, and nothing listens meanwhile.

**Fix.** It stays in ROS, and its next run takes the subscriptions over, with what DDS has gathered for them. Only time-sensitive topics, latched values and those whose QoS changes get new ones.

**Cost.** A stop in the second or so between the two runs loses what DDS has acknowledged meanwhile.

**Test.** `bridge-loses-findings-at-wrong-guess`.

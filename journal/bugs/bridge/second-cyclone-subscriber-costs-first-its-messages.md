# On Cyclone DDS, a second subscriber can cost the first its messages (open)

**Found by** a model's review.

**How it showed.** Only [the bridge's details](../../../crates/ros2-bridge/details.md) said that the first can lose volatile messages that await repair. It was not run again.

**Cause.** Not traced.

**Test.** None. CI has only Fast DDS.

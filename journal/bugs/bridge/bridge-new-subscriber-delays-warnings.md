# A new subscriber held up the others' warnings

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** While eight programs subscribed 0.4 s apart, a healthy subscriber lost 36 of 140 warnings, and 26 more took over 500 ms. Nothing was logged.

**Cause.** The publishing loop gave each new volatile subscriber 0.5 s to find the bridge. That was meant for [the bridge's start](bridge-rejoin-loses-warnings.md).

**Fix.** It waits only after a start or a pause, or when the topic has no subscriber that has found it. A message that expires in that loop is logged.

**Cost.** A second subscriber can miss the messages of its first moment, as with any ROS publisher.

**Test.** `tests/bugs/fixed/bridge-new-subscriber-delays-warnings.py`.

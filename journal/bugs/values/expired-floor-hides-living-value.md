# The floor of an expired value hid other origins' living ones

**Found by** a model tester. A client had read a value of a rover whose clock was a minute ahead, and got none of another rover's for that minute.

**Cause.** A floor has no age, and outranked other origins for good.

**Fix.** It does so for one lifetime from when this boot first gave that value to a read, or was shown the floor. For its own origin it still counts for good.

**Cost.** Up to 2 MB for those times.

**Test.** `expired-floor-hides-living-value.py`.

# A second interface flaps under `rp_filter` (open)

**Found by** a model tester.

**How it showed.** `wlan0` was taken down, with `rp_filter = 2` as systemd sets it. The link over the cable timed out and came back without end.

**Cause,** from reading. Each end answers from the listed address, to which the other has no route back, and so drops it. Calls restore the link, and both ends go back to the dead path.

**Test.** `tests/bugs/open/cable-flaps-under-rp-filter.py`.

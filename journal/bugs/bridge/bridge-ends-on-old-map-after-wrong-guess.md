# A bridge that has guessed a type wrongly ends on an old map (open)

**Found by** a model tester.

**How it showed.** A bridge on a new disk acknowledged 600 maps of 1 MB while its node lacked their `latest` type. Once the revision had come, the value was not the last map.

**Cause,** from reading. The bridge had spooled the topic as an `all` one. It saves that spool from its start for 5 s, and drops the rest.

**Test.** `tests/bugs/heavy/bridge-ends-on-old-map-after-wrong-guess.py`, which CI does not play.

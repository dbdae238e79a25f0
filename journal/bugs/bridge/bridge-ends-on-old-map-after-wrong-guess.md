# A bridge that had guessed a type wrongly ended on an old map

**Found by** a model tester.

**How it showed.** A bridge on a new disk acknowledged 600 maps of 1 MB while its node lacked their `latest` type. Once the revision had come, the value was not the last map.

**Cause.** The bridge had spooled the topic as an `all` one. It saves that spool from its start for 5 s, and drops the rest.

**Fix.** Once the type turns out to be a `latest` one, only the newest waiting message is saved.

**Test.** `bridge-ends-on-old-map-after-wrong-guess`.

# A late subscriber ended on the older latched message

**Found by** a model tester.

**How it showed.** It got "new" and then "old" beside a fast clock.

**Cause.** Places are published by version, and versions order only one key.

**Fix.** Each place is written above the versions of all the topic's places.

**Cost.** Each latched message has a commit of its own.

**Test.** `bridge-ends-on-older-latch-beside-fast-clock`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.

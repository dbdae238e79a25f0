# A topic's new type left its spool behind

**Found by** a model tester.

**How it showed.** 20 messages were never saved, and nothing was logged.

**Cause.** The spool is named after the type.

**Fix.** The bridge refuses to start, as it does for the cursor.

**Cost.** None.

**Test.** `bridge-strands-spool-of-retyped-topic`. The tester saw it fail on 6bbf6871, before the fix. It now puts the type back after that refusal, and demands all 20. It held in ten runs of ten on e736d685.

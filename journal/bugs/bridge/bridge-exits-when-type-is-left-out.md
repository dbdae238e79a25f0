# The bridge exited when its node lacked one type

**Found by** a model tester.

**How it showed.** Other topics' messages were lost too.

**Cause.** Only the outbound flow waited that refusal out.

**Fix.** A route's inbound flows start again once the type is back.

**Cost.** None.

**Test.** `bridge-exits-when-type-is-left-out`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.

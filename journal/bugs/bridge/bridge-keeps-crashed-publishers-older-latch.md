# A crashed publisher's older message stayed, and the newest went

**Found by** a model tester.

**How it showed.** The next run had published and ended within the lease of the first.

**Cause.** The dead publisher counted as alive when the newest message was withdrawn.

**Fix.** The bridge remembers that message, and puts it back when the topic has no publisher left. A restart of the bridge in between forgets it.

**Cost.** Running subscribers get the newest message once more then.

**Test.** `bridge-keeps-crashed-publishers-older-latch`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.

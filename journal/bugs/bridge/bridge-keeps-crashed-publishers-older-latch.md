# A crashed publisher's older message stayed, and the newest went

**Found by** a model tester.

**How it showed.** The next run had published and ended within the lease of the first.

**Cause.** The dead publisher counted as alive when the newest message was withdrawn.

**Fix.** The bridge remembers that message, and puts it back when the topic has no publisher left. At first a restart of the bridge in between forgot it, as another model tester showed (`--restart`, which fails on 498930fe). The state directory now has it.

**Cost.** Running subscribers get the newest message once more then. The state directory keeps up to two copies of it, each with as much room again.

**Test.** `bridge-keeps-crashed-publishers-older-latch`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.

# The bridge's spool was stranded when its type was replaced

**Found by** a model tester.

**How it showed.** Messages that came after the old type had become read-only stayed in the spool. The bridge refused the new type, and advised to put the old one back, which could not take them.

**Cause.** A spool belonged to one type for good.

**Fix.** If the old type is read-only, the bridge settles its last write to that, and gives the spool and its ledger to the new one.

**Test.** The script of this name.

# A client's retirement lowered `disk_faults` in silence

**Found by** a model that read the code.

**Cause.** Only the commands `retire` and `team change` said so, and only if the change ended within their timeout.

**Fix.** Every node logs a warning when the number falls. Growth was suspected too, and does not lower it: the new limit is that of the roster before.

**Cost.** A node on a new disk logs it again as it catches up.

**Test.** `retirement-lowers-cover-in-silence`, seen to fail without the fix, held in ten runs of ten.

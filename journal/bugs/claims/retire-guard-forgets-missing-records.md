# After a restart, `retire` took a node whose records had arrived in part

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The command was refused before a clean restart, and succeeded after it.

**Cause.** A stream's known length was only in memory.

**Fix.** It is saved at a clean stop, soon after its origin has left, and at each slow tick. A crash before any of those still forgets it.

**Cost.** One table entry for each stream that has lacked bytes then.

**Test.** The tester saw `retire-guard-forgets-missing-records` fail, and it held in ten runs of ten.

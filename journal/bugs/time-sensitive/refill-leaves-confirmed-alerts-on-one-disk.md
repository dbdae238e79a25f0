# A refill puts confirmed time-sensitive records only in memory

**Found by** a model tester.

**How it showed.** An origin and then its holder lost their disks, and each was refilled. After a clean restart of the team, 20 confirmed alerts were gone.

**Cause.** A copy is logged only when a wait asks for it.

**Fix.** None is in the product. In a trial, a voter or member that started on a faulty disk logged its teammates' lasting records from before that boot. The script then held in 10 of 10, also with `--holder-first`.
An origin still had its own only in memory.

**Cost.** None.

**Test.** `refill-leaves-confirmed-alerts-on-one-disk`, which is expected to fail.

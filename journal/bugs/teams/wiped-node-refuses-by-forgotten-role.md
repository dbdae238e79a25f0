# Open calls ended in `Invalid` by a role that had long changed

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** A wiped member's open `serve` ended with "is a relay", and so did a wiped writer's wait for it.

**Cause.** A new disk goes by the team file's roles.

**Fix.** After a disk fault, servers, wants and waits for a named node wait until the roles are known, and new commands get `CatchingUp`. A relay never recovers, so it takes its role for known once it has had a neighbour for 10 s and lacks no claim message.

**Cost.** A true relay on a new disk refuses those calls that much later.

**Test.** The tester saw `wiped-node-refuses-by-forgotten-role` fail, and it held in ten runs of ten, also with `--serve`.

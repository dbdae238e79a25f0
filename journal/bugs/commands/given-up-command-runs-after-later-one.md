# A command whose call was given up ran after a later one

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** After a pause of the caller's node, "drive" ran after another client's "stop" in up to 30 of 120 rounds.

**Cause.** A node reads its connections in any order, and commands took no part in the rule that orders calls.

**Fix.** A command carries the time of its sending, and is refused if a later one for that robot has come first. A client that still waits sends it again.

**Cost.** None measured by itself.

**Test.** The tester saw `given-up-command-runs-after-later-one` fail, and it held in ten runs of ten.

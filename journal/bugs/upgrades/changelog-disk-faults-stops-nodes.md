# The changelog's step for a raised `disk_faults` kept every node from starting

**Found by** a model tester of the operator's tools.

**How it showed.** Three founders had grown to five under 0.4.0, and raised the number to 2. With that number in the team files, as the changelog said, each node exited with an error.

**Cause.** A team file allows half the number of founders. The step did not say so.

**Fix.** The step gives the limit. Accepting more would be unsafe: a founder with a blank directory knows no newcomers, and could not honour it.

**Test.** None of its own, as only the text was wrong. `crates/types/tests/team_file.rs` has the limit.

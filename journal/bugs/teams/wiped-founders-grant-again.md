# Wiped founders of a grown team granted a held task again

Since 0.6.0 such a majority [waits for the operator](../../fingerprints.md#blank-founders), which replaces the fix below and closes what it left.

**Found by** a model tester of claims.

**How it showed.** Three founders grew to seven, and a newcomer was granted a task. The founders lost their logs, woke out of the others'
range, and granted it again with the same fencing number.

**Cause.** A blank log starts in roster 0. [Lost disks](../claims/known-10-double-grant-after-lost-disks.md) recover with one reply from every voter,
since the holder is then among them. That is so only if the roster is the newest, which a majority that has lost its disks cannot know.

**Fix.** Such a majority does not recover while any of its voters knows of a node beyond the roster, from `newcomers.toml` or from an
authentic frame. Each claim message says that in one bit, so one file among the founders is enough. Founders in range of a newcomer
could still outrun its first frame, so they listen for six seconds first, which is above the slowest idle beacon. A first choice of three was not, and a founder
that heard a newcomer in that time told the others only with its next message. It now speaks at once. Saved claims that cannot be read now count as a noticed fault too.

**What is left.** Two histories: a team (a) never grows or (b) grows, and then its founders get blank directories without the list and
meet alone. They have the same files and hear the same frames. Waiting for the operator in both would also stop the claims of every team
that starts without logs or whose directories have all been moved, which 0.4.0's manual allows at no such price.
Making only a team of nothing but blank logs wait is no better: it is what an operator gets who removes every `log/` between two missions.
`tests/bugs/open/blank-founders-grant-again.py` shows it.

**Cost.** Six seconds more to recover after a majority has lost its disks. If a grown team has lost every disk, it takes the operator's word.

**Tests.** `wiped_founders_grant_nothing_while_one_of_them_lists_the_newcomers` and
`wiped_founders_without_a_list_listen_for_newcomers_before_they_grant` in the core's calls, and
`a_team_that_has_lost_every_disk_goes_on_unless_it_knows_of_another_node` and `a_founder_that_hears_a_newcomer_tells_those_that_are_listening_for_one` in the claims.

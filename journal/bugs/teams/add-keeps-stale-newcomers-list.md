# A newcomer's directory kept another team's list of newcomers

**Found by** a model tester of claims.

**How it showed.** `rille team change --add` was given an `--into` that a rehearsal had used, with the newcomers in another order. The newcomer wrote under the other's name, and stopped when it met the team.

**Cause.** The key, the team file and the name were replaced, but the list only if it was shorter.

**Fix.** The command always writes the team's list. `rille init` still keeps a longer one, since it has no roster, and makes no team in a directory that has nodes of another.

**Cost.** None. **Test.** `tests/bugs/fixed/add-keeps-stale-newcomers-list.py`.

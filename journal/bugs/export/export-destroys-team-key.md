# An export destroyed the team's key

**Found by** a model tester, on 0.6.0.

**How it showed.** `rille export NODE -o TEAM/team.key` exited with 0.

**Cause.** The guard listed the files of nodes, and all else was replaced.

**Fix.** A file with content is replaced only with `--force`. A team's files and `files/` are guarded even then.

**Test.** `export-destroys-team-key`.

# `rille check` passed a damaged file

**Found by** a model tester, on 0.6.0.

**How it showed.** It called a directory intact whose only copy of a file had a flipped bit.

**Cause.** It read only the log.

**Fix.** It verifies each state and whole copy in `files/`.

**Test.** `check-passes-damaged-file`.

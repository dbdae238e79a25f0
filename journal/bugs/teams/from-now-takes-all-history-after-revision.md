# An observer took all history despite `--from-now`

**Found by** a model tester.

**How it showed.** A laptop that found a revision at its first contact was sent 50 to 80 of 90 old records.

**Cause.** The reopening dropped the option, within the 5 s in which the present is found.

**Fix.** The next boot goes on with that search, and leaves alone the runs whose present has been found.

**Test.** The script of this name.

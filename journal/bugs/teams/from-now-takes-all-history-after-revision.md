# An observer took all history despite `--from-now` (partly open)

**Found by** a model tester.

**How it showed.** A laptop that found a revision at its first contact was sent 50 to 80 of 90 old records.

**Cause.** The reopening dropped the option, within the 5 s in which the present is found.

**Fix.** The next boot goes on with that search, and leaves alone the runs whose present has been found.

**Test.** The script of this name.

**Still open.** In one of two runs of CI, one laptop of four took 30 of the 90 records. By reading, a neighbour's word can be lost on the air, and the observer then takes that stream whole. So the script is expected to fail now and then.

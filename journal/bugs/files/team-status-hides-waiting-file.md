# Status hid a waiting file

**Found by** a model tester, on 0.6.0.

**How it showed.** It said that 0.22 MB drain in 1.8 s, while 4.81 MB took 41 s.

**Cause.** It counted the log, which has two seconds of a file.

**Fix.** The sender tells the core what is unwritten, which then counts as owed. The same case now says 4.84 MB and 40.7 s.

**Test.** `team-status-hides-waiting-file`.

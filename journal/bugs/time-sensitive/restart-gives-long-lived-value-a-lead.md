# A quick restart put a long-lived value ahead of later ones

**Found by** a model's reading of this journal.

**How it showed.** For 4 s after a restart, a node's time-sensitive write beat one that a teammate made a second later.

**Cause.** Every key started at the ceiling, which covers values that were shown without a commit.

**Fix.** Values that live over 10 s are shown only after a commit, so their types start at a saved top of their own. Sharing the other one gave them the lead after a second restart, as a model tester found. Briefer ones keep the lead: the node may have shown a value up to there.

**What is left.** A brief value that is written between two restarts within 4 s passes its lead on, since the hold tells a boot's values from earlier ones by one version.

**Cost.** Ten bytes in each commit.

**Test.** `a_quick_restart_gives_a_time_sensitive_write_no_lead`, which was an expected failure before, and `second-restart-gives-value-a-lead.py`.

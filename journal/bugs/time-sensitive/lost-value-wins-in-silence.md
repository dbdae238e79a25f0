# A lost value won in silence after two faults at once

**Seen.** Two nodes lost their disks at once. One wrote a time-sensitive key with a slow clock, and met the other first. Its lost value won, the wait said "replicated", and no read reported a conflict.
With a right clock the same happened if the team had had an earlier fault. Bulk values won in all 64 such histories.

**Cause.** The hold of time-sensitive values ends with any greeting (P6), and one from a node that is behind starts no epoch. That is outside P4's second condition, so the lost value may win.
The silence was the board's: it has one place for each key and origin, and only other origins' values could be conflicts.

**Fix.** The board keeps a value that loses to another boot's of its own origin and is surely later by their ages. Reads give it as a conflict. Only the nodes that have had both since their start know of it.

**Not taken.** To write it again above the lost past would beat any reply that the other node has written meanwhile. So a value that a teammate may have stays final.

**Test.** `after_two_faults_at_once_a_write_with_a_slow_clock_wins_or_is_reported`.

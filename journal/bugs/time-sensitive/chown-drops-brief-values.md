# A suspected restore dropped the values that live 10 s or less

**Found by** reading, when longer-lived ones were saved from the same fate.

**Cause.** A teammate that has crashed has no floors of such values, and takes their origin's word that one is the newest. A backup cannot give that word, so it dropped them.

**Fix.** Such a survivor says that it is doubted, and is then taken like a relayed value. The origin shows it once it is level with a teammate, unless one has shown that the disk really is old.

**Cost.** A bit in each survivor. A teammate that has crashed since the write withholds the value, and says that it is out of step.

**Tests.** `chown-drops-brief-values` failed, and holds in 10 of 10. `a_brief_value_outlasts_a_suspicion` is the same in virtual time.
`a_backups_brief_value_follows_its_successor_nowhere` failed on a first try, which forgot the teammate's proof at a restart.

# A lone voter doubted its settings again at each start

**Found by** a model tester.

**How it showed.** A rover got a new disk, and spent half a minute with its whole team. When it next woke alone, it refused writes though its teammate had all its history.

**Cause.** The claims of a lone voter or a relay never recover, so their sign of the fault stays. The end of [the doubt](../waits/lone-voter-trusts-old-settings.md) was not saved.

**Fix.** The disk notes in which incarnation it has heard the team. Any further sign of a fault begins another, so a backup cannot bring the note back to any effect. An operator's word still lasts one boot.

**Tests.** `lone-voter-doubts-again-at-each-start` and `the_end_of_a_doubt_outlasts_restarts_and_no_further_fault`.

# Upgrades from 0.5.0 lost living records

**Found by** a model tester of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| Five unsent alerts became a gap. | If 0.5.0 had raised one record's version, the upgrade deleted the whole type's birth notes. | The entries of raises stay, and survivors get their last versions from them. |
| After a return to 0.5.0 and a second upgrade, one teammate missed three. | Any mark with a fine version passed for a later one than a coarse survivor. | Both are refined first. |

**Tests.** `upgrade-drops-saved-alerts.py` and `going-back-loses-alerts.py`. `a_record_that_was_raised_is_sent_again_under_its_last_version` replaces a test that demanded the loss.

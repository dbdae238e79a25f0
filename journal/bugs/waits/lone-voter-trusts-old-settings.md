# A lone voter trusted its team file after a lost disk

**Found by** a model tester of the fix for [old settings](../../old-settings.md), before its release.

**How it showed.** The only voter got a blank disk while two members had the revision. It called the revision's type `Invalid`.

**Cause.** The doubt ended once all other voters had answered, and there were none.

**Fix.** A lone voter waits as a relay does, until it has had a neighbour for 10 s and all the claim messages that it knows of. Waiting for the members' answers failed, since only voters answer a boot.

**Test.** `revisions::a_lone_voter_on_a_lost_disk_doubts_its_settings_until_it_has_met_a_teammate`.

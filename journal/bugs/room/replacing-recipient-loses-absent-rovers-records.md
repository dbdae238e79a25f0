# A rover pruned the only copies of its records when their recipient was replaced

**Found by** a model tester.

**How it showed.** A type's only recipient died. The operator gave the type another `to`, and retired the dead node. Of 30 full rovers that came back, 11 pruned all their saved records, and 21 called them lost.

**Cause.** The retirement counted at once, and the revision only after the reopening. In between, the records were owed to nobody.

**Fix.** Nothing is pruned, and no wait ends for want of a recipient, while the node knows of a newer revision. A run whose last recipient has left also waits while any change of the team is only partly heard. See [old settings](../../old-settings.md).

**Cost.** A node whose team file does not fit the revision prunes nothing until that is mended.

**Test.** `revisions::a_full_rover_keeps_the_records_of_a_replaced_recipient_until_it_has_the_revision`, in both orders and with a demotion, and `a_carrier_keeps_the_only_copy_for_a_recipient_that_it_has_yet_to_know`.

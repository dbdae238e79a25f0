# Dropping `to` at an upgrade counted a carrier's acknowledgement

**Found by** a model tester of the operator's tools. Its cause, fix and test are in [upgrade-changes-recipients](upgrade-changes-recipients.md).

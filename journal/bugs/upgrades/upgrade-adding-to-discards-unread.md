# A wrong `to` at an upgrade discarded unread records

**Found by** a model tester of the operator's tools. Its cause, fix and test are in [upgrade-changes-recipients](upgrade-changes-recipients.md).

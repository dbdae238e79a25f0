# A `to` that came with the upgrade discarded unread records

See [upgrade-changes-recipients](bug-upgrade-changes-recipients.md).

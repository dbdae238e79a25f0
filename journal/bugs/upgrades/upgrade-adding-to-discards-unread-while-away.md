# A `to` that came with the upgrade discarded unread records

See [upgrade-changes-recipients](upgrade-changes-recipients.md).

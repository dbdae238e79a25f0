# An upgrade that added a `to` discarded unread records, if 0.4.0 had reopened its log since the edit

Since 0.6.0 the upgrade [asks the operator](../../recipients.md#an-upgrade-that-cannot-tell), which replaces the use of the team file's age below.

Narrowed. It came with [the use of the team file's age](upgrade-changes-recipients.md).

**Found by** a model tester of that day's changes.

**How it showed.** A cursor had 20 findings to read. The new file was handed out while 0.4.0 ran, and then a commit failed. After the upgrade the cursor got none.

**Cause.** A file older than the last boot was taken for that boot's. After a failed commit 0.4.0 begins a boot with the file that it read at its start.

**Fix.** The node also counts as a former recipient if a cursor has yet to read a record that was saved before the file changed.

**What is left.** If all unread records came after the edit, two histories leave the same directory: the node was restarted with the new file and only carried them, or a commit failed and it received them.
The first is every upgrade of a carrier that leaves the file alone, where a program must not get another robot's records. The second takes a failed commit between the edit and the upgrade. The recipients get the records in both.

**Tests.** In `crates/core/tests/calls/recipients.rs`: `a_cursor_keeps_what_came_before_the_edit_that_adds_recipients_though_a_boot_has_followed`.
`a_cursor_keeps_what_came_after_the_edit_that_adds_recipients_though_a_boot_has_followed` is expected to fail.

# One client's foreign token stopped every client's reads

**Found by** model testers of clients and of values.

**How it showed.** A token of an earlier team with the same names was presented to a node with an intact disk. Every `latest` read then failed with
"catching up" until a teammate came, and other subscribers got all values again.

**Cause.** Any unknown boot under the node's own name counted as a past that its disk had lost. Receipts did the same.

**Fix.** A token or a receipt shows a lost past only if it also names a boot that this disk knows, which 48 random bits make proof that it is
of this team. Otherwise its own subscription or wait still waits for the teammates' word, and they show a lost past if there is one.

At first such a token vouched for itself once it had read one record of this team, at a restart or on another node. A model tester who read the change showed that
(`foreign-token-stops-reads-on-resume`). The node now notes in a token's stamps that it came with unknown marks and no proof. The note goes once all its marks are known.

**Cost.** A restore that left no sign is no longer noticed by a token whose every boot is newer than the backup. It is noticed at the next meeting.

**Tests.** `a_foreign_token_or_receipt_stops_no_read_and_rewinds_no_other_token` in `crates/core/tests/calls/tokens.rs`, and
`a_foreign_token_that_has_read_on_does_not_vouch_for_its_own_marks` in `crates/core/tests/calls/subscribers.rs`.

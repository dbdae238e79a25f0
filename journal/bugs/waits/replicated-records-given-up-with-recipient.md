# An origin gave up records that their recipient still held

**Found by** a model tester who checked a record of clients' calls.

**How it showed.** The origin restarted between a write and its acknowledgement. Later `to` named only the writer, which pruned. Once the recipient was named again, the waits said `expired` for records that it held, and a new recipient got a gap for them.

**Cause.** The fix for [what was pruned without a recipient](../room/pruned-without-recipient-counts-as-replicated.md) gave up all that was not noted as replicated. That note covers only what the running boot has written, and no note can cover an acknowledgement that never arrived.

**Fix.** The origin gives up only what this boot has written and never sent. What a former recipient has acknowledged is noted when `to` changes, and is pruned as usual. The rest is pruned and noted as unproven. A wait for it probes the recipients: it succeeds if one has the record, and expires once each has said no.

**Cost.** Such a wait stays open while a recipient that may have the record is away. It expires if only a former recipient has the record, and the origin never heard so. The notes are on the origin's disk alone: if that is lost, an unproven record counts as replicated once a later recipient has skipped it.

**Test.** `what_a_former_recipient_holds_is_not_given_up` and `what_never_reached_its_former_recipient_is_not_replicated_to_a_later_one` in `crates/core/tests/calls/recipients.rs`, and `tests/bugs/fixed/replicated-records-given-up-with-recipient.py`.

**Replaced** by [the pair](../../acknowledgements.md). The origin notes and gives up nothing when it prunes.

# Upgraded rovers sent each other all that the lander already had

## Who found it
A model tester of the operator's tools. [The fix for a `to` that changes at an upgrade](upgrade-changes-recipients.md) caused it.

## How it showed
Two rovers were upgraded before the lander, the only recipient of 8 MB. One sent the other 4 MB of that again, until its budget was full.

## Cause
The upgrade voids the acknowledgements of every `all` type, since the `to` may have changed. A carrier then took nothing to be delivered.

## Fix
Each node notes what the recipients had acknowledged, and neither sends nor takes that for carrying. No wait and no pruning rests on the note, and it is not passed on. It ends
with the first news of what a recipient has. One that has nothing counts as having had a setback, so that this is passed on too.

0.4.0 saves acknowledgements only every 30 s, and not when it stops. So what was delivered in its last 30 s may be carried again, as after any restart of that version.
The tester's script stops the nodes after 15 s, and still shows that. With 30 s more before the stop, 2 kB cross instead of 4 MB.

That remainder breaks no promise, so it has no expected failure and is no known issue. No application gets a record twice, no wait is answered wrongly, and the carrier stays within its budget.
The brief asks that peers do not resend everything after a long time apart. This is at most 30 s of traffic, once, however long the history is. And the acknowledgements are not on the disk that 0.4.0
has left, so the carrier cannot tell those records from ones that the recipient lacks, which it must carry. This version saves them when it stops.

## Cost
None was measured.

## Test
`an_upgraded_carrier_takes_delivered_records_again_only_for_a_recipient_that_lacks_them` in `crates/core/tests/calls/recipients.rs`.

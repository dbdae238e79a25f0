# A wait says `expired`, and a backup later delivers the record

Open. No fix is possible short of a wait that never ends.

## Who found it
The design of [boots](../../boots.md) named it. It is known 16.

## How it shows
A record is lost with its node's disk before any teammate has heard of it. Its wait ends `expired`, and no gap is told. A backup
that has it is then restored, and it is delivered.

## Why no node can do better
When the wait is answered, every running disk and every frame is the same in these two histories:

1. No backup has the record. The wait must end, and `expired` is the only true answer.
2. A backup in a drawer has it, and is restored next week.

`expired` says that no disk of the team had the record, which is true in both. Suppressing the record in the second would take a
note on every teammate of each place that a client has asked about. The restored node would still deliver it to its own subscribers
before it met one, as in [known 13](../subscriptions/known-13.md), so the record would reach some nodes and not others. It would also throw away
saved data that has come back.

## Test
`tests/bugs/assumed/known-16-expired-then-delivered.py` shows it.

It is now [an assumption](../../impossible.md), and no open bug.

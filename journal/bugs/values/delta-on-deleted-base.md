# A delta whose base a teammate had dropped counted as replicated

## Who found it
A model tester of values (`delta-on-deleted-base`), one of leads (`delta-lost-after-faint-contact`) and one of storage
(`replicated-delta-held-as-void`). It was known 5.

## How it showed
A teammate deleted a tile, and its writer then wrote a delta on it. `wait_replicated` said True, the teammate had no value, and
the tile was lost with the writer's disk.

## Cause
An acknowledgement means "I need nothing before here", and waits took it for "I hold it". The teammate had dropped the deleted
base, so it voided the delta and acknowledged the void. Three histories make `drop_deleted` drop a base too early. Reading shows a
fourth way to an orphan: a repair's whole copy supersedes a base that the origin still builds on.

## Fix
Whoever voids a record for any reason but a newer value of its own origin notes the place in the run's `GivenUp::skipped`, which
is saved and goes ahead of every summary, void and hearsay about the run. The same holds for bytes that are acknowledged while
they are kept out of the table. A wait in that span sends a *probe*: "have you this version of this key, or what supersedes it?"
If the node is past the place and says no, the origin sends a whole copy at once, since repair waits for the stream to rest.

Not taken: mending `drop_deleted`, which leaves the fourth way; `GivenUp::vague`, which means "may be lost" to readers of `all`
runs; and the question by place (`AskWhole`), which cannot see a copy or a successor.

## Cost
Wire version 5. Each item about a run with a marked span is preceded by 8 bytes or more, for good. The span reaches from the first
mark to the last, and a wait inside it takes a round trip more. The `Z` entry has one more field.

## Test
`a_delta_whose_base_a_teammate_has_dropped_is_replicated_only_by_a_copy` in `crates/core/tests/calls/waits.rs`.

The shared mark has been replaced by [the pair](../../acknowledgements.md).

# A value that its own writer had deleted was sent to the end

## Who found it
A model tester who tried to break [the sparing of large values](busy-value-never-arrives.md). That fix had caused it.

## How it showed
A node had begun on a map of 3 MB when its writer deleted it. It was sent 2.6 MB more, and had the deletion after 22 s.

## Cause
Sparing told a deleted value by its mark as skipped, which only another origin's deletion sets. That mark is also a span, so it kept values
between two deleted ones from being spared.

## Fix
A spared record is kept with its key and version, and goes once the table has a higher tombstone.

## Cost
A record is read once when it is spared.

## Test
`a_large_value_that_a_node_has_begun_is_sent_no_further_once_its_key_is_deleted` in `crates/core/tests/calls/level.rs`.

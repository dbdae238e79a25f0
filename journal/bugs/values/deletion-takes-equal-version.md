# A deletion removed a write of the same version

## Who found it
A model tester of histories, and one of values.

## How it showed
Two nodes whose clocks were behind a key's version deleted and wrote it, apart. Both got the same version. The value left `get` on
all nodes, and mirrors that follow the manual kept it.

## Cause
The table broke the tie by origin. The manual, and a `Deletion`, say that only lower versions go.

## Fix
A tombstone removes only values of a lower version. Between two tombstones the origin still decides. The checker had the node's
rule, and was corrected too.

## Cost
None.

## Test
`a_deletion_leaves_a_value_of_its_own_version` in `crates/core/tests/calls/level.rs`.

# A renamed type's records kept their room

## Who found it

A model tester of the operator's tools.

## How it showed

A type got a new name while its records filled the budget. Writes were refused for good, and the error did not say why.

## Cause

Pruning and the error both go by the types of the team file, so neither saw those bytes.

## Fix

The error names each such type and its bytes. A type is pruned if a node that still had it would prune all of it: it is time-sensitive, or
it is an `all` type without `to` that every teammate has acknowledged whole, and there is no named cursor.

Dropping the rest was not built, because a typing mistake in the file would then destroy records that are owed.

## Cost

Values, and records that are owed, stay until the type is put back.

## Test

`a_type_that_is_left_out_is_pruned_if_it_was_delivered_and_named_otherwise` in `crates/core/tests/calls/budget/intake.rs`.

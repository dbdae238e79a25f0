# A read error at a start let damage pass for a torn write

## Who found it

A model that went through the callers of reads.

## How it showed

The end of the log was ruined, and the first read of `synced` failed. The saved commits were cut off, with no sign of damage.

## Cause

A failed read of the [second proof](last-commits-damaged-unnoticed.md) counted as having none.

## Fix

Opening first waits for that file as for any other.

## Cost

A start takes 10 s longer if the file is unreadable for good.

## Test

`a_passing_read_error_does_not_hide_the_proof_that_shows_damage` in `crates/log/tests/log/damage.rs`.

# A node that ran within a memory limit could not start again

## Who found it

A model tester of long missions.

## How it showed

A node with a million keys ran in 126 MB, and needed 290 MB to start.

## Cause

Opening held both checkpoint files, a list of all their entries and a list of the table's, beside the table.

## Fix

One copy is in memory at a time. The better one is cut into 16 pieces, and each is freed once it is in the table.

## Cost

The first copy is read twice if it is the better one.

## Test

`crates/log/tests/memory.rs`.

# Probes for long keys froze the neighbour

## Who found it
A model tester who tried to break [the probes](../waits/replicated-wait-on-busy-key.md). That fix had caused it.

## How it showed
A type had 300,000 keys with a common start, and a writer waited on twelve busy ones. 62 to 134 of 200 warnings were late.

## Cause
A probe named a long key by its first 32 bytes and its hash. The neighbour hashed every key with that start, on the protocol's thread.

## Fix
A probe has the whole key up to 64 bytes, and only the hash of a longer one. A node keeps its longer keys by their hashes, so each answer
is one look-up. The whole key does not always fit: a key may have 255 bytes, and a frame 250.

The tester's script then had no late warning, and the neighbour took 0.2 s of CPU in place of 13.8 s, at a load of 48.

## Cost
A shared key of over 64 bytes is in memory once more.

## Test
`tests/bugs/fixed/probes-scan-long-keys.py`, which judges the neighbour's CPU time, and
`a_wait_that_needs_a_probe_ends_whatever_the_length_of_its_key_and_after_a_restart` in `crates/core/tests/calls/waits.rs`.

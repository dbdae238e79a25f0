# An `all` record is a gap to some nodes and reaches others

No fix is possible short of blocking the stream for ever.

## Who found it
The [swarm](../../swarm.md). It is known 13.

## How it shows
The team gives up a record that no disk has. A backup then brings it back, and that node's subscribers get it.

## Why no node can do better
The teammates cannot tell these apart:

1. The only copy is destroyed, and no backup exists. The stream must go on, so they must give the record up.
2. The same, but a backup with the record lies in a drawer.

The restored node cannot tell these apart:

1. It is restored after the team has given the record up.
2. It is restored before, and its teammates are out of range for hours.

Its disk is the same in both. With a disk image it cannot even tell either from a sleep, in which it must deliver its own saved
records at once. Whatever it delivers in the second history it delivers in the first. The case of a retired node's record and one
lost disk is the same, with the retired node as the drawer.

It is as narrow as it can safely be: a finished inquiry is saved and told on until all are past the hole, so the backup stops
spreading the record at its first meeting. The record was never replicated, or more than one disk was lost.

## Test
`tests/bugs/assumed/known-13-gap-to-some.py` demands [the honest answer](../../breaks.md).

It is now [an assumption](../../impossible.md), and no open bug.

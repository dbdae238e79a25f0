# A new boot took the answer to its last boot's question, and caught up for ever

## Who found it
The [swarm](../../swarm.md): disk seed 11008280.

## How it showed
A restored node restarted while it was catching up. It then refused reads for the remaining half hour, with the whole team in range.

## Cause
A new boot hears a neighbour as soon as that has echoed its stamp, which is before the neighbour has a session with it. In that moment the
neighbour answered the last boot's question whether it was level, and both boots had numbered theirs 1. The new boot asked no more, and began
to match values. The neighbour had by then forgotten the question, and so ignored that.

By reading, a node that was emptied in that moment could also have been level with nothing.

## Fix
A node gives no such answer while frames come from another boot of the asker. It also describes its values to a node whose question it does
not know, afresh each time, so no mix-up of this kind can last.

## Test
`crates/sim/tests/regressions/disks-11008280.toml`.

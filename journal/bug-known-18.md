# Damage to every copy of a run's entry can misreport a boot's length

Open. It was read through and not reproduced, and no code was changed.

## Who found it
The design of [boots](boots.md) named it, as what was left after disk seed 5304077. It is known 18. That seed passes.

## How it would show
A node keeps the bytes of several boots under an older entry that lists fewer. It tells the team that a boot was longer than it was,
and the intact origin takes itself to be behind: it catches up, and the excess becomes a gap.

## Why it stays
It takes damage to every commit and checkpoint that has the newer entry, which spares the bytes in those same commits. Each commit
that writes or moves a run's bytes repeats its entry.

Records' checksums cover their boot's name, so an opening after damage could read each run's last boot and drop the run where a record
does not fit. That was not built: on the origin it would drop the only copy of the earlier boots' records too.

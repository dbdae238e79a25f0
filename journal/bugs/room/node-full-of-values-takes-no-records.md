# A node that values had filled took no records

**Found by** the project's own notes.

**How it showed.** A teammate's 6 MB of `latest` values filled a member of 4 MiB, which then got none of ten small findings.

**Cause.** Transits of values took all of the room for draining, and values stay.

**Fix.** On every node, as before on relays, they leave a quarter of it. Once the rest is taken for good, `all` records move in step through that quarter, if the record that has begun fits.
Keeping values out of the transit's room altogether would stop two full nodes from agreeing on a large one.

**Cost.** Such a node holds a sixteenth of its budget less of values.

**What is left.** A record above a sixteenth of the budget still waits there, and a value above an eighth may take the last room.

**Tests.** `a_node_that_values_have_filled_takes_and_forwards_records` failed without the fix. The script of this name held in ten runs of ten.

**Tried for large records.** Values were kept out of the transit's whole room. `--large` still failed in 3 of 3, and so did the test above. That was not traced. It would also take a fifth of the budget from values that fit today.

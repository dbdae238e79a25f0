# Known fault 24: an expired record can be delivered

**Found by** reading, for [the assumptions](../../assumptions.md). It has four parts.

**A slewed clock: fixed.** Clients check a record's deadline on `CLOCK_BOOTTIME`, and give the time of a write on it. Time corrections slow that clock, by up to a
tenth. So a record that waited in a client could be handed over late, and a write that waited for its node counted as younger than it was. The node now takes a ninth off the
time that is left, and adds an eighth to the time that a write has waited. The cost is that a record which lies unread in a client expires up to a ninth early.
The test is `the_slowest_slew_neither_puts_off_a_deadline_nor_shortens_an_age` in `crates/daemon/src/steady.rs`. It uses made-up readings, and no host's clock was slewed.

**A write without `called_us` that waits for a paused node: fixed.** The driver knows when it was to wake. If it is over 250 ms late, what the node reads in the
next 250 ms counts as made at its last turn (`crates/daemon/src/pauses.rs`). Waits inside the node count too, and `sent_us` stands in if there is one. The cost is that
such a client's fresh record can expire early in that quarter of a second. An idle node wakes every 0.5 s, so a pause of under 0.75 s can go unnoticed.
The tests are in that file, and `tests/bugs/fixed/known-24-write-without-time-outlives-expiry.py`.

The rest has no fix, and is among the assumptions of P5:

- **A suspend that is measured in whole seconds.** A suspend of 5 s and one of 5.9 s leave the same readings on every clock of the host, for the node and for its clients.
- **Crystals more than 0.1% apart.** While two nodes are apart, a slow crystal and a short time look the same. Any margin only moves the bound, and 0.1% is
  ten times what ordinary crystals do.
- **A client that gives no `called_us`.** A request that was made just now and one that waited 12 s in the client are the same bytes.
  Refusing such writes would end programs that were made from the `.proto` of earlier versions. Both client libraries give the time.

`tests/bugs/assumed/known-24-write-without-time-waits-in-client.py` shows the last.

A later review found [a design that would remove it](../../impossible.md#those-that-do-not-stand), by refusing documented programs. A third kept it among the assumptions.

# Known fault 24: an expired record can be delivered

**Found by** reading, for [the assumptions](assumptions.md). It has four parts.

**A slewed clock: fixed.** Clients check a record's deadline on `CLOCK_BOOTTIME`, and give the time of a write on it. Time corrections slow that clock, by up to a
tenth. So a record that waited in a client could be handed over late, and a write that waited for its node counted as younger than it was. The node now takes a ninth off the
time that is left, and adds an eighth to the time that a write has waited. The cost is that a record which lies unread in a client expires up to a ninth early.
The test is `the_slowest_slew_neither_puts_off_a_deadline_nor_shortens_an_age` in `crates/daemon/src/steady.rs`. It uses made-up readings, and no host's clock was slewed.

The other three have no fix, and are the assumptions of P5:

- **A suspend that is measured in whole seconds.** A suspend of 5 s and one of 5.9 s leave the same readings on every clock of the host, for the node and for its clients.
- **Crystals more than 0.1% apart.** While two nodes are apart, a slow crystal and a short time look the same. Any margin only moves the bound, and 0.1% is
  ten times what ordinary crystals do.
- **A client that gives no `called_us`.** A request that was made just now and one that waited 12 s, in the client or in its socket, are the same bytes.
  Refusing such writes would end programs that were made from the `.proto` of earlier versions. Counting them from the start of a pause of the node
  would cover that one case, and was not built. Both client libraries give the time.

`tests/bugs/open/known-24-write-without-time-outlives-expiry.py` shows the last.

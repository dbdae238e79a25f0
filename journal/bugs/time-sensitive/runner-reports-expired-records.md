# The runner reported fresh records as delivered past their expiry

**Found by** 200 to 270 teams on one host, which had 14 violations of P5 in four runs.

**How it showed.** `bench/host/stall.c` takes a thread's core for 2.2 s at random points of its work. In the runner, that gave 8 violations in 57,316 deliveries of four teams. In the nodes it gave none in 57,960.
Seven were one pose at each of its listeners, and one was a single delivery. Those are the two gaps below.

**Cause.** The fault was the runner's, and no client's.

- It noted a write's time, and then the client read its own clock for the record's birth. A stall between the two made the record younger to its node than to the checker.
- It noted a delivery's time after the client had checked the expiry. A stall between the two looked like a late check.

The Rust, C and Python clients each check on the caller's thread, with no wait between the check and the return. Wants, which do not check, refuse time-sensitive types.

**Fix.** The runner gives the client the time that the checker has. P5 goes by the moment when the client's call was last resumed, and P6 still by the delivery.

Each record of a subscription must now also carry an expiry that is no later than the true one, however early it arrives. Before, only a record that really came so late was judged.
With the same stalls, four runs of the old runner had 8, 1, 20 and 2 violations of P5, and four of the new one had none.

**Cost.** A client that blocks its thread after its check now passes, since that looks the same as a lost core. And no run exercises the stamp of the plain `write`, which `a_value_ages_while_its_write_waits_for_a_frozen_node` tests.

**Test.** `a_real_client_is_judged_from_the_end_of_its_last_wait` in the checker, and the two in `crates/run/src/clock.rs`.

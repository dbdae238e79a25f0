# The audit

## The problem

The simulator and `rille run` share one checker, written with the protocol in view, and neither cuts real
power. The audit was written from the documents and the Python client, without reading `crates/check`.

## Decisions

- **Read a copy of the disk before each restart.** The first plan was to look for saved writes in the subscriptions
  at the end. That proves little: peers refill a node, so a missing fsync hides for every record that was sent. A
  node without a radio on a copy shows exactly what the disk kept. With fsync stubbed out through `LD_PRELOAD`, one
  power cut lost 477 of the 1,167 writes looked for, and the audit named them.
- **Half the reads carry no floors.** The client turns a regression into "catching up" or skips it, which is its job,
  and would hide the node's own mistakes.
- **Compare bounds for P5.** A time noted after the handover is late whenever the audit freezes the application. So
  the node's deadline is compared with the receipt's time, and the time *before* the call with that deadline.
- **Beacons on separate machines.** The times of partitions could have come from whoever injects them. Twenty
  datagrams a second need no such input, and also show frozen hosts. They excuse a host that stalls for 400 ms.
- **A radio of its own,** from the documented header. It can hold frames back, and shares no code with the product.

## What it found

- A node that lost its disk after its peers had pruned never voted again, and its named cursor stuck. On separate
  machines, all three such nodes then filled their budgets and stopped taking records.
- After a wipe and then a rollback, an old value was stamped again above a newer, replicated one.
- A hole stood for good while a retired node that was still running held the bytes.
- Warnings were late for a second or two after a one-way partition healed.
- From reading the code: scans of compressible values overran gRPC's message limit, a crash could keep part of a large
  batch, `none` types ignored `max_rate`, and several limits were unstated.

## Wrong guesses

- The stuck cursor was first reported as wrong pruning. The records were there; the cursor never reached them.
- In the first run on separate machines, 94 deliveries to the slowest host were late. Each empty `latest` record had
  added a key, and the application stored thousands of floors twice a second. That and a yield after every event were
  removed. The second run had none, and the third had 409 during a refill, so that was not the whole cause.

# A load that was spread over many types was accepted beyond the radio

**Found by** a model tester of time-sensitive records.

**How it showed.** Twelve types with 500 bytes a second each, at 50 kbps. Of 259 accepted records 225 expired unseen, and no finding crossed.

**Cause.** So that no share is too small for a record, a type could take one whenever it had used under half of its share. Nothing limited
the sum over types, or over nodes.

**Fix.** A write is charged against one total.

- A record beyond a type's share is a debt, which the node's types of that priority share.
- The next may be taken when the meter has fallen so far that the average keeps to the share. That also holds eight nodes with one type each.
- A node's types never have more than three quarters of the air together. Otherwise each higher priority, or each type of one batch,
  would be granted the same air again.

Counting only what other types have beyond their share as debt was tried first. Eight nodes with twelve types then took 74% of the air.

**Cost.** Where one record is more than a type's share, a rare type can be refused because another of its priority on that node floods.
It was measured with the other changes of admission and relaying: `rille sim`, seeds 1 to 5, as `picture_share` / `delivered_share`.
`kestrel-short` stayed at 82.4 / 76.1, `patchy-short` went from 86.2 / 78.4 to 86.5 / 78.5, and `tube-short` from 71.9 / 47.8 to 72.0 / 47.8. None was late.

**Tests.** `crates/core/tests/calls/urgent/air/total.rs`.

# Pruning begins with 70% of a small budget free

A model tester found this while checking the order of pruning. It shows on 0.8.0, 338cd33d and 16cb99f1, and holds with `--control`. No fault is needed.

**How it showed.** A pair with budgets of 16 MiB writes mission-critical records with `keep = "7d"`. The first is pruned after 3.75 MiB, while status shows 4.9 MiB used and 11.4 MiB of room. With 64 MiB and key records, it is after 16 MiB.
storage.md says "Pruning begins once a quarter of the `disk_budget` is left" (promise 79). Its "Size a disk" has 45% for the sum that includes "history that must stay", so a disk that is sized by it keeps about half of that history.

**Cause.** The quarter in `room/shares.rs` is counted on top of the room that writes must leave, which is about half of such a budget. The manual does not say so.

**Fix.** The manual was wrong. Pruning must begin before writes are refused, and that is at 45% of such a budget. It now says so, and gives history's share.

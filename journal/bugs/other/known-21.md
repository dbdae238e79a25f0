# Known fault 21: what readers see after a disk fault

**Found by** the swarm. It has five parts, none of which loses data. The first is narrowed, and the others stay.

- **A subscriber gets a current value twice.** A place in a `latest` stream also stands for the values that were skipped for a successor. In one history the
  token was given a value, and in another it skipped that value for one which the disk has since lost. Token and disk are the same in both, and
  [trusting the token](../restores/cursor-misses-value-after-restore.md) left the second without a current value for good. Only a token with every key would tell them apart.
  The repeat has its old version, so a mirror is not changed by it.

  **Fixed for a subscription that stays open.** A model tester's got one version three more times after a wipe. The client does know every key: each subscription now keeps
  the identity of the last value and deletion that it has handed over for each key and origin, and skips that record. A new deletion makes the key's values due again. It goes by
  identity, because after an unnoticed restore two values can have one version, so a copy that repair has made still comes. The cost is a second table of keys, which is pruned
  along with the floors. A Python replay of 100,000 keys took 11.4 to 11.8 µs a record, against 6.2 to 10.7 (three runs each, at a load of 70 on 32 cores).
  Floors could not do this for a stored token: they also count what was only read or written, which the subscriber is still owed.
- **A held write gets a higher version than its receipt has.** The node must save it at once, and learns only from a teammate which versions its lost past has used. It is
  written again as a new record. The other choice is to refuse `latest` writes until then.
- **A client without floors goes back.** The newer value was only on the lost disk. To the node, that client is one that never saw it.
- **A time-sensitive `all` record has different versions on different nodes.** The version only orders its origin's boots, and a node that knows a lost past raises it. Waiting
  for the origin to do so would miss the deadline. Boot and sequence identify the record.
- **`rille resume` allows old reads.** That is what it is for, and they say that they are not in step.

**Tests.** `tests/bugs/assumed/known-21-value-comes-twice-after-disk-fault.py`. For the part that is fixed,
`a_subscription_that_outlives_its_nodes_disk_gives_no_value_or_deletion_again` in `tests/client/restore.rs`, and `tests/bugs/fixed/open-subscription-repeats-after-wipe.py`.

It is now [an assumption](../../impossible.md), and no open bug.

# Known fault 21: what readers see after a disk fault

**Found by** the swarm. It has five parts, none of which loses data. Each stays.

- **A subscriber gets a current value twice.** A place in a `latest` stream also stands for the values that were skipped for a successor. In one history the
  token was given a value, and in another it skipped that value for one which the disk has since lost. Token and disk are the same in both, and
  [trusting the token](bug-cursor-misses-value-after-restore.md) left the second without a current value for good. Only a token with every key would tell them apart.
  The repeat has its old version, so a mirror is not changed by it.
- **A held write gets a higher version than its receipt has.** The node must save it at once, and learns only from a teammate which versions its lost past has used. It is
  written again as a new record. The other choice is to refuse `latest` writes until then.
- **A client without floors goes back.** The newer value was only on the lost disk. To the node, that client is one that never saw it.
- **A time-sensitive `all` record has different versions on different nodes.** The version only orders its origin's boots, and a node that knows a lost past raises it. Waiting
  for the origin to do so would miss the deadline. Boot and sequence identify the record.
- **`rille resume` allows old reads.** That is what it is for, and they say that they are not in step.

**Tests.** `tests/bugs/open/known-21-value-comes-twice-after-disk-fault.py`, which is expected to fail.

# Deleting by prefix

## The problem

A tombstone stays for good, since a backup can bring its value back at any time. Keys that were written and deleted filled a budget of 1 MiB after about 1,000. Files stopped after about 3,000 in 4 MiB, since each
left the tombstone of its notes.

## Options

| option | why not |
| --- | --- |
| Drop a tombstone once every keeper has it | In a model of an earlier study, 3,711 of 100,000 histories brought a value back. |
| Merge tombstones without being asked | It needs a round of every writer, and a bug there deletes live values. |
| Any range of keys | Ranges overlap, so one can be the highest at some keys only. Prefixes nest, and each is either removed whole or kept. No interface needed more. |
| **A prefix** | Built. |

## The design

**The deletion of a prefix is the tombstone of a key that stands for it:** the prefix, a zero byte and `…`. So holds, copies, waits, damage and the checker's history take it as they take a tombstone.
The mark sorts behind the prefix's own entries, whose last byte is an origin below 128. A second zero byte would have lain among them.

| it meets | rule | test, in `calls` unless said |
| --- | --- | --- |
| Stamps | It is above all that its node holds or is saving under it. A write is above the deletions of its prefixes. | `a_write_beats_the_deletion_that_it_follows…` |
| Missed epochs | As a tombstone, it hides all that is below it, and removes only what is also earlier, or of its own origin. The rest is a conflict. So is the deletion, if it is the one that loses. | `a_deleted_prefix_destroys_no_later_write…` |
| Holds | It is copied into the new epoch last, after the held writes under it. Teammates' wait while the type has any held write. | `a_held_deletion_beats…`, `a_teammates_older_deletion…` |
| Silent restores | It is never written again above a lost past, as a value is. That would delete what nobody has deleted. Status counts it as overtaken. | |
| Sleepers, backups, new disks, damage | Nothing new. | `nothing_comes_back…`, `a_damaged_deletion…` |
| Large prefixes, crashes | Reads heed it at once. A sweep removes 1,024 entries in a step, and saves nothing, since a start sweeps under every prefix. | `a_large_prefix_is_hidden…` |
| Digests, backlogs | See below. | `a_deletion_passes_a_backlog`, `a_node_asks_for_no_copies…`, `an_emptied_node_catches_up…` |
| Full budgets | It may take the last room. A full node is told the prefix itself, which is why that has 100 bytes at most. Values under it do not wait for room in the table. | `a_full_node_takes…` |
| Deltas | The writer's chains under it end. | `a_value_that_follows…` |
| Wants | They give it once. It hides early values. | `a_want_gives…` |
| Waits | They move to it, and ask about its key, since a teammate may never have known the value's. | `waits_for_the_values…` |
| Roles, recipients | Every node takes it. | `a_deletion_crosses_a_relay…` |
| Tokens | One event, and later values do not come again. | `a_write_that_is_later…`, and the simulator's mirror |
| Floors | It meets those under it. A client drops them, and holds back lower values itself. | `a_deletion_meets_the_floors…`, and each client's |
| Calls that were given up | Writes and deleted prefixes of one type overtake each other. | `order` in `client` |
| Retirement, a second radio, newcomers | Nothing new. | Only `--focus prefixes` |

After a key's deletion, later values come once more, so that a mirror needs no versions. For a prefix the token would have to say at which of a million keys that stands. So a mirror compares versions.

A stamp reads every entry under the prefix. The origins' tops would have been quicker, but one fast clock in any type would then have made each deletion remove later writes.

## Comparing tables

A walk sees only hashes, so it cannot tell that a neighbour's value lies under a prefix here. And an entry that is swept during a walk leaves nothing in its bucket.

The first rule was that walks count only while both nodes have the same prefixes, and begin anew when those change. It starved: with ten deletions a second, the sums never agreed, and an emptied node never caught up.
Now a walk waits 2.5 s for the same sum, and then goes on. The peer says which entries are gone, and a walk of its prefixes comes last.

One window is left, which is reasoned and has not been seen. A prefix that is absorbed during that last walk can be missed together with its absorber, if the peer has over five. The node is then level one comparison early.

Sums of prefixes travel only if they are not zero, so a team that deletes none sends the same bytes as before.

## Files

An id is now its origin, a serial and 32 random bits. When the origin forgets the last file of a block of 16, 256 or 4,096 serials, it deletes the block's prefix in place of that key. That needs no state, and no record more.
A file that stays listed costs at most 15 tombstones and 30 prefixes.

- A random series for each start would have left a record for each start.
- A lost disk uses serials again. The random bits keep ids apart, and a new manifest beats the old deletion. The sender drops a file only if its node has no manifest, and the deletion is later than the file.
- A wiped origin can delete a block with a manifest that only an absent carrier has, if that stays away for 1,000 more files. That file is then forgotten.

## Figures

Each is one run of real nodes on a busy server.

| | before | now |
| --- | --- | --- |
| 20,000 files of 200 bytes through budgets of 4 MiB | It stopped after about 3,000, by an earlier study. | All arrive, and none is refused. The log takes 0.9 to 1.7 MB, and a node 9 to 12 MB of heap, from the 2,000th on. |
| Deletions left after 300 forgotten files, beside an offered one | 301 | 46 |
| The call, for 10,000 keys; for 300,000 | | 13 ms; 90 ms |
| The slowest pose's write meanwhile, against the second before | | 39 against 19 ms; 97 against 50 ms |
| The call in Python, from a client with a floor for each key | | 93 ms; 1.9 s |
| A start with 300,000 later keys under a deleted prefix | 0.95 s without one | 0.93 s. A tester had measured 2 s, when the sweep looked each key up again. |

## What the checks found

`scripts/same-reports` gives the same 60 reports as before. Seeds 1 to 1,500 of `--focus prefixes` deleted about 20,000 prefixes. Seven were only late, and one refused a time-sensitive write. Two more failed:

- 211: a step of 4,096 swept entries was too much work.
- 353: a subscription gave a value after the receipt of its deletion, while the disk failed to read that back. The clients hold such a value back, and a key's deletion does the same. The checker had counted from the receipt, and now counts from when the node has shown the deletion.

Python's replay gave a deleted value as a straggler, which its test found.

| broken on purpose | swarm seeds that object |
| --- | --- |
| A deletion counts only during its sweep | 9 of 11 |
| It counts for every key | 9 of 11 |
| It removes all that it hides | 10 of 111 |
| Its held copy does not wait for later writes | 0 of 111, as that takes over 2,048 held writes |
| Its stamp ignores the entries under it | 0 of 111, as the simulator's client gives `after` |
| A teammate's does not wait for the hold | 0 of 111 |

Tests in `calls` fail for each of the last three. They also do if a full node is not told the prefix, if values under it wait for room, if no entry is said to be gone, or if a wait keeps its old question.
**No test fails** without the last walk of prefixes, the wait for equal sums, or the end of the writer's chains. The last two only save air.

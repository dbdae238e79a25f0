# Links: what a token says of boots that no disk knows

**The problem.** A token drops marks that a later one implies. If that one's boot is unknown, the node cannot tell whether it implies anything. So a subscriber waited for a dead teammate (known 34). Links also show when [a token must be refused](bugs/subscriptions/known-15.md).

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| A mark for every boot. | Kestrel's tokens would grow by 128 marks a day for each type. |
| A flag in the high bits of an event's place. | For `all` types that place is the record's identity. |
| A mark at offset 0 for the node's present boot, which could carry a note. | Every boot that writes nothing would leave one, and pass for a lost past. |
| Hashes in the marks' versions. | Chosen. |

**The design.** Bulk `all` records have version 0, and clients only raise a mark's version. So the start token can put 30 bits each of the boot's parent and its chain's first boot there, and a boot's first event brings the same.
For older clients, the stamp names the parent of the node's present boot. A mark whose parent has a mark too implies nothing more, and is not waited for.

**Costs.** Up to ten bytes for each mark and stamp of such a type. One in a billion marks matches a wrong parent. If its boot is then unknown too, after a disk fault, records can repeat.

**What is left.** With an older client, a teammate's boot that a subscription has read gets its link only at the next one. Tokens of 0.6.0 get theirs at their first use. Until then, and for `latest` types, the node waits as before.

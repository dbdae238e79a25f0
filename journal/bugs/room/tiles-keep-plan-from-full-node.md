# Key values kept a mission-critical one from a full node, which said `in_step`

**Found by** a model's record check.

**Causes.** Values of both classes could take the same room, and what they left passed only `all` records. And `in_step` fell only for deletions and skipped values.

**Fix.** Key values leave a 32nd of the budget more, through which mission-critical values move in step, as `all` records do. The table entries of small key values stop there too.
`in_step` is false while a node takes over 10 s to get what a neighbour has (`bulk/values/lag`). That needs a timer of its own, since a full node's neighbour answers each digest in time.

**What failed.**

- With 30,000 keys of one byte, the margin was gone after 31 rewrites. Checkpoints grow by a seventh before they are rewritten, and the margin now allows for that.
- Staying out of step until the bytes have come, whoever the neighbours are. One brief contact with a backlog then outweighed being level with everybody in range.
- Measuring by what is entered. A neighbour's prefix can end within a record.

**Cost.** A full node holds a 32nd of its budget less of key values. `in_step` is false behind a backlog of over 10 s, where it was true.

**What is left.** Mission-critical values beyond that margin wait, with `in_step` false, since no current value is ever dropped. A key value of over half the largest size can take the margin.

**Tests.** `budget::values`, and the script of this name.

# Telling zeroed commits from a torn write

## The problem

A power cut takes the unsynced proofs of the last second's commits. If the disk then returns zeros for those commits, the log looked as if they
had never been written, and a node that woke alone read older values (`known-3-damage-after-power-cut`).
[The first fix](bugs/log/last-commits-damaged-unnoticed.md) called the two disks equal. [A review](impossible.md) saw that they are equal only because unwritten log was zero.

Each sector of a reported commit needs one of two things: content from before that was durably not zero, or a proof that was synced after it.

## Options

| option | verdict |
| --- | --- |
| A second sync for every commit | Twice the wait and the wear of a pose. |
| A pattern under every commit | A commit of 16 MiB would be written twice, with a sync between. |
| A few bytes of pattern behind each commit, in its own write | Free, and passes the script. Zeros over the second block of a commit would still pass for a tear. |
| The filled length as an entry of the commit that lays the pattern | A commit is encoded before the other thread knows whether the disk has room for the pattern. |
| A pattern in place of the zeros ahead, the filled length in `synced`, and a sync of that for a commit that goes beyond it | Chosen. |

Only the last was built. Opening must know how far the pattern was durable, or a tear in the laying of it would pass for damage.
A directory of 0.5.0 has no filled length, and is judged as before until its first commit. So it needs no migration.

## What went wrong on the way

- A failed commit was undone by writing the pattern over it, and cutting the file at the filled length that had been synced. A longer one may already be in
  `synced`, unsynced. Now both a failed commit and a start first withdraw the length, and then cut the file as they always did.
- Laying more only when it runs out would give a pose five syncs beside a seal, where the bound is four. So it is laid when 16 KiB are left, and the sync of its length
  counts as a step of the seal. A new segment's header now shares its first commit's sync.
- The old rule let one *byte* of a sector differ and still called it old. A commit that starts in a sector's last bytes, or ends in its first, then always counted as torn. It is one bit now.

## Cost

No more bytes for small commits, since the zeros were written before. One more sync of one block for each 240 KiB of them, and for each commit that goes beyond the pattern.
A disk that returns the pattern itself, which is its old content, has broken the assumption about fsync.

# Backing up a running node

## The problem

`export` and `check` refused a running node, and `cp` of one can miss a segment that compaction removes, or take a commit whose sync then fails. The node would write other records in that place, and a restore would bring two records with one id.

## Options

| option | verdict |
| --- | --- |
| The node pauses commits while the files are copied | No: poses would be late. |
| A call that lists the files and their lengths between two commits | The design's choice, and not built. It needs a call in every transport, and the node's part is already on the disk. |
| Hard links | They look like a restore to the node. |
| **Open all files while none comes or goes, and end the tail where `synced` says** | Chosen. `synced` is written after each fsync and before its report, so it names exactly what may be copied. |

The command still asks the node for its status. A node that is starting after a power cut holds the lock, while `synced` can be a second behind its confirmed writes.

My first draft missed that a commit is reported even if writing its proof fails. The test that halts the disk at each operation found that. A commit without a proof is now waited for, and after 10 s the command refuses.

The order matters: checkpoints are measured before `synced` is read, and indexes after it. A checkpoint then covers nothing beyond the end, and names only whole files.

A stopped node's tail is read into memory under the lock, which is then dropped. An independent test by a model found that 5 of 40 starts still failed in that moment, so a start now waits 5 s for readers. Without that limit it ignored SIGTERM beside `rille export | less`.

The copy has no witness of the original, and gets a void one. Every way of putting it back is noticed, and a copy over another history is refused as a mixture.

## Files

Each file's state is read before and after its bytes are opened, until both agree. The files are copied after the log, so they are never older than it.

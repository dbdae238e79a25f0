# A boot is a row, and not a run

## The problem

Version 0.3.0 kept a run for every boot and type, for good. `long-missions.md` measured what that costs a team of eight after
a year: 250,000 runs, 650 MB and a start of 2 s. A peer also learned a chain one question at a time, so 100 boots of a few
bytes each took 65 s to cross an idle link.

Two wrong answers had the same root, that a node could hold a run without knowing what came before it:

- A subscription that started now marked a later boot as read while an earlier one was incomplete. Records 1, 2, 3 arrived as 3, 1.
- A token of another team made a run that had never existed. The team gave up its bytes, and every subscriber got a gap.

## Options

None but the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Forget old runs | Nothing is pruned without a budget, one dead teammate holds everything, and tokens and backups name the old boots. |
| Keep one name across boots on a sound disk | A restored backup looks sound, and would use an identity twice. |
| Fold settled runs into rows in memory | The log would still open 250,000 runs, and a refill would have to unfold them. |
| Have the origin alone decide where runs start | After a silent restore two boots both continue the same run. One would have to be moved, with every table entry that points into it. |
| **Spans, cut by each node, and translated at the wire** | |

## The design

A run has a list of boots. Items on the wire keep the sender's positions, and the label says where its newest boot starts.
So nothing that sends had to change, a mix may cross boots, and 100 small boots are two frames. The receiver turns the
sender's run into one stretch of its own, or several after a fork.

The origin says whether a boot *may* continue the last run. It refuses if that run has a hole, a loss, a fork, or an end that
is not the one it wrote. That has three uses:

- A span always starts between records, so no record lies in two runs.
- New `latest` values do not wait behind a hole that needs the whole team's word.
- After a fork, the origin's next restart puts every node back on the same positions. Until then their lotteries for stripes
  disagree, which costs air and no answer.

Lists of boots go newest first, and wait in memory until they reach a known boot. The plan had the asker name the last boot
that it knew. That needs a guess on a forked stream, and a wrong guess costs the whole list. Going backwards needs none, and a
label is then just a list of one.

Depths, runs adrift, regained links and runs at rest are gone. A link can still be lost, if damage takes every copy of a run's
entry before any teammate has heard of it. The chain then starts with a gap. A first version kept a flag for links that came
back, so that a token would not imply the boots before them. With it, a token from the backup repeated those boots on a disk that
had the flag. Without it, nothing repeats, and the gap stands for them.

## What a client presents

A token or a receipt is no longer evidence. An unknown place starts a query, which only teammates can answer, and which changes
no stream. Receipts had the same fault as tokens, and about ten tests relied on it to make their holes.

The subscription must wait for the answer, because a mark implies earlier ones that the token has dropped. It takes every
teammate's word: of the three disks that knew, two may be lost.

A token's version had a second way to other nodes. It told an origin that a lost past had used higher versions, and the origin
sent its living time-sensitive records again. Nearly all of the 69 failures in 2,001 disk cases were that, once the swarm drew foreign tokens.

- Ignoring the token's version for any boot that has run since was right for `all` types. For `latest` types it sent 4 of those
  cases' subscribers back to a lower version, so there the version stays a floor.
- A floor could then starve a subscriber of an emptied origin whose clock has stopped. The neighbour that ends the origin's hold
  now tells it a clock. That is the team's own evidence, and not a client's.

## Results

The machine had a load of 45 to 80 on 32 cores, and the build was the optimised one for tests. Times are the quickest of ten.

| | 0.3.0 | now |
| --- | --- | --- |
| Runs after a year (5,840 boots of eight nodes) | 250,000 | 40 |
| A start after that year | 2 s | 34 ms |
| Memory | 650 MB, of the process | 8.9 MB of heap, and 13.3 while opening |
| 100 missed boots, real processes | 65 s | 0.7 s |
| 5,840 missed boots of one type and the claims, at 1 Mbps | about an hour, by estimate | 12 s, with 90 KB of control items |

The two columns of the year are not measured alike. The old one was a real node on logs written through `Store`. The new one
plays every boot, with its claims, on a simulated disk, so it leaves out the time to read files.

The main job, on the commit "Keep a line of boots in one run, and let no token make one" (8a90626) and its parent. Each cell
has seeds 901, 902 and 903, and no run broke a promise.

| | `picture_share` before | after | `delivered_share` before | after |
| --- | --- | --- | --- | --- |
| `kestrel-short` | .776 .810 .816 | .775 .810 .810 | .720 .667 .807 | .722 .663 .808 |
| `patchy-short` | .901 .887 .872 | .899 .893 .868 | .889 .836 .910 | .901 .862 .926 |
| `tube-short` | .660 .724 .718 | .662 .720 .718 | .469 .440 .527 | .465 .433 .518 |

`patchy-short` delivers 0.018 more and `tube-short` 0.007 less, each on all three seeds. Neither was traced.

Directories that 0.3.0 left in the middle of crossing 60 boots were opened by the new version, which added five boots and a third
node. Both cursors gave all 66 records once and in order, after 18 s: the old boots are still asked about one by one.

## What went wrong on the way

- An overrun, the rest of a boot that a backup's next boot has cut short, was indexed under its boot's name. It then hid the
  span in which that boot starts. The random test of forks found it, and a panic in the swarm.
- One gap for a run of several pruned boots named only the last. The checker could not credit it across a restore, and what a
  subscriber was told depended on how its disk had cut the stream. Each boot has its own gap again.
- A run's end is not saved, and its acknowledgements are. After damage to its last commit, the next boot continued the run below
  what a peer had acknowledged, and its first record counted as replicated. 4,000 disk cases had not shown it. Asking where else
  a position can outlive the end did. Opening now raises the end, a damaged log is never continued, and it is an invariant.
- A run's entry says how many boots it has, and went with each commit that added bytes, but not with those that compaction moved.
  With both checkpoints damaged, a node kept three boots' bytes under an entry that listed one. It told the team that the first
  boot was longer than it was, so the intact origin took itself to be behind (disk seed 5304077). Compaction now repeats the entry,
  and so does each commit of the pages. Damage to every copy that spares the bytes would still do this. Saving the run's end in its
  entry would show that, but each table that holds a position would then have to be cut back with the run, so it was not built.
- Making the token for "now" reads each run's last record, and that read can find damage. The run's mark then fell to its start,
  while a later run's mark still implied all of it (disk seed 5352092). The token is now made again after such a find.
- After a restart, a node cannot assume that peers have nothing of its run. Assuming that they have all of it would have hidden
  the backlog from `status`. It now assumes what they had acknowledged, and only if that is all or the run is the claims'.

## What is left

- Boots that older versions stored stay runs, and without runs at rest each tick looks at them all.
- A list is asked for one stream at a time, though the streams of an origin mostly have the same boots.

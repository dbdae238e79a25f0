# Deciding nothing for good by settings that may be old

## The problem

A model's tests of 0.8.0 lost records in five ways with one cause. A node pruned, or answered "lost" or `Invalid`, by a `to`, a `keep` or a budget that the team had changed.
Mostly the node knew: its roster had the newer revision. The worst case needed no fault. A retirement counted at once and a revision only after the reopening, so for a moment a type had no recipient.

## The options

| option | verdict |
| --- | --- |
| Reopen sooner | No. A full disk made the window as long as it liked. |
| Change settings in place | No. Every table is sized by them. |
| Never prune a type whose recipients have all left | No. A retirement must free a full rover, and a wait must end. |
| **One doubt in the core, and one gate in the store** | Chosen. `Node::settings_doubt` has two reasons: a newer revision is known, or a disk fault may have taken one. Refusals ask the same function. |

`revision.toml` became a copy, so that a full disk no longer keeps a node on its old settings. A start that finds the log ahead opens again before its first commit.
That costs a second opening, only then. Reading the roster ahead of the store would have needed a second way to load the claims.

## What I had wrong

- **"A node that knows of the retirement knows of the revision before it."** A retirement is also heard after a gap in a teammate's messages, before the snapshot that has the roster. And in the other order the revision is simply later in the same run.
  So there is a weaker doubt, for a change that is partly heard, or claim messages that are known and unread. It holds only the runs whose last recipient has left. Anywhere else a second disk has the records, and a hole in an absent node's messages must not stop all pruning.
- **"A disk fault counts until the claims have recovered."** A test in which every node gets a new disk then never pruned again, since a lost majority waits for an operator. The doubt now also ends once all other voters have answered. At first that was all, so [a lone one](bugs/waits/lone-voter-trusts-old-settings.md) never doubted.
  A whole log of the last boot, as after `chown -R`, knows its roster and has no doubt.
- **"A file is not delivered during the doubt."** `send --wait` then hung on a wiped rover while one of three voters was off, which an older test forbids. The origin now lists it as delivered, and only keeps its copy.

A full carrier still gives way during the doubt. It drops only what the writer or a recipient vouches for, and asks again if it turns out to be a recipient. Holding those bytes would refuse its own writes, and save nothing.

## `"always"`

The first idea was to end it whenever the settings name another `keep`. But the team's file may give the type `"7d"`, and only the archive's own file `"always"`. A restore or a first revision then names another `keep` that nobody has chosen for that robot.

So the log notes which table stated it, and what that table said at the last start.

| settings from | it ends when |
| --- | --- |
| The robot's own file | That table has a new value, and this start has found no restore. |
| A revision | The revision lists that table as changed. `apply` compares the file with the settings that it is an edit of, and carries the list on, since a sleeper skips revisions. |

A robot's own budget is still replaced by the first revision, as the manual says. An archive is then full, and loses nothing.

## The swarm

Its revisions changed no `to`. Now a quarter of that focus replaces a dead recipient while full rovers are away, in either order, often on a slow disk.
The scenario has the last `to`, so the checker needed no change. On 0.8.0, 32 of the first 50 such seeds from 400 on have a wait that wrongly says lost. With the gate, none of 226 has a violation.
The checker named no pruned record in those. So the swarm shows the wrong answer, and only the scripted tests the loss.
No revision of the swarm changes `keep` or a budget, and its lost disks keep their revision.

## The cost

A full node with a lost disk refuses writes until it has heard enough voters, though it has history to prune. `rille resume` ends that for one boot.

## Left

A node that hears of the retirement alone, with no sign of more, prunes what was owed to the retired node. It cannot be told from a team that has no other recipient in mind. The manual says to apply first.

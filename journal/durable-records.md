# Who saves a time-sensitive record?

## The problem

A copy was logged only when its origin's wait asked for it. Nobody remembered that question, so each fault needed its own rule for asking again, and each rule left a hole:

- A demoted holder handed nothing over.
- A refilled origin logged none of its own records, and a refilled holder nothing after its next restart.
- A refilled holder logged neither a confirmed value nor its rewrite, since that was younger than its boot.
- Records that were dated just after their successor's confirmation were never logged.

## The options

| option | verdict |
| --- | --- |
| More rules for asking again | The last one, for refills, made the third hole. |
| Make lasting records part of runs | A model's design page measured under 1% more air, and estimated 900 new lines and a migration of tokens. A fresh record could not wait behind a bulk hole, so both paths would stay. |
| Every voter and member logs every record that lives over 10 s | Chosen. That page searched all states of one record: it is never lost, and is lost again without the own records or without the handover's wait. |

## What was built

Each sweep logs what has come, of a busy key only the newest version. The page's prototype took ten lines. These were missing from it:

- **Records behind a hole** must be logged too, since restored feeds have holes where survivors were skipped. The one just behind a hole is logged again when that closes.
- **Own values** cannot go to a feed of copies under the node's boot, which is the name of the feed that it writes. They would bury its parts. All such feeds now have the proxy boot.
- **Each restart would log everything again.** Restored copies now enter the index of what is logged, which is by record and no longer by a boot's highest number.
- **Restored feeds asked about their holes for good:** 3,316 bytes of control in 10 s, against 1,604 when idle. One that has survived in a later feed no longer asks.
- **A confirmation could still overtake** [undated records](bugs/time-sensitive/undated-records-become-gap.md). Logging them later only narrows that window.

## Without room

Unasked copies stop where the node has no room to spare, a quarter of the pruning headroom above the refusal of key writes. Asked ones may take that quarter. Below it a node confirms nothing and holds up handovers, so P2 stays true.
The price is that living copies cannot be pruned, and take room that the node's own writes could have had.

## What it costs

Measured in the simulator, on one build with the sweep's logging switched off and on.

| | off | on |
| --- | --- | --- |
| `kestrel-short`, which has no lasting type | | the same report, byte for byte |
| Eight nodes for 10 minutes, with an alert of 96 bytes from each of six rovers every 10 s: MB that a lander writes, seeds 1 to 3 | 40.36, 34.41, 37.91 | 40.88, 34.80, 38.68 |
| MB of tiles delivered there | 112.4, 87.7, 98.6 | 112.9, 87.6, 99.4 |

With it off, the checker's new rule objects in 10 of 10 seeds of `living`.

A model tester then measured two costs on real nodes. After a restart of a whole team of eight, each holder sends 500 values again in its own feed of copies, so reads are in step after 20 s instead of 4.
And 5.8 MB of unasked copies fill a budget of 8 MiB so far that key writes are refused. [Both have since been mended](bugs/time-sensitive/open-after-logging-every-record.md).
A restart with 35,000 living keys also passed the bound on a step's work, until a value counted as two records.

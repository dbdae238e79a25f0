# An acknowledgement is a pair

## The problem
An acknowledgement was one number, "I need nothing before here", and waits read it as "I have it". Nine fixes had put the doubt beside it:
a span of what any node may have skipped, which went ahead of every item; notes on the origin's disk of what it had pruned without a recipient;
and a question by place for every record of an earlier boot. Two wrong answers were still listed, and both had one form: the number survived, and the doubt did not.

| history | 0.5.0 |
| --- | --- |
| An origin prunes without a recipient, a later recipient skips, and the origin loses its disk. | `wait_replicated` is true. |
| A newcomer skips what is pruned, and damage takes its note of that. | `wait_received` is true. |

The second was listed as a race without a fault. That form was not found. On 0.5.0, 150 seeded histories with losses, relays and restarts gave the newcomer a gap
117 times, and never a wrong answer. The script that reported it had no cursor on the newcomer, which had caused [a false alarm](test-corrections.md#the-newcomers-scripts-and-a-finding-that-it-had-pruned) before.

## The choice
An acknowledgement is `(from, to)`, in summaries, in hearsay and on disk. A node moves `from` past whatever it passes without the record, except for a later value
of the same origin. A void has one bit that says which it is. A wait ends true if its record lies within a pair, and otherwise sends a probe.
A missing or old figure fails safe: it has `from = to`.

Four details were not in the first design.

- **Records that straddle `from`, and deltas.** The design had the receiver move `from` past them. That needs a scan behind each gap, which must finish before
  the node prunes or speaks. The origin instead reads where the record and its bases start, and only within 17 MiB behind `from`. If it has pruned them, it asks.
- **Values of earlier boots are asked about.** A node may pass a value for a successor that it has yet to get. The origin sees that in its own table, unless it has been restored since.
  The first plan trusted the pair there, and `a_value_that_was_skipped_for_a_successor_which_its_origin_has_forgotten_is_not_received` is the history that breaks it.
  Moving `from` past every void would be exact without the bit, but nearly every wait on a type with rewrites would then need a probe.
- **The origin remembers what keepers have vouched for.** Otherwise a record that all had pruned would turn from replicated to lost when its only keeper got a new disk.
  Losing that note costs a probe, where losing the old notes gave a wrong answer.
- **Hearsay says whether its node is rooted.** A distant wait needed one figure for each earlier run, and asked for each in turn.

## Gains and costs
| change | gains | costs |
| --- | --- | --- |
| The pair | Both wrong answers. No item goes ahead of each summary of a run with a skip, which took 8 bytes or more. | 2 to 5 bytes in those summaries. Doubt now reaches back to the run's start, so a wait for an older value takes a probe after a teammate's deletion. |
| No question by place | Two items and their file. A wait for an `all` record of an earlier boot needs no neighbour and no round trip. | A wait for an earlier boot's value takes a probe. For a named node behind carriers that is a second trip. |
| No notes on unproven records | The origin gives nothing up when it prunes without a recipient. | A wait for such a record lasts until each later recipient has said no. |
| Rooted hearsay | [The stall after a restore](bugs/restores/far-wait-hangs-after-restore.md). | One flag. As two bits of the figure itself, the flags often took a byte more. |

At first each such value took its own probe, of which 40 leave in a second at 1 Mbps. So a yes now also names the unbroken stretch that the node holds after the value,
as the answer by place did. The origin keeps those stretches: without that, 100 waits in turn took 54 s on real processes, and with it 9 s, of which some is the team's start.

Probes do not use `Gossip`. They count two tellings for each listener, so that a carrier that comes later gets both, and they go only to the targets where those are in range.
`Gossip` counts rounds for everybody.

Answers to different waits no longer come in the order of their records, since one may need a probe and the next not. No promise had that order.

## Silence is not no
Only a neighbour confirms a time-sensitive record. So `rille put --received-by` said `expired`, with the status for "no", of a command that had arrived two hops away
after 0.4 s, and an operator would have sent it again. Such a wait now ends *unconfirmed*, and so does one for a named node that has been retired.

The `.proto` sets `expired` as before and adds a field, so old clients see no change. A third variant of Rust's `Replication` would have broken exhaustive matches,
and made a test for `Expired` pass silence for success. `None` from Python's waits would have broken `is False`. So both clients have a new call, `confirm`.

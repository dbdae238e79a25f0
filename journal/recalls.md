# Recalls: what a new disk gets of pruned history

**The problem.** A new or emptied node skipped what its neighbours had pruned after 30 s, though an absent or distant teammate held it. A newcomer
waited for the origin alone, for five and a half minutes if that was behind relays, and then skipped too. Meanwhile a full team could not drain. Both timers
guessed. There was no way to ask a distant node, and no way to bring its bytes past the nodes that had pruned them.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Wait for absent keepers, and keep the timer for those in reach. | It still loses what a node two hops away holds. |
| Use an inquiry. | That marks bytes as lost, so waits for delivered records would say so. And it stands for ever if a distant node holds them. |
| Lower `pruned` on the nodes in between. | Their subscribers would stall, or get old records from the present, and a failed attempt would turn delivered records into gaps. |
| A recall, with a second kind of need. | Chosen. |

**The design.** The asker's recall gathers the signatures of those who hold none of the bytes, and the names of those who hold the first. It skips only with
every keeper's signature. A node that has a needy neighbour further from a holder takes the pruned bytes out of `done`, and leaves them in `settled`. Teammates then send them as for any hole,
and its readers notice nothing. A node beside a holder also fetches them for an asker that is out of reach, since it may drive there.

**Costs.**
- With a dead teammate that is not retired, a new disk gets nothing of a stream whose start is pruned. Status names the teammate.
- A node's acknowledgement of that stream falls while it fetches, so waits that need its word are later.
- One node that keeps all history now sends it to every newcomer, however far away.

**What is left.** At first, carriers forgot a recall when they restarted, and a node that had skipped the bytes [could not carry them](bugs/teams/recall-stops-at-observer.md). Relays and observers that are out of reach are not asked.

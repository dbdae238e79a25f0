# Recalled bytes stalled on their way

Custodians made recalls a daily event, and the swarm found five ways in which one stood still or crawled. A new or emptied member could meet the first three.

| cause | mend | test |
| --- | --- | --- |
| A node that fetched an earlier run again still called the later one rooted, so neighbours took it to need nothing. | It does not say that meanwhile. | `keep-57` |
| A full carrier's window lay at another recipient's place, and hid the recalled bytes from its choice of the next window. | That choice sees all that is recalled. | `keep-111` |
| A full node had no room for recalled bytes, and no transit is agreed for what every keeper has had. | It takes one window at a time. | `keep-87` |
| A holder that pruned behind the asker signed the recall, so each 200 kB took a new round of 5 s. | It stays a holder while it has the asker's next byte. | `keep-111` |
| A carrier waited 30 s before it skipped pruned bytes, and its observer recalls only after that. | It skips at once for an observer that is waited for. | `keep-111` |

A full observer could also fill up with the end of a run, and have no room for its start (`keep-165`). One that is waited for now leaves room for its holes.

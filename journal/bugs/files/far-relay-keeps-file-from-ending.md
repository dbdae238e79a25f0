# A lost file never ends at a recipient that does not meet every relay

**Found by** a model tester.

**How it showed.** In a line of two relays, a base and the lander, a retired rover's file stayed `receiving`.

**Cause.** A relay writes no notes, so only a direct link shows that it carries no more.

**Fix.** Every node's report of what waits on it already goes round the team, with an upper bound on its age. A relay now also counts as heard once a report that is younger than the
loss says that it holds nothing for the recipient. Its acknowledgements would not do, since they have no age. Answers that name the relays which their writers have met would not reach the second of two relays in a line.

**Cost.** None on the air. A report counts all types together, and in a large team all recipients, so a relay that is never drained still keeps the file `receiving`.

**Test.** `far-relay-keeps-file-from-ending`, which fails on 6b5e05c5. `file-on-relay-is-given-up` guards the other side.

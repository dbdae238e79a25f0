# A carried file was called lost on an overloaded host

**How it showed.** At a load of 60 to 80 on 32 cores, `file-on-relay-is-given-up` failed in 11 of 14 runs, both of 0.7.0 among them, and once in CI.

**Cause.** A busy host splits the team later, so the recipient has heard how long the lane's run is. The origin's new disk then inquires about the hole, and goes on without an absent relay
that is not known to have the bytes. They became a gap, though the file was still waiting for that relay.

**Fix.** For the chunks of files, an absent relay counts as a holder. The inquiry waits for it unless that holds up the origin's further records, as after damage to its log, which leaves it its copy.

**A second cause.** Any voter or member that was short of room signed for the absent relay, even one that held none of the chunks. It no longer does for chunks. What lies behind the hole stays unpruned until the relay
is back or retired, and status names it. The new disk's files pass meanwhile. No sender had been told that such a file was saved: `send --wait` returns only once it is whole.
`a_full_node_waits_for_the_chunks_that_an_absent_relay_may_carry` fails without this.

**A wrong guess.** The recipient gives up 5 s after it has met the relay, which looked like a timer in place of evidence. Waiting for the relay's report instead changed nothing: two of three runs failed. That change was dropped.

**Test.** `file-on-relay-is-given-up`, with and without `--late-split`. It depends on a race: on a calm host 2 of 12 runs failed without the fix, and none of 12 with it.

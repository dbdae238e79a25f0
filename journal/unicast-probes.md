# Deadlines without broadcast

It replaced the probes of [one scheduler](scheduler.md), and the retransmissions that radios without broadcast shared with the others.
`docs/channel.md` describes the result.

A *case* is a swarm seed without broadcast that has time-sensitive records and counts as possible, as the swarm of 31c06c8 drew it,
played without its settling. *Hard sets* are cases that had been late, each with three to five other seeds. They changed as causes went,
so compare only within a row. Like variants differ by about four late runs. Goodput is picture / delivered %.

## The problem

A tenth of the cases had a late record, and `unicast` delivered 85% of what 0.3.0 did. The first late delivery of each of 31 cases showed
four kinds of fault:

1. **Probes were priced as if every origin wrote all the time.** Eight origins that write every five seconds paid 64 ms for each probe,
   so a record was too old before its eleventh teammate had been tried. Fewer than two of them have a record at the same time.
2. **Retransmissions came by the clock,** 200 to 330 ms after a loss, on a channel that was idle.
3. **A node could not see its own radio's queue.** Its frames waited 200 to 800 ms while those that it heard waited 5.
4. **Bulk and summaries began at 80% of the air at each meeting.** Greetings were the smaller part.

## The least air

A frame takes *a* = 0.8 ms + (bytes + 28) × 8 / rate, and about 4*a* if it is in vain. With *n* nodes and *w* writers at the same time:

| | frames | 11 nodes at 1.5 Mbps, *a* = 1.3 ms, *w* = 2.4 |
| --- | --- | --- |
| A record and its answers | 2(*n* − 1) | 26 ms |
| A round of probes in an outage | 4*w*(*n* − 1) | 125 ms |
| Every writer's first meeting | 4*w*(*n* − 1) | 125 ms |
| The whole team's | 2*n*(*n* − 1) | 286 ms |

So 40% of the air gives a record about one and a half rounds of probes, and the writers' meeting fits the deadline only if the others' is
spread out. A writer's copies also wait one after another, each for a frame of every node that has one queued. That, and not the mean
wait, is what bulk must leave time for.

## What each step gained

| step | before | after | of |
| --- | --- | --- | --- |
| Tries from the deadline and the losses, and probes shared by the expected writers | 31 late cases | 19, but `unicast` collapsed: 48% late | 354 |
| Receipts, and a model of the own radio's queue | 19 | 14, and no collapse | 354 |
| First copies before retransmissions; debt allowed by the time since a teammate's last try | 371 late deliveries | 294 | 195,000 |
| Bulk starts slowly after a meeting | 28 late runs | 21 | 102 |
| A queue target from the tries; bulk rides only in a record's last copy | `unicast` 51.8 / 9.5 | 57.5 / 13.4 | other seeds |
| A short frame first, on unsteady links | 36 late runs | 28 | 110 |
| All links in doubt once nobody is heard | 20 late deliveries | 12 | 48 runs of seed 45 |
| 40% of the air for probes, not 50% | 12 | 1 | the same |
| The debt of an outage is forgiven when it ends | 5 late runs | 0 | 300 of the first test in `search.rs` |
| One frame of bulk at risk, and quicker receipts | `unicast-patchy`'s longest delay 387 ms | 340 | mean of 24 seeds |
| First copies and answers wait 40 ms at most for a predicted queue | 31 late runs, 203 deliveries | 23, 66 | 86 |
| The same with 60 ms, and not when a queue is seen | seed 45 late in 2 runs of 48 | 0, but 29 and 76 on the hard set | |

Two faults were not of timing. A listener that had not met a restarted origin told its frontier in the old boot's feed, which passed for
an acknowledgement if it was the higher number. And in 961a860 all idle probes ranked alike, so a team whose first node was dead never met.

## The result

Seeds 300001 to 310000 were played only once the code was done.

| | 31c06c8 | now | 0.3.0 |
| --- | --- | --- | --- |
| Late cases, of 564 | 57 | 15 | |
| Late deliveries, of about 325,000 | 797 | 186, of which one case has 117 | |
| Their mean share delivered, without settling | 64.8% | 62.6% | |
| The six timed tests of `search.rs` and `unicast.rs`, seeds 1001 to 1064 | | 0 late of 564,000 | |
| `unicast`, seeds 1 to 5 | 49.6 / 9.2 | 56.8 / 13.1 | 54.6 / 11.0 |
| `unicast-outages` | 90.1 / 94.9 | 90.4 / 95.0 | 90.1 / 94.7 |
| `unicast-patchy` | 94.4 / 98.7 | 94.7 / 98.5 | 94.8 / 98.2 |
| `kestrel-unicast` | 37.0 / 3.6, 66 late | 39.5 / 4.4, 1 late | 15.5 / 0.5, 5,033 late |
| `star-unicast`, kbit/s | 3,544 | 2,720 | 2,577 |

That is four times fewer, where the aim was ten. The cases that I worked on fell from 31 to 7, and from 40 to 9. The star pays for its
spokes' probes of each other, which are never answered, and for a shorter queue.

## What failed

- **Learning what a frame sent in vain costs** from the waits of the frames behind it: in 961a860, "Retransmit by receipts and the deadline
  without broadcast", and removed in 437ca7b. It cannot be told from other nodes' frames, and came out at 2 to 12 tries where there were 4.
  Without it 25 runs of 110 were late, and with it 28.
- **Guessing fewer tries where many frames are lost:** 31 and 23 late runs with two thresholds, against 28, and up to 4% less delivered.
- **A low price for probes whenever a neighbour is heard.** A star's spokes hear only the hub, and filled the air in the first second: 23 late
  of 3,546. The price now falls only as receipts earn it.
- **Doubting every link when two answers are overdue:** 92 late deliveries against 64. It holds back first copies too.
- **Counting a meeting's probes as half in vain:** 7 late in `kestrel-unicast` against 2.
- **Slowing bulk for each new neighbour, and pausing it for each that fell silent,** took a test with outages from 787 to 575 kbit/s. The first
  new neighbour now does not count, and a teammate must still be heard: 761.
- **Values at 30% of the air** give `kestrel-unicast` 43.2 / 6.0, and with a longer queue 44.7 / 6.8. But 14 and 36 of 158,000 were then late, against 3.
- No clear gain came from taking the queue that is heard as the least wait of each try, a pause of 300 ms, or ranking near teammates higher still.
- Wrong guess: that the greetings of *n*(*n* − 1) pairs needed a bound. Idle probes already spread them out. They only looked dense because an
  outage had left half a second of probes in the radios, and each was answered.

## Still late

- **Links that change every second or two,** or a radio of a few hundred kbps: frames sent in vain take a third to a half of the air.
- **Long bursts of loss on a radio that never retransmits,** where probes pay for four tries and take one. The air is 15 to 60% used.
- **A hidden node's bulk** with carrier sense. The writer cannot reach that node to make it pause.
- **Jitter of 50 ms or more,** which receipts take for a queue.
- **Backlogs that cannot cross.** The swarm's sum counts one copy of a backlog, and here each listener needs its own. In seed 7206 that is
  2 s × 62 records a second × 2 kB for three listeners: 540 frames of 2.3 ms, or 1.25 s.

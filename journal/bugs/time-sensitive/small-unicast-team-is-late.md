# Six writers without broadcast were late on a channel with room

**Tests:** `conflicts-30` and `conflicts-59`, which are still late, `the_writers_of_conflicts_30_are_in_time` and its twin, which are expected to fail, and `a_hub_is_used_only_where_it_saves_frames`.

Six nodes write about five values a second each, on 250 kbps. First copies take 45% of the air. Two causes took the rest:

- **Retries before an answer could have come.** On links that lose nothing, a tenth of all frames were retries, and each asked for another answer. A retry now waits for two rounds of all writers' frames, if the deadline leaves time.
- **A hub that saved nothing.** Each pair still needs beacons, so with five listeners the hub only added a second hop. There is now one only where pairs outnumber writers and listeners 3.5 times.

| late, on eight seeds | `conflicts-30` | `conflicts-59` |
| --- | --- | --- |
| before | 678 | 225 |
| the later retry alone | 335 | 204 |
| no hub alone | 465 | 187 |
| both | 181 | 149 |

A scenario that was not tuned to, the new test's, went from 843 late to 171 on four seeds. 78 drawn teams without broadcast had 13 late before and 16 after, with the same shares. Nine other scenarios, on three seeds each, had 956 and 877. One seed of `kestrel-unicast` went from 0 to 3, and one from 1 to 0.

No gain came from: no question with a first copy (3,525 late at worst), later answers, longer or shorter gaps between values, or bulk that waits for five to fifteen rounds. Bulk that stops at 20 ms of queue saved a fifth, for 1.5 points of the picture.

What is left comes in the second after a node leaves or returns. Five writers then each try it in vain, at four times the air.

An independent test by a model drew 130 teams, many of them overloaded: 430,181 late before, and 421,938 after. Sixteen were clearly better. **One was worse on eight seeds of eight:** twelve nodes with six writers at 10 Hz, on 529 kbps with bursts of loss, went from 25,518 to 38,192. That is not traced.

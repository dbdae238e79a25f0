# Feedback that has not changed costs no air

## The problem

Every frame listed a holding for every active feed, and a feed is active while one of its records lives. After ten power cuts of six rovers, two types
that live for a day made 120 feeds. Their holdings filled every frame, and went ahead of bulk: 200 kB took 43 s in place of 3. Sixty such types did the same with no fault.
A frame had to list them all, because leaving a feed out meant "I have nothing of it". That is how a sender learns of a lost first part.

## Options

| option | why not |
| --- | --- |
| A digest of the quiet holdings in each frame | Nodes go quiet and expire records at different moments, and need not share all types. So digests would often differ, and a second mechanism would have to list the feeds anyway. Not built. |
| Leaving a feed out repeats the last holding, of any form | A one-byte holding names no boot, and is now and then taken for the wrong feed. Today the next frame corrects that. Kept for good, it would lose records. Not built. |
| Count the frames, and settle after three | Poses of 1 Hz would each end with three holdings of about 9 bytes, in place of ten of one byte. Not built. |
| Send what has changed first when not all fit | Built. It changed which writes a saturated team of eight on 50 kbps accepts: 50.7% of the air in place of 49.6%, which fails `a_load_gets_half_of_the_air_at_most_however_it_is_spread`. It gains nothing beside the budget, so the old rotation stays. That test has no margin: admission overshoots there. |

## The choice

- A feed that has grown in the last 20 fast beacons (2.5 s or more) is in every frame, as before. So types that live for two seconds behave as they did.
- Then each listener is sent it three more times, exactly and with 32 bits of its boot. Only that form is remembered, and leaving the feed out repeats it.
  Sixteen bits were too few for something that is kept: two of a hundred boots would share them one time in fourteen.
- A listener is told again when it sends a part in vain, and when it first shows that it has some of the feed. The second covers its restart.
  So a lost telling errs on the safe side, and costs a duplicate.
- Many types that keep changing could still fill every frame. Repeats beyond 16 bytes and 4 for each node are paid from a tenth of the air.
  Without credit a frame has only what has changed or is asked for, and says `Withheld`.

## Measured

Bytes of feedback, summaries and greetings in ten quiet seconds, in a team of four (`calls/urgent/air/feedback.rs`). With no record at all it is about 1,080.

| | 0.5.0 | now |
| --- | --- | --- |
| 30 old boots | 12,922 | under 2,080, the test's limit |
| 60 types of each node | 69,103 | the same |
| 100 types of each node, each written every 2 s | 47% of the air | under 20%, the test's limit |

Shares (picture / delivered) on seeds 11 to 13, with no late record in either version. They were taken with the order of the last option above.

| | 0.5.0 | now |
| --- | --- | --- |
| `kestrel-short` | 77.3 / 65.8 | 77.2 / 65.4 |
| `patchy-short` | 85.5 / 76.6 | 85.5 / 76.4 |
| `tube-short` | 68.5 / 41.1 | 68.5 / 41.6 |
| `unicast` | 55.9 / 12.5 | 55.9 / 12.5 |

# Small records are accepted until they jam the channel

**Found by** the swarm.

**How it showed.** Six nodes that wrote five tiny records a second on 54 kbps had 35% late. Eight that wrote 25 small ones a second without broadcast had 93% late.

**Cause.** A small record was priced by its bytes, as if it shared a full frame. Sparse ones each open a frame, and without broadcast an answer too, so the price was a fraction of the air. No flow reached its limit, however long the queue grew.

**Fix.** While records queue for over 60 ms, a write of a stream is charged for bare frames too: one more every 200 ms, up to two. That wears off within a minute. Charging them always would refuse loads that share frames and are in time.

| three seeds | deliveries before | late | deliveries after | late |
| --- | --- | --- | --- | --- |
| Tiny records | about 20,300 | 7,358 | 6,593 | 260 |
| Without broadcast | about 15,700 | 14,628 | 5,530 | 503 |

One frame at most, reached in a second, left 10% and 58% late. Three frames refused more and gained nothing. What is accepted before the queue shows is still late, so both stay known issues.

**Cost.** Two thirds of these writes are refused. With the tiny records, about half as many deliveries are in time as before.

**Test.** `timely::small_records_are_refused_once_their_frames_jam_the_channel`, whose scenarios gave the columns "before".

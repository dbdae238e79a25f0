# Smaller time-sensitive records

0.3.0 sent time-sensitive payloads as they were. A ROS odometry message has 724 bytes, of which about 40 are new, and six rovers at
10 Hz took 39% of a 1 Mbps channel with it.

Bytes in parts for each pose, with headers and bases, from 30 s of a recorded drive replayed through two real nodes:

| message | 0.3.0 | now |
| --- | --- | --- |
| Odometry, fixed covariance | 738 | 79.5 |
| Odometry, changing covariance | 738 | 186.7 |
| 7 × f64 on flat ground | 69 | 45.5 |
| 7 × f64 on terrain | 69 | 67.5 |

## The form

A prior study of these messages gave 169 and 235 bytes for deflate alone, 189 and 245 for a bitmap of the bytes that are not zero,
and 60 to 70 and 164 to 182 for that bitmap on the XOR with an earlier pose, almost whatever its age. The bitmap takes microseconds,
so it can be made for each frame. Deflate is tried once at the write, and only when the bitmap leaves over a third and the bytes are
not noise. On 1.1 kB of JSON, level 1 gave 245 bytes and level 6 gave 239, so it is level 1. Both ran on the protocol's thread at first; see the end.

The key and version are coded with the payload, which is why even the pose on terrain gains a little. A flag in the type's byte marks
a coded part, so noise costs what it did.

## The base

| option | why not |
| --- | --- |
| The newest record that all have acknowledged | A frontier does not tell a record that arrived from one that was superseded, so every acknowledgement would grow. With 31 listeners at 10% loss, only 4% of the records reach all. |
| Use a base at once, and let listeners complain | The loss of that one frame would cost the records after it. |
| A delta as the record's one form, end to end | The origin does not know what listeners beyond its range have. Relays, replication and a node that has just woken would all need the base. |

None of those was built. The base is sent as an item of its own and confirmed once, for the listener's boot. A delta exists only
over one hop: the listener restores the record, and codes it again if it relays it.

No timer says when to send or renew a base. A node adds up the bytes that a confirmed base would have saved, and sends it when they
are twice its size. That also spaces the retries to a listener that does not answer, and means that a type which gains nothing, or is
seldom written, never has a base on the air. Renewal goes the same way, by what a delta on the record before would have saved.

Admission counts what P6 needs at a record's size alone, since a node that wakes ends the deltas for a moment. Optional versions were
at first priced so too, and six rovers' odometry at 50 Hz was thinned to 22% while it took 5% of the air. They now count as sent.

## Which thread

Median microseconds for one record, in the dev profile at a load average of 27:

| bytes | alone: noise, a seventh not zero, JSON | decoding the last two | one delta |
| --- | --- | --- | --- |
| 64 | 0.3, 0.3, 0.3 | 0.3, none | 0.3 |
| 738 | 2.8, 1.5, 14 | 2.1, 6.1 | 1.8 |
| 2,048 | 6.6, 4.0, 99 | 4.3, 9.7 | 4.9 |
| 16,384 | 48, 31, 203 | 32, 36 | 36 |
| 65,536 | 169, 114, 400 | 112, 116 | 129 |

Coding before the write, as bulk does, would add two hand-overs to each pose, and the version is coded with the payload. So a record gets
a coder when it is accepted, which runs once on whichever thread asks first. The commit thread asks after the fsync, and above 1 KiB
a second thread starts at once. The simulator asks at the end of the commit and gets the same frames. A `write` took 3.3 ms before and 3.4 ms after
for 738 bytes of JSON, and 4.9 and 4.8 ms for 60 kB (medians of 90, three alternate runs): no difference shows beside the fsync.
The replayed odometry takes 79.7 and 186.0 bytes a pose.

Two things did not move. A delta is made for the listeners of one frame, up to four times a record, so it now stops at 4 KiB. A listener needs the
key and version at once, and so decodes on receipt. Deferring that would take a plain header and a coded payload on the board, and
a read would then inflate it on the same thread anyway, as it does bulk payloads of up to 256 KiB. Waits for replication used to decode
several records for each frame, only to find their sequence, and no longer do.

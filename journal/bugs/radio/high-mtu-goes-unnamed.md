# Status sometimes never names an MTU that is too high

`an_mtu_above_what_the_radio_silently_drops_is_named` failed once, at a load of 120. For 40 s status said only that the link loses 93% of its frames.
It passed 27 times afterwards, so that run's cause was not seen. A trace of passing runs showed two ways in which the alarm can be put off for good:

- Only a segment of two thirds of a frame was watched. Retransmissions often fill a frame with two halves, such as 832 and 576 bytes, for seconds on end.
- Bytes that were sent again in a small frame, and arrived, passed for a large frame that had arrived.

The frame's size now decides, and a segment that a small frame has repeated proves nothing. No frame changes.

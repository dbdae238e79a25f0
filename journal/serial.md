# The serial transport

Many slow radios are transparent modems with no IP stack. Until now they needed SLIP or PPP, and root to set that up.

## Choices

| question | choice | why |
| --- | --- | --- |
| Framing | COBS (the `cobs` crate), with a zero before and after | It adds 3 bytes to a small frame, where SLIP's cost depends on the data. Without the first zero, one byte of noise would destroy the next frame. The frame's tag makes a checksum needless. |
| The port | `serial2`, on two threads | A driver may block as it opens, and closing waits for unsent bytes. `tokio-serial` would do both on the node's thread, and stall every other radio. This was reasoned, not tried. The reader also stamps arrivals while the node is busy. |
| The rate | The lesser of `rate_bps` and 80% of `baud` | The default of 1 Mbit/s would otherwise fill the kernel's buffer with seconds of frames. |
| Header bytes | The core still counts 28 for IP and UDP | The line takes 3 to 8. The rest stands for the modem's own header, which the node cannot see. On a plain cable it leaves about 10% of a 250-byte packet unused. |
| Noise | Named after eight bad frames in a row | UDP's rule of three rejections would always fire on a modem that passes damaged frames on. |

It has run only over pseudo-terminals, which have no baud and no turnaround time. It has met no real modem.

## Measured

Two real nodes ran over pseudo-terminals, with a relay that passed 5,760 bytes a second for both together, as at 57,600 baud. It was one run of 30 s, in the dev profile, at a load of 109 on 32 cores.
A backlog of 3,000-byte records crossed at 28.5 of the line's 46.1 kbit/s. Beside it, 30 warnings took 47 ms at the median and 77 ms at most. The idle pair sent 84 bytes a second.

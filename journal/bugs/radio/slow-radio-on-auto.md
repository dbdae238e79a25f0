# A slow radio on "auto" makes warnings late

**Found by** a model tester.

**How it showed.** Six nodes on 64 kbps had 0.8% of their warnings late, and 16% with an MTU of 1,500.

**Cause.** Frames, slots, beacons and admission went by the nominal 1 Mbps. A frame of bulk took 187 ms.

**Fix.** The node measures the time of a byte, and then works all its intervals out anew, as for a declared rate.

| six nodes with a backlog, four seeds of 2 minutes | late before | after | declared |
| --- | --- | --- | --- |
| 64 kbps, MTU 300, of 4,955 | 121 | 3 | 0 |
| 250 kbps with poses, of 40,810 | 334 | 0 | 0 |
| 128 kbps, four nodes without broadcast, of 9,372 | 42 | 3 | 0 |
| 128 kbps with 30 ms of jitter | 6.8% | 0.6% | 0.3% |

What failed on the way:

- Waits against the sender's quickest frame gave slopes of zero while that one was still improving. Raw lags do not.
- Samples that shared a frame agreed by chance, and a jittery 128 kbps passed for 1 Mbps.
- The measure for declared rates, as a second source, took 2 Mbps for 240 kbps: it is relative to the gauge, which runs high. It now counts only once the rate is fixed.
- The gauge at twice the finding, as the sign of a fast unicast link, undid each finding within seconds.
- The least lags were kept when the rate rose. They were net of the old airtime, so a queue of 25 ms seemed to stand for half a minute.
- Starting every radio as the slowest was not built. It would refuse poses on fast radios at each boot. Only bulk and greetings start slowly.

What is left: a record that is written in the first 0.2 s of a whole team's start, and the seconds after a sudden fall of the rate. A channel that falls sixteenfold takes in 1.6 s of queue in the 100 ms before any listener can tell.

**Cost.** The rate is rounded down and frames keep their long header, so bulk is about a tenth below that of a declared rate, and above what it was. On 20 Mbps with 30 ms of jitter, the slow start takes 1.0 point off the 59% that 40 s delivered.

**Test.** Three tests in `sim/timely.rs` play the first three rows, and a fourth a flood and a rise of the rate. Their scenarios were seen to break those limits with the program from before.

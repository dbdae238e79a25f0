# A time-sensitive write is refused with air to spare (open)

**Found by** the swarm, in seed 7710450.

**How it shows.** Small writes get `OverRate` 2.4 s after a flood has ended. Case 910295 has one such refusal too.

**The first cause is fixed.** A flood of higher priority left a flow an allowance of 0, so its 0.1% of the air counted as a flood too. A flood is held to
the share of the teammates that are present, which the reports of those that had left used up. A flow within an eighth of an equal share is now never a flood.
`regressions/everything-7710450.toml` has that case.

**Three more are fixed.** Each case was an expected failure, and is now in `regressions`.

| cause | fix | case |
| --- | --- | --- |
| Records were priced with 800 µs for each frame, on radios that take under 100. | The measured overhead counts: by the latency, or behind a long delay by the spacing of frames. | `full-107000024` |
| A flow of 0.1% of the air was refused beside its node's debt on a slow radio. | Such trickles are never refused. | `radios-96001006` |
| A teammate that had gone lingered as a neighbour on a slow further radio, so streams were priced by that one. | It counts only if it has spoken there since it fell silent on the others. | `radios-96001355` |

**Open.** `late/refused-with-air-to-spare.toml` has 7 refusals where it had 61. `refused-after-flood` passed once with the rule for trickles and was taken for fixed, but other frames showed it again. Its flow is just above a trickle, beside what absent flooders had last reported. The known issues name the other cases.

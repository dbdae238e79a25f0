# A demoted node hands over no confirmed time-sensitive records

**Found by** a model tester.

**How it showed.** The holder of 20 confirmed alerts became an observer and was switched off. Their writer lost its disk while the other voter restarted. Neither had any.

**Cause.** A handover counts only bulk runs, and a copy is logged only when a wait asks for it.

**Fix.** [Every voter and member logs every lasting record](../../durable-records.md), and the handover waits for their word.

**New on the wire.** The item `Handover`. A feed's acknowledgements mean memory and reach only neighbours, and a probe names one record of the asker's own.

**Cost.** About 6 bytes every 2 s for each open handover, and one commit on each voter and member.

**Tests.** `urgent/air/handovers.rs`, and the script of this name.

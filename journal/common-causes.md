# The commonest causes of bugs

A model read the first lines of the stated cause in every third file of `bugs/`, 290 of 868, and gave each one label. **The counts are model-labelled,** by one reading.
Many bugs have two causes, so counts that differ by a few say nothing of their order. A cause that an earlier fix brought in is mostly counted under its kind, so that row is too low.

| cause | of 290 | the rule that prevents it | examples |
| --- | --- | --- | --- |
| Missing or weak evidence was taken for an answer: an absent note, a failed read, a silent teammate, an equal digest. | 27 | Keep three states. "Unknown" waits, refuses or says so. | [read-errors-at-start-lose-log](bugs/log/read-errors-at-start-lose-log.md), [upgrade-forgets-skipped-records](bugs/upgrades/upgrade-forgets-skipped-records.md), [unseen-hardware-passes-for-same-machine](bugs/claims/unseen-hardware-passes-for-same-machine.md), [retire-guard-blind-after-start](bugs/teams/retire-guard-blind-after-start.md) |
| A version or a clock was taken for the order of events, across a restart or a lost disk. | 26 | Order by what a record names as its predecessor. Where nothing proves an order, mark the record, or report a conflict. | [export-orders-disks-by-versions](bugs/export/export-orders-disks-by-versions.md), [lagging-image-hides-late-mark](bugs/subscriptions/lagging-image-hides-late-mark.md), [burst-of-poses-beats-later-write](bugs/time-sensitive/burst-of-poses-beats-later-write.md) |
| A fact lived only in memory, and a restart forgot it. | 25 | For each field, say what a power cut does to it. Save it before anything that rests on it is answered, or start from the safe end. | [retire-guard-forgets-missing-records](bugs/claims/retire-guard-forgets-missing-records.md), [crash-forgets-new-cursor](bugs/subscriptions/crash-forgets-new-cursor.md), [bridge-stop-loses-waiting-messages](bugs/bridge/bridge-stop-loses-waiting-messages.md), [stop-forgets-acknowledgements](bugs/waits/stop-forgets-acknowledgements.md) |
| A rule was written for voters on a sound disk, and met a relay, an observer, a newcomer or a retired node. | 23 | Give each rule a line for each role, and for a change of role. Ask the roster in one place. | [file-on-relay-is-given-up](bugs/files/file-on-relay-is-given-up.md), [relay-accepts-file-and-never-sends-it](bugs/files/relay-accepts-file-and-never-sends-it.md), [demoted-node-counts-as-second-disk](bugs/teams/demoted-node-counts-as-second-disk.md), [retired-node-in-waits-and-level](bugs/teams/retired-node-in-waits-and-level.md) |
| A library or the kernel did not do what its name suggests. | 21 | Write the assumption down in [assumptions](assumptions.md), and test it on the real thing. | [python-hangs-at-exit](bugs/clients/python-hangs-at-exit.md), [serial-port-keeps-old-modes](bugs/radio/serial-port-keeps-old-modes.md), [bridge-publisher-exit-loses-waiting](bugs/bridge/bridge-publisher-exit-loses-waiting.md), [python-cannot-reach-node-with-comma](bugs/clients/python-cannot-reach-node-with-comma.md) |
| An answer counted for another question than its own: an earlier boot's, sending's or call's. | 18 | An answer names what it answers, with the boot. A name is never used twice. | [resent-file-never-comes-to-its-taker](bugs/files/resent-file-never-comes-to-its-taker.md), [python-workers-both-run-each-command](bugs/commands/python-workers-both-run-each-command.md), [level-answer-for-last-boot](bugs/values/level-answer-for-last-boot.md), [carried-no-is-dropped](bugs/waits/carried-no-is-dropped.md) |
| Work waited without bound: behind better work, or because each node left it to another. | 17 | Whatever is due gets a turn within a bounded time. Whoever defers to another has a limit for that. | [busy-relay-never-relays](bugs/radio/busy-relay-never-relays.md), [relay-defers-to-deaf-relays](bugs/radio/relay-defers-to-deaf-relays.md), [open-waits-starve-later-ones](bugs/time-sensitive/open-waits-starve-later-ones.md) |
| Making room took room, or the reserve went to another use. | 16 | Every way out of a full disk has a reserve of its own, and a test that demands progress. | [full-origin-cannot-replace-dropped-base](bugs/room/full-origin-cannot-replace-dropped-base.md), [node-full-of-values-takes-no-records](bugs/room/node-full-of-values-takes-no-records.md), [tasks-on-full-nodes-jam-retire](bugs/teams/tasks-on-full-nodes-jam-retire.md), [root-fills-disk-reserve-is-useless](bugs/room/root-fills-disk-reserve-is-useless.md) |
| A fix covered the case that was seen, and not its kind, or broke another case. | 14 | Look for every other caller, role, client and transport with the same shape. Put the rule where they all pass. | [send-file-says-node-down-but-sends](bugs/clients/send-file-says-node-down-but-sends.md), [repeated-change-is-refused-though-made](bugs/claims/repeated-change-is-refused-though-made.md), [far-one-way-link-hangs-wait](bugs/waits/far-one-way-link-hangs-wait.md), [bridge-revives-deleted-latch](bugs/bridge/bridge-revives-deleted-latch.md) |
| Something was dropped for its successor, and the successor never came. | 13 | Drop only on what is durable and stays so. A skip is not a receipt. Compare what is held, and not what was sent. | [busy-value-never-arrives](bugs/values/busy-value-never-arrives.md), [skipped-gap-spreads-past-holder](bugs/subscriptions/skipped-gap-spreads-past-holder.md), [received-though-copy-was-void](bugs/waits/received-though-copy-was-void.md), [second-deletion-keeps-value](bugs/values/second-deletion-keeps-value.md) |

Those ten have 200. These came next:

| cause | of 290 | the rule that prevents it | examples |
| --- | --- | --- | --- |
| A timer stood in for evidence, ran from the wrong moment, or was renewed without end. | 11 | A timer may start a retry, and never ends a doubt. Count time only while the awaited thing could happen. | [newcomer-skips-as-origin-returns](bugs/teams/newcomer-skips-as-origin-returns.md), [retire-guard-counts-wait-as-listening](bugs/teams/retire-guard-counts-wait-as-listening.md), [sleeps-keep-expired-keys-for-ever](bugs/room/sleeps-keep-expired-keys-for-ever.md), [pauses-add-up](bugs/teams/pauses-add-up.md) |
| A sign of a restore had a harmless twin, or a restore left no sign. | 10 | Add no further guess. Make a false alarm cheap, and let the operator say so. | [known-20-chown-beats-later-write](bugs/restores/known-20-chown-beats-later-write.md), [container-chown-passes-for-restore](bugs/restores/container-chown-passes-for-restore.md), [linked-log-moved-back-passes-for-harmless](bugs/restores/linked-log-moved-back-passes-for-harmless.md), [chown-drops-saved-alerts](bugs/restores/chown-drops-saved-alerts.md) |
| A measurement from a pause, an outage or a fade was then believed. | 10 | An estimate says what it was measured on, and ages out. | [pause-makes-team-refuse-poses](bugs/time-sensitive/pause-makes-team-refuse-poses.md), [outages-priced-as-loss](bugs/time-sensitive/outages-priced-as-loss.md), [ended-fade-still-refuses-poses](bugs/radio/ended-fade-still-refuses-poses.md) |

Another 43 fit no label, and 16 gave no cause in their first lines, mostly because they point to another file.
An earlier reading of every fourth file, without counts, had missed the rows on versions and on waits.

# Relays and backlogs leave the air idle

Three faults of the parts that P6 does not cover. The figures are from real processes on a busy host.

## A relay drops two thirds of a stream

One of eight nodes wrote 10 kB/s, 8% of the channel. A node two hops away got a third of the records. A relay could use 30% of the air divided by the team's size, even if nobody else relayed.

Dividing by the relays that were lately heard would fail on lossy links, where every node helps now and then. One bucket for all that a node sends and hears would starve a node that hears a
relay which does not hear it. So there are two buckets, and either allows a part: the equal part as before, and the common one. Beyond its equal part a relay leaves a quarter of each frame to its bulk.
Without broadcast nobody is overheard, so there only the pacer limits relays together.

The far node now gets 600 of 600 records, at a median age of 0.24 s. A relayed stream can still take no more than 30% of the air, all hops within hearing together.

## After a listener's restart a new warning waits 37 s

The listener's board was empty, and a stream was posted only in order. The 600 living warnings also got only a seventh of their half of the air, since six other nodes wrote poses.

The board now takes a record that is ahead of its feed, and a subscription takes that if it follows its mark. A sender treats what it had when it met a boot as it treats survivors: new records
get their tries, and the backlog goes newest stretch first. With broadcast, late parts have the two buckets too. The warning now takes 0.07 s.

## A relay stalls on many living keys

Each look for something to send walked and sorted all that the listener lacked. It now takes the oldest 512. With 60,000 keys on 10 Mbps and the far node restarting, the relay took 62% of a core, and its own
warnings up to 0.78 s. Now it is 7% and 0.06 s. Beyond 512 busy keys, their turns are no longer strictly by their waits.

A window of 48 small parts fitted one frame, so nothing asked for the next, and 2,000 keys took over 10 s on idle air. It is now 96.

## Elsewhere

On seeds 11 to 13 no share of `kestrel-short`, `patchy-short`, `tube-short` or `unicast` moves by more than 0.3. Seeds 11 to 25 of `patchy-short` have 4 late records of 543,323, with 2 before
this change and 1 with 0.5.0. That is too few to tell apart, and their causes were not traced.

**Tests.** `calls/urgent/air/relays.rs`, and `a_new_record_that_is_lost_waits_for_none_that_a_restarted_listeners_token_has_passed`. None checks the relay's processor time.

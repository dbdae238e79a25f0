# A former relay's open subscription missed a stream's last record

**Found by** the swarm, in `guests` 185, on the core of 685c452a. It stayed among the known issues, since nobody had traced it.

**Cause.** A relay shows nothing of what it carries. What it holds at its promotion becomes readable without any run growing, and only growth woke a subscription. So nothing came until the stream's next record.
3911725e, which that core lacked, has a change of role wake every subscription. With that line taken out, today's core shows just what was reported. The case itself could not be made to fail again, on three rebuilt commits, so the link to it is inferred.

**Not built.** To end open subscriptions at a change of role helps only where a new one from the token gives more than the open one. That never happened in 600 random histories of roles, cuts, restarts and pruning.

**Test.** `an_open_subscription_is_told_of_a_streams_last_records_that_came_while_its_node_was_a_relay`, which fails without that line.

# Status gave a time to drain for bytes that could not flow

**Found by** a model tester, with a relay whose team file lacked a type.

**Cause.** The estimate knew one obstacle: no chain of radios for the type. Any other standstill got a hundredth of the nominal rate, or all of it before the first acknowledgement.

**Fix.** Each owed type is checked for an obstacle first: no radio, no way, a next hop that lacks the type, a full recipient, or no acknowledgement for longer than the way explains.
The last stands for every cause that lies beyond the neighbours, so it shows only after 10 s and two summaries for each hop. A type that waits behind another's backlog has not stalled.

**Not taken.** Counting progress at any hop. A type that is written without pause always moves to the first hop, and would hide its obstacle.

**Cost.** One more pass over the owed runs every 2 s. No wire item, timer or sync.

**Tests.** `a_type_that_a_relay_lacks_has_no_time_to_drain_while_the_others_flow` and the two after it.

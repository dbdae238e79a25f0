# Six faults in the confirmation of time-sensitive records

**Found by** model testers, and the last by a model reviewer of the manual.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A confirmed copy was pruned while it lived. | Its holder had restarted, and took all that earlier boots had stored for expired. | `urgent/confirm/copies` saves their ends in the running time. | `pruning_spares_a_confirmed_copy_across_restarts_until_it_has_expired` |
| A retired node's copy counted as replicated. | The role was checked, and not the retirement. | Both are. | `retired-node-confirms-alerts.py` |
| A wait for a retired node lasted until the record expired. | Only bulk waits were ended. | It ends as unknown. | `alert-wait-hangs-for-retired-node.py` |
| One wait put 8 MB into a budget of 4 MiB, and claims stopped. | Room was checked once, for a whole backlog. | The backlog is measured first. | `one-wait-overruns-teammates-budget.py` |
| A small teammate refused its own poses for an hour. | Copies took all room but that of claims. | Lasting ones leave as much as key records do. | `waits-for-alerts-fill-small-teammate.py` |
| A wait that named a far node always ended as unknown. | Only unnamed waits sent probes. | Named ones do too. | `a_wait_for_a_far_node_ends_once_that_has_saved_the_record` |

**Cost.** A node that is full of key records confirms no record that lives over 10 s. Copies stay until their holder has run for their lifetime, however long it was off.

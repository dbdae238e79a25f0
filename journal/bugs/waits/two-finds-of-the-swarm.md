# A wait that never ends, and nodes that stay out of step (open)

**Found by** the swarm, in 936 new seeds on 171d7aa2. Neither is traced.

| case | what shows | on earlier commits |
| --- | --- | --- |
| `everything-9930105` | A writer with a clock of 1970 never ends three waits for values. | From e2c592a8 on, and not on 16cb99f1 or 0.8.0. Five other seeds of that file show it on none. The wider rescue of slow clocks' writes and the new verdicts of waits lie between. |
| `revisions-9930001` | Two nodes stay out of step in a long-lived time-sensitive type. | On 16cb99f1 too, and not on 0.8.0. |

In the first, a proxy run of the writer's stream stays entered up to byte 864 of 1,626, so `is_rescuing` keeps the waits open. No barrier is closed, no sweep runs, there is no hold, and the disk has room.
That run has come from a teammate, and its reader waits at that byte for good, probably within a record whose rest never comes. `is_rescuing` may need to count only this node's own proxy runs.

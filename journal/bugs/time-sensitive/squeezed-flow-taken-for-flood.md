# Two needless refusals after a jam

**Found by** saved cases of the swarm, once other changes had shifted their frames.

| case | cause | fix |
| --- | --- | --- |
| `everything-7710450` | While a higher priority took all the air, each refusal marked a small flow as a flood. It then had a flood's lower limit for a second more. | A refusal marks only a flow that has used half of an equal share. |
| `disks` 101 | After a jam, a stream's write is charged whole frames. On 67 kbps without broadcast one stray record so used up the allowance. | One write is charged a quarter of the air at most. Sparing a quiet flow's first writes failed `small_records_are_refused_once_…`, since tiny records always look quiet. |

**Cost.** Not measured beyond the tests of overload. **Tests.** Those two cases.

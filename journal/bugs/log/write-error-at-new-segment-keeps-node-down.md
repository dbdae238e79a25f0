# A passing write error at a new segment keeps the node down (open)

**Found by** a model's record check, on seed 430028, in which three of five nodes stayed down so. 0.8.0 has it too.

**How it showed.** ext4 lies on a thin volume whose pool is empty for a moment. A commit fails, and the pool gets room again. The node then says "cannot read …log: Input/output error" for as long as it was watched (200 s in the seed).
Each time the file is the newest segment, and has just its header of 16 bytes. `cat` fails on it too. Once the file system is mounted again, the node starts. `export` calls the log damaged, and the error advises `ddrescue`.

| build | script | runs that ended down |
| --- | --- | --- |
| 062e52dd or later | this one, either block size | 2 of 3, after 11 faults |
| 062e52dd | an earlier form | 2 of 2 |
| 338cd33d, 0.8.0 | an earlier form | 1 of 1 each |

`--control` holds. The script needs luck, so it suits `heavy`.

**Promise.** After a failed commit the node reopens its log until that works. No data was lost.

**Cause, in part by reading.** The segment's first commit fails, and `Writer::commit` cuts the file back to its header. The kernel then cannot read that page. Opening refuses the file, although its length shows that it has no commit.
A failed first commit could remove the file, as a failed `Step::CreateTail` does. Or opening could take an unreadable last segment of that length for one whose creation was cut short.

**Test.** `tests/bugs/heavy/write-error-at-new-segment-keeps-node-down.py`.

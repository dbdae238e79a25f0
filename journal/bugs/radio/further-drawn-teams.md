# Further teams that a model tester drew

Each is a scenario for `rille sim`, played on seeds from 301. Shares are in percent.

| scenario | 0.8.0 | 16cb99f1 | worst build | state |
| --- | --- | --- | --- | --- |
| `rise-stops-pipes` | 98 | 98 | 76 in 86e62e83 | Cured in 171d7aa2 |
| `rise-stops-pipes-eight` | 85 | 81 | 47 in 86e62e83 | As 16cb99f1 in 171d7aa2 |
| `jitter-halves-hidden-pipes` | 14 | 13 | 7 in 86e62e83 | Cured in 171d7aa2 |
| `jittery-mesh-is-not-found`, late a run | 5,980 | 1,190 | 5,970 in 86e62e83 | Listed |
| `jitter-still-halves-bulk` | 34 | 4 | 24 in 86e62e83 | Listed |
| `line-misses-its-fast-links` | 24 | 55 | 24 in 86e62e83 | Listed |
| `send-jitter-halves-bulk`, with a declared rate | 83 | 34 | 47 in 86e62e83 | Open, and not traced |

On 8d0ba90b, `routed-mesh` delivers 55.8 over ten seeds, where 16cb99f1 has 56.2 and 0.8.0 61.1: seven runs stay near 53. `quarry` has 63.7 over four, against 70.1 and 66.4. Neither is traced.

# Where pipes lose

An independent test of an early build of pipes, by a model. Each cell has the build with trains, then that with pipes, as means of seeds 143002 to 143004.

| scenario | picture, % | goodput, Mbit/s | late records | what else |
| --- | --- | --- | --- | --- |
| `moving-links` | 56.0, 50.3 | 6.3, 5.2 | 0, **11** | Late on all four seeds that were played |
| `long-latency` | 58.0, 55.4 | 1.9, **1.0** | 0, 0 | |
| `star-of-14` | 50.3, **43.9** | 1.6, 4.1 | 0, 0 | The `latest` type of higher priority: 89% delivered, 76% |
| `one-fast-pair` | 56.2, 55.0 | 5.3, 5.6 | 0, 0 | The worst node's share: 2.2%, **0.8%** |

On one seed each, pipes raised the picture on a line with collisions, with 30% loss, on 150 kbps and with outages.
Of `networks` seeds 142001 to 142100, ten were late and 142025 stalled, as it does with trains. The run with trains was not finished. `docks` and real processes were not tried.

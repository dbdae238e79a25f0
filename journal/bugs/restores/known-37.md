# A crawl after a restore

Not seen again. That does not prove that its cause is gone.

## Who found it
The [audit](../../audit.md), once, in seed 4 on `cea4eaa`: the last 1,574 bytes took 83 s. They did arrive, and no promise bounds that time.

## What was done
`6d4b096` fixed the cause that fits the records, and has a test. The swarm's contact cases now look for crawls: neighbours must agree after
two quiet minutes. They found one other cause, [a bid for a teammate that had left](../radio/stale-bid-starves-neighbours.md), which is fixed.

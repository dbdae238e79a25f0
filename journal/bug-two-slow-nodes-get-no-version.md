# Two slow neighbours get no further version of a large, busy key

Open. A fix was designed, and there was no time to measure it.

## Who found it
A model tester who tried to break [the sparing of large values](bug-busy-value-never-arrives.md). 0.4.0 has it too, with one slow node.

## How it shows
A map of 100 kB is rewritten every 1.5 s. Two nodes that lose half of all frames, and hear each other, get its first version and then
none while the rewriting goes on. They get the last one once it stops.

## Cause
Inferred: each has skipped a version that the holders spare for the other, and tells the other to skip it too.

## What a fix needs
A node could refuse a relay's void in the middle of a large record while the origin is in range. But a summary does not say whether its
sender holds a range or has voided it, so the origin would go on leaving those stripes to the relay. Every ordinary void that falls to a relay
would wait for the origin's patience too. Summaries would have to tell the two apart.

## Test
`tests/bugs/open/two-slow-nodes-get-no-version.py` is expected to fail.

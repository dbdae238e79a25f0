# Damage to the only copy of a record also lost the deltas on it

## Who found it
The design of [deltas](../../deltas.md) named it. It is known 6.

## How it showed
A flipped bit in a record that no teammate had yet cost up to 7 or 15 later versions of its key. They were a gap, and their waits
ended `expired`. A `latest` key went back to the value before.

## Cause
A delta built on any saved `all` record, and on any `latest` version that had been sent.

## Fix
It builds only on a record that a teammate has acknowledged, from which a damaged base is fetched again. The damaged record itself cannot be kept.

## Cost
It is high, and at first the fix was not taken for that. A rover that is out of range has no deltas for new keys just when its backlog grows, and fills its budget sooner. These are the
first 40 minutes of each scenario, seed 1, once each, before and after:

| | `map.fine` as sent, MB | air busy, % | picture share | delivered share |
| --- | --- | --- | --- | --- |
| `survey` | 10.0, 19.3 | 40.5, 53.6 | 0.841, 0.839 | 0.890, 0.887 |
| `survey-tube` | 10.0, 20.2 | 59.3, 78.5 | 0.827, 0.817 | 0.879, 0.817 |

Whole shifts were not measured. A second local copy of each unreplicated base would keep the deltas and spare the air. It needs room, pruning and repair of its own, and was not built.

## Test
`damage_to_a_record_that_no_teammate_has_costs_no_later_version` in `crates/core/tests/calls/deltas.rs`, and `tests/bugs/fixed/known-6-deltas-lost-with-base.py`.

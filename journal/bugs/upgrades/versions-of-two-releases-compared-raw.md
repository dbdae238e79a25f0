# Versions of two releases were compared as numbers

**Found by** a model tester of the operator's tools.

**How it showed.** In a rolling upgrade from 0.5.0, an upgraded robot wrote or deleted a key, and one on 0.5.0 wrote it later.

- That write was called replicated while no teammate had it, and went with one disk.
- A node that had fetched it went back to the earlier value.
- A client's floor from it admitted the earlier value, and `fetch(newer_than=)` ended at that.

**Cause.** The numbers of 0.5.0 are below all of today's. Each comparison had to remember to convert them, and probes, floors, wants
and the walks of trees did not. The copy that lifts such a value was made only for the table, and not for early values.

**Fix.** `Version` is a type whose only order is by epoch and time, and which compares with no number. The table, the trees, probes and
floors have that type. Early values get their copy too. An old value is now entered only with its copy, so readers see one order, by time and by number.

Converting every version as it is read would have needed no type and no copies. But every stored value would then change its version at the upgrade.

**Cost.** Such an old value is shown one commit later. The Rust client depends on `rille-types`.

**Tests.** `a_floor_of_the_old_release_admits_no_earlier_value` and `a_wanted_value_of_the_old_release_stays_when_an_earlier_write_comes` in
`crates/core/tests/calls/coarse_versions.rs`; `replicated-write-lost-after-upgrade.py`, `fetch-ends-at-value-before-old-version.py` and `wanted-value-goes-back-after-upgrade.py` in `tests/bugs/fixed`.

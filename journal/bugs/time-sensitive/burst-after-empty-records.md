# After a few empty records, a burst of any size was accepted

**Found by** a model tester of time-sensitive records.

**How it showed.** Eight warnings of zeros, and then a batch of 100 of 2,000 random bytes, which is 1.7 s of air. It was accepted, and
four fifths of it came late or never.

**Cause.** A write was priced by how well the type's earlier records had compressed.

**Fix.** A write is charged its own size: each payload is coded once to be measured. A compressible burst is therefore no longer refused
because earlier records were not. Charging the plain size and refunding the rest later was considered. It was not built, since a version can
take an earlier one's place, and its payment, before that refund comes.

**Cost.** The node's thread codes each payload once more, up to 256 KiB of a batch. That time was not measured.
It was measured with the other changes of admission and relaying: `rille sim`, seeds 1 to 5, as `picture_share` / `delivered_share`.
`kestrel-short` stayed at 82.4 / 76.1, `patchy-short` went from 86.2 / 78.4 to 86.5 / 78.5, and `tube-short` from 71.9 / 47.8 to 72.0 / 47.8. None was late.

**Tests.** `crates/core/tests/calls/urgent/air/charges.rs`.

# An export failed on the intact directory of a carrier from 0.4.0

**Found by** a model tester of the operator's tools.

**How it showed.** `rille export` exited with 1 and gave nothing, until the upgraded node had heard from the type's recipients.

**Cause.** Opening counts what the recipients are presumed to have as done, with neither bytes nor a void. The archive voids only what is not done, and took the rest for a failed read.

**Fix.** The archive counts those bytes as missing first, so they are a gap, as on any carrier. **Cost.** None.

**Test.** `an_upgraded_carrier_exports_what_it_has_delivered_as_a_gap` in `crates/core/tests/calls/recipients.rs`.

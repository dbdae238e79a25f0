# `keep = "0"` pruned at once

**Found by** a model tester.

**How it showed.** It was accepted without a unit. Other stores read it as no limit.

**Cause.** The parser of durations allows a bare zero.

**Fix.** It is refused, and the error offers `"0s"` and `"always"`.

**Cost.** A team file with that value must be edited.

**Test.** A row of the refusals in `crates/types/tests/retention.rs`.

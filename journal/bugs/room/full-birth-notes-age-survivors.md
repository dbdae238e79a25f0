# With 256 notes of births, a restart expired records that had most of their life left

## Who found it
A model that read the code.

## How it showed
Writes that had waited for a second took turns with fresh ones. A warning that was written 15 s later, with 20 s to live, was gone after a restart 8 s after that.

## Cause
Each turn began a note. From the 256th on, the last note covered every later record until it expired, and gave them all its own birth.

## Fix
That note covers only what is written within 1/64 of the expiry, or 250 ms. So a type has at most about 64 notes more.

## Cost
A record beside one that had waited still expires early by that wait, after a restart. The manual says so.

## Test
`writes_of_different_ages_that_take_turns_do_not_age_later_survivors` in `crates/core/tests/calls/urgent.rs`.

# An acknowledgement moved nothing in a start whose team file lacked the type

**Found by** a model tester of histories. Version 0.4.0 has it too.

**How it showed.** An `acknowledge` that was in flight at such a restart succeeded. With the type back, the cursor gave all 20 records again.

**Cause.** The API dropped the marks of unknown types. [That had been mended](../subscriptions/token-forgets-left-out-type.md) only for subscriptions.

**Fix.** The cursor keeps those marks, and the first start with the type applies them like any acknowledgement. They cannot be merged sooner, since only the type's runs show which place is ahead.
Refusing the call would break a stored token with the marks of a type that has left for good.

**Cost.** A cursor's entry has one more field while it has such marks. It keeps the last 16 different acknowledgements of each type.

**Test.** `an_acknowledgement_counts_for_types_that_its_start_lacks` in `tests/client/endings.rs`.

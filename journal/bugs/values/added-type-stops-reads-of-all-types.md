# A type that teammates lacked kept a new disk behind in all types

**Found by** a model tester of the store.

**How it showed.** A robot with a new disk had one more `latest` type than its teammates. At each lone wake it refused reads of the types that it had long regained, and no teammate got in step beside it.

**Cause.** Being behind was one flag, which fell only once every type was level.

**Fix.** The disk lists the types that it has regained, and answers say of each type whether their sender is behind in it. A further fault reopens all types, even while such a one is still behind.

**Cost.** None measured.

**Tests.** `a_type_that_only_an_emptied_node_has_stops_no_other_and_hides_no_later_fault`, and `tests/bugs/fixed/added-type-stops-reads-of-all-types.py`.

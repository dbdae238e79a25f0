# A value that a floor refused read as "no value, in step"

**Found by** a model tester of fixes.

**How it showed.** A node wrote "go", then "stop" out of range, and lost power. Its teammate went on reading "go". The node gave no value, and said that it was in step.

**Cause.** The board dropped a value below an earlier boot's floor after it had been acknowledged, and no read knew of that.

**Fix.** The floor notes until when a refused value lives. A read that lacks that key is not in step until then, or until a better value comes. Other keys are not affected.

**Cost.** A read of a time-sensitive type goes over its page's keys once more.

**Test.** `a_read_whose_floor_refuses_a_living_value_is_not_in_step` in `crates/core/tests/calls/urgent/air/own_values.rs`.

# An observer waited for a dead rover, for records past their age

**Found by** a model tester of the fix for skipping observers.

**How it showed.** With a duration as the `keep`, an observer in `to` got no new records while one recipient was off. 0.8.0 did not do that.

**Cause.** It now awaited every recipient before a gap.

**Fix.** A node on which the records have reached that age signs for the absent ones with no longer a `keep`.

**Cost.** None.

**Test.** The script of this name.

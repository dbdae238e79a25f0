# `chown -R` after a crash dropped saved time-sensitive records

**Found by** a model tester of the operator's tools.

**How it showed.** After a kill and `chown -R`, or a move of the directory, none of six living records was delivered.

**Cause.** A disk that might be a backup dropped all birth notes, since it might lack newer records. But a backup's notes are as true as they were.

**Fix.** Only damage drops them, since a note would then cover the records of a lost one.

- A stream's survivors come first, and then the gap for what a real restore would have taken.
- Lasting values are published once a teammate has given back what it has. Floors keep them from nodes that have shown a newer one.

**What is left.** Values that live for 10 s or less are still dropped. No teammate gives those back, and one that has crashed takes their origin's word that they are the newest.

**Cost.** After a false alarm there is a gap for nothing, as before, and a lone node does not read its own earlier values.

**Tests.** The last two of `urgent/air/boots.rs`, and `chown-drops-saved-alerts.py`. `a_token_without_marks_is_told_of_the_records_that_a_fault_has_taken` relied on this loss, and now puts a real backup back.

**What a model tester then found.** Values written after the suspicion were lost at a second restart, which this fix had caused (`restart-after-chown-loses-new-values.py`; [its fix](../values/repeated-chown-loses-held-value.md)).
And a passing read error during the late revival dropped them all. A revival of any type now waits until the read works or has become damage (`read-error-at-meeting-loses-living-values.py`).

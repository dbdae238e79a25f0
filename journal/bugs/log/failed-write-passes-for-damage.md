# A second of write errors made an intact log look damaged

**Found by** a model tester of the store.

**How it showed.** The disk refused writes for a second. The node then dropped 20 saved warnings, refused reads while it was
alone, and began an epoch.

**Cause.** The proof's file says how far the tail has filler, and a shorter tail counts as damage. When the proof could not be
rewritten, the clean-up overwrote the tail to keep its length. When that failed too, it fell back to cutting the file.

**Fix.** Cutting and overwriting are two functions, and the tail is cut only once the proof claims nothing. Otherwise opening
fails, and is tried again. Going through every call of a start and a commit showed two more of the kind, which passed for a
restore: a failed `stat` of the witness, and a half-made stamp that could not be removed. Both are errors now.

**Cost.** A log whose proof and tail can both not be overwritten does not open until one can.

**Tests.** `crates/log/tests/log/outages.rs`, and `tests/bugs/fixed/brief-write-error-loses-saved-warnings.py`.

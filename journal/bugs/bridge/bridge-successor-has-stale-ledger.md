# A bridge that waited for a spool had a stale ledger

**Found by** a model tester of the bridge's fixes.

**How it showed.** A bridge started before its predecessor had ended. It saved a history twice, or spooled 20 notes that the next start deleted unsaved.

**Cause.** It read the ledger before it had the spool's lock, so its turns began below those already saved.

**Fix.** It takes all locks first, in the order of the topics, and then reads the state.

**Cost.** None.

**Test.** `tests/bugs/fixed/bridge-successor-has-stale-ledger.py`.

# A Python scan ended silently after an error

**Found by** a model tester of clients.

**How it showed.** After `NodeDown` or a cancelled wait, the iterator ended normally with 1,000 of 5,000 keys.

**Cause.** Its pages came from a generator, which any exception finishes.

**Fix.** The scan keeps the start of its next page itself, and moves it only once a page has come, as the Rust client does.

**Cost.** None.

**Tests.** `test_a_scan_goes_on_after_an_error` and `test_a_scan_goes_on_after_a_cancelled_wait` in `python/tests/test_endings.py`.

# The example rover counted a finding twice

**Found by** a model tester of clients.

**How it showed.** `examples/rover.py` was killed between saving a finding and completing its site. It then counted 5 findings for 4 sites.

**Cause.** It was granted the site again, and wrote the finding again. The Rust example did the same.

**Fix.** After a grant, both look for their own finding of the site in a replay before they write it, as the manual advises.

**Cost.** One replay for each site.

**Tests.** `test_a_rover_that_was_killed_after_saving_a_finding_counts_it_once` in `python/tests/test_examples.py`.

# A witness that has lost its disk dates nothing (open)

**Found by** a model tester, in a random team of two.

**How it showed.** The node that had confirmed a writer's alerts was restored to before its last start. The writer lost power before they met again. Neither delivered those alerts afterwards, though the restored node's clock had run throughout.

**Cause.** A sighting names the teammate's boot, and only that teammate's disk ties an earlier boot to its clock. The writer keeps one sighting of each teammate.

**Not built.** A sighting could name the kernel's clock and its reading, which outlast any disk. No frame has either, so that takes a wire item and a new form of the sighting. It was found too late for that.

**Test.** `a_witness_that_has_lost_its_disk_and_kept_its_clock_dates_records` is expected to fail.

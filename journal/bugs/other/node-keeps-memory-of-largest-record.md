# A node now and then kept the memory of its largest record

**Found by** repeating the tests on a busy host. The cause is in 0.6.0 too.

**How it showed.** `memory_goes_back_after_a_burst_of_the_largest_records` failed in 3 of 100 runs. Such a node had 16 MiB resident outside its main heap.

**Cause.** The log's thread started before the allocator was limited to one arena, and sometimes got a second. Other threads then shared that, and trimming does not shorten it.

**Fix.** The limit is set before the log starts.

**Cost.** None measured by itself.

**Test.** That test, which then passed in 200 of 200 runs at a load of 70.

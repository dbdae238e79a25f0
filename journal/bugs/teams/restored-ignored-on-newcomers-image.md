# `rille restored` did nothing to a newcomer's first image

**Found by** a model tester of the operator's tools. 429b9ed caused it.

**How it showed.** The image of a newcomer's card from before its first start was put back and marked. The node began no epoch, and its
later write lost to its earlier one.

**Cause.** Without a `log/` the command returned at once, and left `first-start`, which says that the missing log is no lost one.

**Fix.** It removes that file. **Cost.** None.

**Test.** `an_image_from_before_a_first_start_is_a_lost_disk_once_it_is_marked`.

# A hash for 0.5.0's numbering hid a gap

**Found by** a model tester.

**How it showed.** Under load a subscriber lost two living records without a gap.

**Cause.** A record was taken to follow any mark whose 27-bit hash was its number. Only 0.5.0 numbered boots so.

**Fix.** Only a mark with a version of that release counts.

**Cost.** None.

**Test.** `no_record_follows_a_later_releases_mark_by_its_hash`, and the script of this name.

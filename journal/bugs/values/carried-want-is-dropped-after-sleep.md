# A carrier dropped a want for its asker's older list

**Found by** a model tester of wants.

**How it showed.** A scout slept, and then wanted a tile. The mule carried the want to the base, and came back without the tile.

**Cause.** Each boot numbered its lists from 1, so the base's empty list of the boot before won.

**Fix.** The disk keeps a number ahead of the last list's. A boot starts above that and above its wall clock, which stands in for a lost disk.

**Cost.** One commit for a boot's first list, and five more bytes in each item about a list.

**Tests.** `a_carried_want_beats_the_list_of_its_askers_earlier_boot`, and `tests/bugs/fixed/carried-want-is-dropped-after-sleep.py`.

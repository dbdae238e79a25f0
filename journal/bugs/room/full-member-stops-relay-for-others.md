# A full member stopped a relay for everybody

**Found by** a model tester of roles.

**How it showed.** Behind a full relay, a voter with room stopped at 30 of 80 tiles, where the full member beside it stood.

**Cause.** The relay followed the slowest keeper in reach. Only observers had a place of their own.

**Fix.** Every recipient in reach has a window, which removes the case for observers. Open windows take turns, since nobody may have the bytes of one.

**Cost.** Recipients that are far apart are sent the same bytes separately.

**Test.** `a_full_member_holds_up_no_other_behind_a_full_relay`, and the script of this name.

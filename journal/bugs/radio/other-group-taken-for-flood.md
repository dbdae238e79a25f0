# Another group's frames passed for a mesh's flood

**Found by** `groups_that_never_hear_each_other_both_get_air`, in which one group got six times the other's bulk.

**Cause.** A node that hears few frames on a full channel takes the radio to repeat each broadcast, and lowers its load at once. A group out of range fills the channel in the same way.
The group that sent less saw the larger flood, and so sent still less.

The share that it had measured was its group's, but it took that for the load, which is the whole team's. So half a team halved its air with each sample.

**The first fix** let the load fall at once only while fewer than two teammates were out of range. That turned the guard off in any mesh with two members switched off.
Seven radios that send each broadcast three times then had a median delay of 119 ms in their first 6 s, for 90 with the guard, and a goodput of 2.50 Mbit/s for 2.84 (six seeds).

**Fix.** The guard is always on, and limits the air of the known bids together. Another group's frames then hold a group to about what it has.

**Tests.** That one, and `a_mesh_is_held_to_what_its_floods_leave_though_two_members_are_off`.

# The table of bids takes a crowd's air

**Found by** the swarm, in seed 30.

**How it showed.** With 28 nodes on 97 kbps, claims stood still for a minute. With 32 on 307 kbps, key records did for 30 s.

**Cause.** Each home frame passed on eight entries, 52 of its 214 bytes, though every listener heard those nodes itself. And a sender owed key records a frame only after nine full frames of others, which takes one node of such a crowd 40 s.

**Fix.** Entries that all listeners have at first hand get one place for each 200 bytes of a frame. In a crowd, key records get their turn after as much less as the crowd is larger than eight. Seed 30 then sends 176 kB of records in the 40 s in which it sent 120 kB, and `slow-backlog-in-large-team` has one stall in six seeds where it had four.

Seed 30's claims still take 38 s. Its nodes first read 28 histories of 3 kB, which at 13% loss take 1.9 copies: 160 kB, where the channel has room for about 8 kB of records a second.

**Cost.** None in a team of eight at 1 Mbps, whose frames have places for all entries.

**Test.** `timely::the_table_of_bids_leaves_a_crowd_air_for_its_bulk`, whose scenario delivered .25 before and .37 after.

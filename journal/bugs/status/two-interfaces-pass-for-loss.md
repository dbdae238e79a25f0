# Two interfaces on one network passed for a lossy link

**Found by** `two_interfaces_on_one_network_are_used_as_one`, which failed in one run of twenty, on 338cd33d too. Status said that a sound link lost up to 94% of its frames, for over 40 s.

**Cause.** Until a node has noticed the overlap, each interface counts its own frames. The teammate took each step back for about 120 lost frames, and an idle link needs long to outweigh those.

**Fix.** A count that goes back a few frames, or to where it was left, starts the link's tally again.

**Left.** In 40 runs none failed, but three took 31 to 34 s where most take 1.5 s. That is not traced. A cable that is plugged in late can still cause one such step, and a false alarm of some 20 s.

**Test.** That one, and `interfaces_that_count_their_frames_apart_do_not_pass_for_a_lossy_link`.

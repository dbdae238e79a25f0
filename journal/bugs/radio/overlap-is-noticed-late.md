# Two interfaces on one network are noticed late

**Found by** a CI run on a busy host, where `two_interfaces_on_one_network_are_used_as_one` timed out.

**Cause.** A node notices the overlap by an echo that comes on the wrong interface. Each frame comes on both, and the second copy was dropped as a replay before that test. Meanwhile the teammate lost most frames.

**Tried, and taken out.** Testing the second copy too (184c17e8) lets a replayed frame join separate networks, which `no_nonce_is_used_twice_…` forbids. The bug is open.

**Measured.** Of 40 runs of that test, 22 took over 15 s before, and the worst 67 s. After it 9 did, and the worst took 19 s.

**Traced.** In five slow runs the overlap was noticed within a second. What took 17 to 29 s was a false loss of 60 to 78% in status, which fades slowly: until then the teammate had counted the gaps between two interfaces' frame numbers as lost frames.
Reading the interfaces in turn, and asking for an echo after each second copy, left those times as they were (60 runs, the worst 30 s). Neither was kept.

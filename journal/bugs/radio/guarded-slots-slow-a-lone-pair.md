# Two neighbours differed in a key after 45 s

**Found by** the swarm (`radios-112001027`). It is open, and is no wrong answer: the values were still on their way.

A fast second radio gives one node 176 kB in 2 s. It then passes them to its only neighbour on 100 kbps, at 1.3 kB/s, with the air mostly idle.
Its slots are guarded from the meeting until 45 s later, and it sends only in its home slot, 160 bytes every 105 ms. Why it wins no bodies was not traced.

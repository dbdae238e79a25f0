# Status counted time-sensitive bytes as owed to a retired node

**Found by** a model tester. The count went by acknowledgements alone, and now leaves retired nodes out.

**Test.** `retired-node-is-still-owed-alerts` showed in the tester's 2 runs of 2, and holds in 10 of 10.

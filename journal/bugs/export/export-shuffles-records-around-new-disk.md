# An export mixed the records of an origin's two disks

**Found by** a model tester.

**How it showed.** A replay gave 0 to 25, and the export of that node 20 to 25 and then 0 to 19.

**Cause.** The export merged a stream's branches by the time of saving, and not by their ranks.

**Fix.** It takes the branches in the order that subscriptions use. A branch has its turn from where it leaves its run.

**Cost.** Each record costs a look at its stream's other runs.

**Test.** `export-shuffles-records-around-new-disk`, which fails on 498930fe.

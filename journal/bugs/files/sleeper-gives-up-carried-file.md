# A recipient that had crashed gave up a file which a mule carried

**Found by** a model tester.

**How it showed.** The mule brought a part of a retired rover's file. After a power cut the lander called it lost, and refused the rest.

**Cause.** The mule's answer to the loss is saved. What the lander had heard of the mule's chunks is not.

**Fix.** A node answers a loss only once the recipients have acknowledged all that it holds of that stream.

**Cost.** A file is called lost only once every recipient has what its carriers hold.

**Test.** `sleeper-gives-up-carried-file`, which fails on 498930fe.

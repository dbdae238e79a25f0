# `wait_received` never ended over two carriers

**Found by** a model tester of the core. Its cause, fix and test are in [wait-received-never-ends-over-carriers](wait-received-never-ends-over-carriers.md).

# Robots in one domain took each other's topics

**Found by** a model that reviewed the manual's limits, on 0.6.0.

**How it showed.** With two robots in one ROS domain, each saved the other's messages under its own name, in silence.

**Cause.** Nothing in a message tells which robot has published it.

**Fix.** Only a teammate's bridge publishes under this robot's namespace. A bridge that finds such a publisher stops listening, shows its own publishers for 12 s so that the other finds it too, and ends with an error. Messages of the seconds before the two find each other are still taken.

**Cost.** A graph query for each topic and second.

**Test.** `tests/bugs/fixed/bridge-takes-teammates-topic-for-own.py`.

# Known 42: the bridge announces itself on every interface

**Found** by reading, in the project's own records.

**It breaks no promise.** The bridge is an ordinary member of the robot's ROS domain, and a robot may have several computers, so the
default is DDS's own: every interface. Two robots that share a domain and a network are one ROS system. Each program on them
already takes the other robot's `/odom` for its own, with or without a bridge, and a bridge that carries what its domain publishes does what O1 says.
Nothing in an announcement says which robot a publisher is on. Loopback as the default would silently drop the topics of a robot's second computer.

`docs/ros2.md` states the condition, a domain for each robot, on its first screen. Nothing was changed.

# The robot's own settings left a bridge deaf

**Found by** a model tester. [The turn to UDP](bridge-stays-deaf-on-localhost-range.md) left it, and caused it for `FASTDDS_ENVIRONMENT_FILE`.

**How it showed.** A bridge without the programs' `/dev/shm` logged one error, and ran on without hearing them.

**Cause.** The turn needed `FASTDDS_ENVIRONMENT_FILE` for itself. With `LOCALHOST` it yielded to the robot's `FASTDDS_BUILTIN_TRANSPORTS`, which ROS ignores for that range.

**Fix.** The bridge's file is gone. The bridge starts with the variable of the transports set, and the turn replaces its value. Adding a variable can move the list under another thread, but glibc replaces a value by
one pointer, and frees nothing. Where the turn is impossible or cures nothing, the bridge ends with an error once a ROS program has gone unheard for 24 s.

**Rejected.** A copy of the robot's file, or a link to it, would end Fast DDS's watch for new discovery servers. Merging the robot's profile with the bridge's would take an XML editor.

**Cost.** One unheard program ends a bridge that hears others. A program that uses DDS without ROS names no node, so its silence proves nothing, and only gets a warning.

**Test.** `bridge-stays-deaf-on-localhost-range` with `--own-transports` and `--own-file`, where messages must pass, and with `--own-profile` and `--own-transports --wide`, where the bridge must end.

[The end has been taken out again](bridge-ends-for-unheard-program.md), and those two are open.

# After a restart, poses waited for another key's lead

See [restart-in-burst-stops-poses](../time-sensitive/restart-in-burst-stops-poses.md).

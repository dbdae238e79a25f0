# After a restart, poses waited for another key's lead

See [restart-in-burst-stops-poses](bug-restart-in-burst-stops-poses.md).

# After `chown -R` on every node, `latest` reads and waits stopped

This has the cause and the fix of [`bug-known-20-chown-beats-later-write.md`](known-20-chown-beats-later-write.md). Nodes that have
really all been restored must still wait for a sound teammate, the whole team, or `rille resume`.

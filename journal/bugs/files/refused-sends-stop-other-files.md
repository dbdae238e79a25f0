# Sends that had failed kept other files out for a minute

**Found by** a model tester of the clients, on 0.8.0.

**How it showed.** A script retried `rille send` of a log that was still being written. After 32 tries, every program's file was refused with `OverRate`, though no call was open.

**Cause.** An upload is tied to no connection, and a client that gives one up does not say so. `Uploads` keeps its place and its room on the disk for 60 s.

**Fix.** An upload that has paused for 3 s goes when a new one lacks a place or room, before any history is pruned for that. Tying uploads to connections would miss a program that lives on.

**Cost.** A frozen sender may have to start again.

**Test.** `refused-sends-stop-other-files`.

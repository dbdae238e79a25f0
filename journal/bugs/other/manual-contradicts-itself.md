# The manual contradicts itself (open)

**Found by** a model tester, which listed the promises.

**How it showed.** These were read in the pages of 0.8.0.

- `promises.md` and `storage.md` say that nothing owed is dropped. `team-file.md` and `roles.md` let carriers and relays drop it for room.
- `promises.md` says that a lost record becomes a gap, and `disk-faults.md` tells none if no teammate had heard of it. `api.md` calls its wait unknown, which the `.proto` file and `rille.h` give only for an expiry or a retirement.
- The `.proto` file calls `DeletePrefix` and `RemoveFile` safe to repeat, and `api.md` does not. It counts `HeldTasks` among the calls that wait for a majority.
- `api.md` says that only `OutcomeUnknown` can leave a failed write saved. `rille.h` adds two more.
- The `.proto` file and `rille.h` hold all later files of a type behind a carried one, and `files.md` only those of its size class.
- `revisions.md` changes a radio's `types`, and `out-of-scope.md` asks for an edit for any change of a radio.
- `export.md` forbids writing into a directory above the node's, just below an example that does so.
- `other-clients.md` says that 2,048 connections take 4,480 files. By `crates/daemon/src/files.rs` they take 6,528.

**Cause.** Not traced.

**Test.** None.

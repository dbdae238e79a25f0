//! Lets the many nodes that `rille run` puts on one disk take turns to sync. Each holds a file's lock meanwhile.

use std::fs::File;
use std::sync::OnceLock;

static TURN: OnceLock<File> = OnceLock::new();

/// Has this process's logs sync only while they hold the lock of `turn`. Only the first call counts.
pub fn take_disk_turns(turn: File) {
    TURN.get_or_init(|| turn);
}

/// Does `sync`, in its turn if this process takes those. No promise rests on a turn, so a lock that fails is passed over.
pub(super) fn in_turn<T>(sync: impl FnOnce() -> T) -> T {
    let turn = TURN.get().filter(|turn| turn.lock().is_ok());
    let outcome = sync();
    turn.map(File::unlock);
    outcome
}

//! Has the log give up history for files that lack room. Without a budget it keeps that until the disk is nearly full.

use std::time::{Duration, Instant};

use rille_client::Transfer;
use rille_client::proto::FilePiece;

use super::Answer;
use super::notes::Stage;
use super::shelf::LEFT_FREE;
use super::worker::Worker;

/// The bytes that are freed beyond a file's need, since records go on coming until it takes its room.
const SLACK: u64 = 8 << 20;
/// How long a call waits while pruning frees nothing. After a start, pruning spares subscribers for 10 s.
const PATIENCE: Duration = Duration::from_secs(15);

/// The first piece of a file, which waits for pruning.
pub struct RoomWait {
    piece: FilePiece,
    answer: Answer<Transfer>,
    /// The most that has been free, and since when.
    best: (u64, Instant),
}

impl RoomWait {
    fn size(&self) -> u64 {
        self.piece.file.as_ref().map_or(0, |file| file.size)
    }
}

impl Worker {
    /// Takes a piece, at once unless it begins a file for which pruning may make room.
    pub fn take_or_wait(&mut self, piece: FilePiece, answer: Answer<Transfer>) {
        if piece.file.as_ref().is_some_and(|file| self.would_begin(file)) {
            self.decide(RoomWait { piece, answer, best: (0, Instant::now()) });
        } else {
            let _ = answer.send(self.take_piece(piece));
        }
    }

    /// At each tick: answers the calls that need wait no longer, and tells the log what is still wanted.
    pub fn seek_room(&mut self) {
        for wait in std::mem::take(&mut self.room_waits).into_iter().filter(|wait| !wait.answer.is_closed()) {
            self.decide(wait);
        }
        let incoming = self.receiver.files.values().filter(|file| file.stage == Stage::NoRoom);
        let sizes = incoming.map(|file| file.manifest.size).chain(self.room_waits.iter().map(RoomWait::size));
        let needs: Vec<_> = sizes.map(|size| size.saturating_add(LEFT_FREE)).collect();
        let _ = self.shared.with_boot(|boot, _| {
            let most = if needs.is_empty() { 0 } else { boot.node.free_space().end };
            let need = needs.into_iter().filter(|need| *need < most).max();
            boot.node.want_free_space(need.map_or(0, |need| need + SLACK));
        });
    }

    fn decide(&mut self, mut wait: RoomWait) {
        let need = wait.size().saturating_add(LEFT_FREE);
        let free = loop {
            let free = self.shared.with_boot(|boot, _| boot.node.free_space()).unwrap_or_default();
            let is_short = self.uploads.is_full() || free.start < need;
            let may_fit = need <= free.end.saturating_add(self.uploads.idle_bytes());
            if !is_short || !may_fit || !self.uploads.drop_idlest(&self.shelf) {
                break free;
            }
        };
        if free.start > wait.best.0 {
            wait.best = (free.start, Instant::now());
        }
        if free.contains(&need) && wait.best.1.elapsed() < PATIENCE {
            self.room_waits.push(wait);
        } else {
            let _ = wait.answer.send(self.take_piece(wait.piece));
        }
    }
}

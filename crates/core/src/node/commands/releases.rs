//! The caller's side: which boot of a robot may hand over which commands.
//!
//! Invariant: a command is released to one boot at a time. It passes to another only once the first has given it back, by
//! asking for less or by stopping cleanly. None is released after a later one.

use rille_types::BootId;
use rille_wire::{CommandRange, Handshake, RobotsPast};
use serde::{Deserialize, Serialize};

/// The latest release to one robot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Released {
    /// The caller's boot whose commands these are.
    pub boot: BootId,
    /// No command up to this one is released again.
    spent: u64,
    /// No later one is released to any boot.
    pub last: u64,
    /// The robot's boot that has those between, and its question.
    holder: BootId,
    serial: u64,
    /// Boots that are known to have stopped. Their questions may still be on the way.
    stopped: Vec<BootId>,
}

impl Released {
    /// Before the first question for a boot's commands.
    pub fn nothing(question: &Handshake) -> Self {
        let (boot, holder) = (question.range.boot, question.asker);
        Self { boot, spent: 0, last: 0, holder, serial: 0, stopped: Vec::new() }
    }

    /// Whether a later question has been answered.
    pub fn has_overtaken(&self, question: &Handshake) -> bool {
        self.stopped.contains(&question.asker)
            || question.asker == self.holder && question.serial < self.serial
    }

    /// Releases as much of a question's range as it can. The asker gets no more of what lies before the result.
    ///
    /// `is_own_boot`: the running boot has sent the commands, so it knows all their releases. An earlier boot's are known only from
    /// a disk, which may have gone back unnoticed. Then the robot's disk must agree.
    pub fn answer(&mut self, question: &Handshake, past: &RobotsPast, is_own_boot: bool) -> CommandRange {
        let range = question.range;
        let is_holder = self.holder == question.asker || past.stopped.contains(&self.holder);
        let spent = (self.spent.max(range.first.saturating_sub(1)))
            .max(if is_own_boot { 0 } else { past.doubted })
            .max(if is_holder { 0 } else { self.last });
        // The late question of a boot that has crashed must take nothing from its successor needlessly.
        if is_holder || spent < range.last {
            self.last = if spent < range.last { range.last } else { self.last.min(spent) };
            (self.spent, self.holder, self.serial) = (spent, question.asker, question.serial);
            if !past.stopped.is_empty() {
                self.stopped.clone_from(&past.stopped);
            }
        }
        CommandRange { first: CommandRange::END.min(spent + 1), ..range }
    }
}

//! The caller's side: which boot of a robot may hand over which commands.
//!
//! Invariant: a command is released to one boot at a time. It passes to another only once the first has given it back, by
//! asking for less or by stopping cleanly. None is released after a later one.

use std::ops::RangeInclusive;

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

    /// The first command of a question's range that can be released.
    ///
    /// `is_own_boot`: the running boot has sent the commands, so it knows all their releases. An earlier boot's are known only from
    /// a disk, which may have gone back unnoticed. Then the robot's disk must agree.
    pub fn first_for(&self, question: &Handshake, past: &RobotsPast, is_own_boot: bool) -> u64 {
        let spent = (self.spent.max(question.range.first.saturating_sub(1)))
            .max(if is_own_boot { 0 } else { past.doubted })
            .max(if self.is_holder(question, past) { 0 } else { self.last });
        CommandRange::END.min(spent.saturating_add(1))
    }

    /// Releases these, which begin no earlier than [that](Self::first_for). The asker gets no more of what lies before them.
    pub fn answer(
        &mut self,
        question: &Handshake,
        past: &RobotsPast,
        numbers: RangeInclusive<u64>,
    ) -> CommandRange {
        let (first, last) = (*numbers.start(), *numbers.end());
        // The late question of a boot that has crashed must take nothing from its successor needlessly.
        if self.is_holder(question, past) || first <= last {
            // An earlier answer may have given the asker more, and only its question gives that back.
            let kept = if self.holder == question.asker { question.range.last } else { 0 };
            self.last = self.last.min(kept.max(first - 1)).max(if first <= last { last } else { 0 });
            (self.spent, self.holder, self.serial) = (first - 1, question.asker, question.serial);
            if !past.stopped.is_empty() {
                self.stopped.clone_from(&past.stopped);
            }
        }
        CommandRange { boot: question.range.boot, first, last }
    }

    fn is_holder(&self, question: &Handshake, past: &RobotsPast) -> bool {
        self.holder == question.asker || past.stopped.contains(&self.holder)
    }
}

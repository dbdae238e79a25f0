//! The robot's side: what its disk knows of its questions to one caller.
//!
//! Invariant: the disk doubts every command that has been asked for, before the question leaves. Only a clean stop takes that back.

use rille_types::BootId;
use rille_wire::RobotsPast;
use serde::{Deserialize, Serialize};

/// How many boots of the caller, and of this node, are kept.
const MOST_BOOTS: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct QuestionLog {
    /// The caller's last boots that have been asked about.
    boots: Vec<AskedBoot>,
    /// This node's boots that have asked and stopped cleanly, since one was last given a release.
    stopped: Vec<BootId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct AskedBoot {
    boot: BootId,
    /// The last command that is known to have been handed over.
    passed: u64,
    /// The last that the running boot has asked for, and the last that a boot had which crashed.
    asked: u64,
    doubted: u64,
}

impl QuestionLog {
    /// As a new boot finds them.
    pub fn inherited(mut self) -> Self {
        self.boots.iter_mut().for_each(|it| it.doubted = it.doubted.max(std::mem::take(&mut it.asked)));
        self
    }

    /// Notes a question for the commands up to `last`, and returns what the caller must be told with it.
    pub fn note_question(&mut self, boot: BootId, last: u64) -> RobotsPast {
        let known = self.boots.extract_if(.., |it| it.boot == boot).next();
        let known = known.unwrap_or(AskedBoot { boot, passed: 0, asked: 0, doubted: 0 });
        self.boots.insert(0, AskedBoot { asked: known.asked.max(last), ..known });
        self.boots.truncate(MOST_BOOTS);
        RobotsPast { doubted: known.doubted, stopped: self.stopped.clone(), served: None }
    }

    /// Notes that the running boot has taken its predecessors' place at the caller.
    pub fn note_release(&mut self) {
        self.stopped.clear();
    }

    pub fn note_hand_over(&mut self, boot: BootId, seq: u64) {
        self.boots.iter_mut().filter(|it| it.boot == boot).for_each(|it| it.passed = seq);
    }

    pub fn passed(&self, boot: BootId) -> u64 {
        self.boots.iter().find(|it| it.boot == boot).map_or(0, |it| it.passed)
    }

    /// Notes that the running boot hands over no more.
    pub fn note_clean_stop(&mut self, boot: BootId) {
        self.boots.iter_mut().for_each(|it| it.asked = 0);
        // Of many boots that had no answer, the caller is likeliest to have heard the first or the last.
        if self.stopped.len() == MOST_BOOTS {
            self.stopped.remove(MOST_BOOTS / 2);
        }
        self.stopped.push(boot);
    }
}

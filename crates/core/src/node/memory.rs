//! How far back a node knows all that it has saved, such as the moves of its cursors.

use std::time::Duration;

use rille_types::Time;

use super::Node;
use crate::store::{Section, Stage};

impl Node {
    /// Whether no disk fault can have taken anything that this node saved within the last `span`. `None` until a teammate
    /// has said whether it knows more of the node than its disk does.
    pub fn remembers(&self, now: Time, span: Duration) -> Option<bool> {
        match self.store.hold_stage() {
            _ if span < now - self.started => Some(true),
            Some(Stage::Start | Stage::NewLog | Stage::Newcomer) => None,
            // The new incarnation begins only at the next poll.
            Some(Stage::Behind | Stage::Copying(_)) => Some(false),
            _ => Some(self.store.incarnation() == 0 || span <= self.uptime_since_fault()),
        }
    }

    /// Lets later boots [know](Self::remembers) that the last disk fault is at least `span` ago, once it is.
    pub fn note_uptime(&mut self, now: Time, span: Duration) {
        let incarnation = self.store.incarnation();
        if incarnation != 0 && span <= now - self.started && span > self.uptime_since_fault() {
            self.store.save(Section::Uptime, &[], &(incarnation, span));
            self.commits.within(now, Duration::ZERO);
        }
    }

    fn uptime_since_fault(&self) -> Duration {
        let noted: Option<(u64, Duration)> = self.store.load(Section::Uptime, &[]);
        noted.filter(|(of, _)| *of == self.store.incarnation()).map_or(Duration::ZERO, |(_, uptime)| uptime)
    }
}

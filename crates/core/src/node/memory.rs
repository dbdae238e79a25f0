//! How far back a node's memory reaches, for work that must not be done twice or out of order.

use std::time::Duration;

use rille_types::{BootId, NodeId, Time, TypeId};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::RecordId;
use crate::store::{Section, Stage};
use crate::wire::Greeting;

/// The keys of its section. The others are a type's prefix, alone or with an origin.
const UPTIME: &[u8] = &[];
const FIRST_START: &[u8] = &[0];

/// A record that has been acted on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastTaken {
    /// The boot that wrote it.
    pub boot: BootId,
    /// Its version.
    pub version: u64,
    /// This node's wall clock then.
    pub wall_ms: u64,
}

impl Node {
    /// Whether no disk fault can have taken anything that this node saved within the last `span`. `None` until a teammate
    /// has said whether it knows more of the node than its disk does.
    pub fn remembers(&self, now: Time, wall_ms: u64, span: Duration) -> Option<bool> {
        match self.store.hold_stage() {
            _ if span < now - self.started => Some(true),
            Some(Stage::Start | Stage::NewLog | Stage::Newcomer) => None,
            // The new incarnation begins only at the next poll.
            Some(Stage::Behind | Stage::Copying(_)) => Some(false),
            _ => {
                let age_of_log =
                    self.first_start().map(|ms| Duration::from_millis(wall_ms.saturating_sub(ms)));
                Some(self.uptime_since_fault().max(age_of_log).is_none_or(|reach| span <= reach))
            }
        }
    }

    /// Whether teammates have given this node own records of a time-sensitive type, which its disk may not know.
    pub fn has_taken_back(&self, kind: TypeId) -> bool {
        self.urgent.has_taken_back(kind)
    }

    /// Lets later boots [know](Self::remembers) that the last disk fault is at least `span` ago, once it is.
    pub fn note_uptime(&mut self, now: Time, span: Duration) {
        let noted = self.uptime_since_fault().or(self.first_start().map(|_| Duration::ZERO));
        if span <= now - self.started && noted.is_some_and(|noted| noted < span) {
            self.save_uptime(now, span);
        }
    }

    /// Notes the expiry by which a type's records are forgotten. Raising it revives some, which is as bad as a disk fault.
    pub fn note_expiry(&mut self, now: Time, kind: TypeId, expiry: Duration) {
        let key = self.store.type_prefix(kind);
        if self.store.load(Section::Uptime, &key).is_some_and(|before: Duration| before < expiry) {
            self.note_forgetting(now);
        }
        self.store.save(Section::Uptime, &key, &expiry);
    }

    /// Notes what a greeting says about this disk's memory. Any teammate may be the first that has seen a lost past.
    pub(super) fn check_memory(&mut self, now: Time, greeting: Greeting) {
        if greeting.taken > self.top_at_start {
            self.top_at_start = greeting.taken;
            self.note_forgetting(now);
        }
    }

    /// Notes when a first log began. It may stand in for a used one, and meet only teammates that have lost theirs too.
    pub(super) fn note_first_start(&mut self, wall_ms: u64) {
        if matches!(self.store.hold_stage(), Some(Stage::NewLog | Stage::Newcomer))
            && self.first_start().is_none()
        {
            self.store.save(Section::Uptime, FIRST_START, &wall_ms);
        }
    }

    /// When this boot began.
    pub fn started(&self) -> Time {
        self.started
    }

    /// Stages which of an origin's records has last been acted on, or `None` once that has expired.
    pub fn set_last_taken(&mut self, kind: TypeId, origin: NodeId, last: Option<LastTaken>) {
        let key = self.last_taken_key(kind, origin);
        match last {
            Some(last) => self.store.save(Section::Uptime, &key, &last),
            None if self.last_taken(kind, origin).is_some() => self.store.delete(Section::Uptime, &key),
            None => {}
        }
    }

    /// What has been [staged](Self::set_last_taken), by this boot or an earlier one.
    pub fn last_taken(&self, kind: TypeId, origin: NodeId) -> Option<LastTaken> {
        self.store.load(Section::Uptime, &self.last_taken_key(kind, origin))
    }

    /// Whether a living record of a time-sensitive stream is known not to be from before `boot`.
    pub fn follows(&self, id: RecordId, boot: BootId) -> bool {
        let earlier = self.urgent.board.posts_of(id..=id).find_map(|post| post.earlier.as_deref());
        boot == id.boot || earlier.unwrap_or_default().iter().any(|(named, _)| *named == boot)
    }

    fn last_taken_key(&self, kind: TypeId, origin: NodeId) -> Vec<u8> {
        [&self.store.type_prefix(kind)[..], &[origin.0]].concat()
    }

    fn note_forgetting(&mut self, now: Time) {
        self.store.delete(Section::Uptime, FIRST_START);
        self.save_uptime(now, Duration::ZERO);
    }

    fn save_uptime(&mut self, now: Time, uptime: Duration) {
        self.store.save(Section::Uptime, UPTIME, &(self.store.incarnation(), uptime));
        self.commits.within(now, Duration::ZERO);
    }

    /// `None` if the disk has had no fault, and nothing has been noted.
    fn uptime_since_fault(&self) -> Option<Duration> {
        match self.store.load::<(u64, Duration)>(Section::Uptime, UPTIME) {
            Some((incarnation, uptime)) if incarnation == self.store.incarnation() => Some(uptime),
            None if self.store.incarnation() == 0 => None,
            _ => Some(Duration::ZERO),
        }
    }

    fn first_start(&self) -> Option<u64> {
        self.store.load(Section::Uptime, FIRST_START).filter(|_| self.store.incarnation() == 0)
    }
}

//! How far back a node's memory reaches, for work that must not be done twice or out of order.

use std::time::Duration;

use rille_types::{BootId, NodeId, Time, TypeId};

use super::Node;
use crate::RecordId;
use crate::store::{Section, Stage};
use crate::wire::Greeting;

/// The keys of its section. The others are a type's prefix, alone or with an origin.
const UPTIME: &[u8] = &[];
const FIRST_START: &[u8] = &[0];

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

    /// Stages which of an origin's boots has last been acted on, or `None` once that record has expired.
    pub fn set_last_boot(&mut self, kind: TypeId, origin: NodeId, boot: Option<BootId>) {
        let key = self.last_boot_key(kind, origin);
        match boot {
            _ if self.store.load(Section::Uptime, &key) == boot => {}
            Some(boot) => self.store.save(Section::Uptime, &key, &boot),
            None => self.store.delete(Section::Uptime, &key),
        }
    }

    /// Whether a living record of a time-sensitive stream is known not to be from before [that boot](Self::set_last_boot).
    pub fn follows_last_boot(&self, id: RecordId) -> bool {
        let last: Option<BootId> = self.store.load(Section::Uptime, &self.last_boot_key(id.kind, id.origin));
        let earlier = self.urgent.board.posts_of(id..=id).find_map(|post| post.earlier.as_deref());
        last.is_none_or(|last| {
            last == id.boot || earlier.unwrap_or_default().iter().any(|(boot, _)| *boot == last)
        })
    }

    fn last_boot_key(&self, kind: TypeId, origin: NodeId) -> Vec<u8> {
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

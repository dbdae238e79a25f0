//! Lets an idle link with air of its own fall nearly silent, since its bytes may be paid for.
//!
//! An end that has only had beacons to send for a while says so in each. Once the other end has agreed, it *dozes*: it leaves out
//! all but a few. Any other frame ends that for both.
//!
//! Invariant: only a node that is idle itself excuses a silence. So one with something to send finds a dead link within seconds.

use std::time::Duration;

use rille_types::{NodeId, Time};
use rille_wire::{Item, Schedule};

use super::{Links, Session};

/// An end is idle after this long. It spans the gaps between a protocol's retries.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// The gap between a dozing end's frames. NATs keep a UDP binding for 30 s as a rule.
const KEEPALIVE: Duration = Duration::from_secs(25);
/// The link is down once that many of those have failed to come.
const LOST_KEEPALIVES: f64 = 4.5;
/// An end that wakes gives the other this many idle beacons to answer, beside the round trip.
const WAKING_BEACONS: u32 = 3;

#[derive(Clone)]
pub struct Doze {
    /// When this end last had more than a beacon to send, and when it last sent anything.
    busy_at: Time,
    sent_at: Time,
    /// If the other's last frame said that it is idle, whether it knew the same of this end.
    theirs: Option<bool>,
    /// When its silence was last excused.
    excused_at: Time,
}

impl Doze {
    pub(super) fn new(now: Time) -> Self {
        Self { busy_at: now, sent_at: now, theirs: None, excused_at: Time::ZERO }
    }

    pub(super) fn check_invariants(&self) {
        let Self { busy_at, excused_at, .. } = *self;
        assert!(excused_at <= busy_at || excused_at >= busy_at + IDLE_AFTER, "a busy end excused a silence");
    }

    fn is_idle(&self, now: Time) -> bool {
        now >= self.busy_at + IDLE_AFTER
    }
}

impl Links {
    fn dozing_session(&mut self, to: Option<NodeId>) -> Option<&mut Session> {
        let node = to.filter(|node| self.intervals.is_dedicated && self.neighbours.contains(*node))?;
        let session = self.peers[node.index()].session.as_mut()?;
        session.doze.busy_at = session.doze.busy_at.max(session.since);
        Some(session)
    }

    /// Notes that an idle beacon is due. Returns whether it may be left out, unless it turns out to carry something.
    pub fn doze(&mut self, now: Time, to: Option<NodeId>) -> bool {
        let grace = self.intervals.idle_beacon * WAKING_BEACONS;
        let Some(session) = self.dozing_session(to) else { return false };
        let is_alive = now < session.heard_at + KEEPALIVE.mul_f64(LOST_KEEPALIVES);
        let Some(has_agreed) = session.doze.theirs.filter(|_| is_alive && session.doze.is_idle(now)) else {
            return false;
        };
        let until = now + grace + session.round_trip();
        (session.expected_by, session.heard_until, session.doze.excused_at) = (until, until, now);
        has_agreed && now < session.doze.sent_at + KEEPALIVE
    }

    /// Ends this end's idleness on every link.
    pub fn wake(&mut self, now: Time) {
        self.peers
            .iter_mut()
            .flat_map(|peer| &mut peer.session)
            .for_each(|session| session.doze.busy_at = now);
    }

    /// Notes a frame that leaves. Returns what it is to say, if it `is_bare` and this end is idle.
    pub fn note_idleness(&mut self, now: Time, to: Option<NodeId>, is_bare: bool) -> Option<Item<'static>> {
        let doze = &mut self.dozing_session(to)?.doze;
        (doze.sent_at, doze.busy_at) = (now, if is_bare { doze.busy_at } else { now });
        doze.is_idle(now).then(|| Item::Schedule(Schedule::Idle { is_mutual: doze.theirs.is_some() }))
    }

    /// Takes what a fresh frame says of its sender's idleness.
    pub fn take_idleness(&mut self, from: NodeId, items: &[Item]) {
        let said = |item: &Item| match item {
            Item::Schedule(Schedule::Idle { is_mutual }) => Some(*is_mutual),
            _ => None,
        };
        if let Some(session) = self.dozing_session(Some(from)) {
            session.doze.theirs = items.iter().find_map(said);
        }
    }
}

//! Where frames go: to everybody on a broadcast radio, and otherwise to one teammate.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use crate::Links;

/// Each silence is shortened by up to this share, or nodes that once sent together would keep doing so.
const JITTER: f32 = 0.15;

pub struct Outlet {
    pub to: Option<NodeId>,
    pub audience: NodeSet,
    /// Counts its frames, so that listeners can measure loss.
    pub count: u8,
    pub last_sent: Option<Time>,
    pub last_bulk: Time,
    /// When the last frame said that the next would come at the latest.
    pub promised: Time,
    /// The share of a full silence after which the next frame is due.
    patience: f32,
    /// The airtime of its last frame, without the bulk.
    pub own_air: Duration,
    /// The bytes of bulk that wait for it.
    pub backlog: u64,
}

impl Outlet {
    pub fn all(teammates: NodeSet, broadcast: bool) -> Vec<Self> {
        let outlet = |to, audience| Self {
            to,
            audience,
            count: 0,
            last_sent: None,
            last_bulk: Time::ZERO,
            promised: Time::ZERO,
            patience: 1.0,
            own_air: Duration::ZERO,
            backlog: 0,
        };
        match broadcast {
            true => vec![outlet(None, teammates)],
            false => teammates.iter().map(|node| outlet(Some(node), NodeSet::of(node))).collect(),
        }
    }

    /// When it will have been silent for `silence`. A new outlet has been silent for ever.
    pub fn after(&self, silence: Duration) -> Time {
        self.last_sent.map_or(Time::ZERO, |sent| sent + silence)
    }

    /// The same, but earlier by a random share.
    pub fn about(&self, silence: Duration) -> Time {
        self.after(silence.mul_f32(self.patience))
    }

    /// Whether a neighbour in its audience had not fallen silent by `time`.
    pub fn has_listener(&self, time: Time, links: &Links) -> bool {
        let is_there = |node| !links.session(node).has_fallen_silent(time, links.losses.share(node));
        (self.audience & links.neighbours).iter().any(is_there)
    }

    /// Notes a sealed frame, which promises another within `pace`.
    pub fn sent(&mut self, now: Time, frame: &[u8], pace: Duration) {
        // The end of a sealed frame is as good as random. A team may boot together, so the first silence varies most.
        let chance = f32::from(frame[frame.len() - 1]) / 256.0;
        self.patience = 1.0 - chance * if self.last_sent.is_some() { JITTER } else { 1.0 };
        (self.count, self.last_sent, self.promised) = (self.count.wrapping_add(1), Some(now), now + pace);
    }
}

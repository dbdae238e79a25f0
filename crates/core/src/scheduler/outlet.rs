//! Where frames go: to everybody on a broadcast radio, and otherwise to one teammate.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Team, Time};

use crate::link::Links;

/// Each silence is shortened by up to this share, or nodes that once sent together would keep doing so.
const JITTER: f32 = 0.15;

pub struct Outlet {
    pub to: Option<NodeId>,
    pub audience: NodeSet,
    /// Counts its frames, so that listeners can measure loss.
    pub count: u8,
    pub last_sent: Option<Time>,
    pub last_bulk: Time,
    /// When a frame last left for a new time-sensitive record.
    pub last_record: Time,
    /// The airtime of that frame, without the bulk.
    pub record_air: Duration,
    /// When the last frame said that the next would come at the latest.
    pub promised: Time,
    /// The share of a full silence after which the next frame is due.
    patience: f32,
    /// The airtime of its last frame, without the bulk.
    pub own_air: Duration,
    /// The airtime of the bulk that its one addressee has been sent since it was last heard, and the reverse.
    pub unanswered: Duration,
    pub unacknowledged: Duration,
    /// When that node was last asked for an answer, and when that should have come.
    pub asked_at: Time,
    pub answer_by: Time,
    /// The same for the first question since it was last heard, if any.
    pub silent_at: Time,
    /// The questions, and the replies to its calls, since its last receipt.
    pub open_asks: u8,
    pub replies: u8,
    /// The bytes of bulk that wait for it.
    pub backlog: u64,
}

impl Outlet {
    pub fn all(team: &Team, me: NodeId) -> Vec<Self> {
        let outlet = |to, audience| Self {
            to,
            audience,
            count: 0,
            last_sent: None,
            last_bulk: Time::ZERO,
            last_record: Time::ZERO,
            promised: Time::ZERO,
            patience: 1.0,
            own_air: Duration::ZERO,
            unanswered: Duration::ZERO,
            unacknowledged: Duration::ZERO,
            record_air: Duration::ZERO,
            asked_at: Time::ZERO,
            answer_by: Time::ZERO,
            silent_at: Time::NEVER,
            open_asks: 0,
            replies: 0,
            backlog: 0,
        };
        let teammates = team.everyone() - NodeSet::of(me);
        match team.radio.broadcast {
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

    /// Notes a question whose answer is due by `answer_by`.
    pub fn ask(&mut self, now: Time, answer_by: Time) {
        (self.asked_at, self.answer_by, self.silent_at) = (now, answer_by, self.silent_at.min(answer_by));
        self.open_asks = self.open_asks.saturating_add(1);
    }

    /// Whether its one addressee has called since the last frame. A reply is then hardly in vain, unless several were.
    pub fn is_called(&self, links: &Links) -> bool {
        self.to.and_then(|node| links.last_heard(node)) > self.last_sent && f64::from(self.replies) < 3.0
    }

    /// Notes a frame of its one addressee, with this much bulk.
    pub fn hear(&mut self, bulk_air: Duration) {
        (self.silent_at, self.unanswered) = (Time::NEVER, Duration::ZERO);
        self.unacknowledged += bulk_air;
    }

    /// Notes a sealed frame, which promises another within `pace`.
    pub fn sent(&mut self, now: Time, frame: &[u8], pace: Duration) {
        // The end of a sealed frame is as good as random. A team may boot together, so the first silence varies most.
        let chance = f32::from(frame[frame.len() - 1]) / 256.0;
        self.patience = 1.0 - chance * if self.last_sent.is_some() { JITTER } else { 1.0 };
        (self.count, self.last_sent, self.promised) = (self.count.wrapping_add(1), Some(now), now + pace);
        self.unacknowledged = Duration::ZERO;
    }
}

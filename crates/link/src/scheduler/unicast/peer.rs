//! What has passed between this node and one teammate since that last answered.

use std::time::Duration;

use rille_types::Time;
use rille_wire::Bid;

use super::VAIN_TRIES;
use crate::Links;
use crate::scheduler::outlet::Outlet;

/// After this many replies without a receipt, the link is taken to work only one way.
const MOST_REPLIES: u8 = 6;

#[derive(Clone)]
pub struct Addressee {
    /// The bid in its last frame.
    pub bid: Bid,
    /// When it was last sent a frame without bulk.
    pub last_plain: Time,
    /// When a frame last left for a new time-sensitive record, and its airtime without the bulk.
    pub last_record: Time,
    pub record_air: Duration,
    /// When it was last asked for an answer, and when that should have come.
    pub asked_at: Time,
    pub answer_by: Time,
    /// The same for the first question since it was last heard, if any.
    pub silent_at: Time,
    /// The questions, and the replies to its calls, since its last receipt.
    open_questions: u8,
    replies: u8,
    /// The airtime of the bulk that it has been sent since it was last heard, and when the last left.
    unanswered: Duration,
    last_bulk: Time,
    /// Whether bulk waits for its answer.
    is_checked: bool,
    /// The airtime of its own bulk since a frame last left for it.
    pub unacknowledged: Duration,
}

impl Default for Addressee {
    fn default() -> Self {
        Self {
            bid: Bid::default(),
            last_plain: Time::ZERO,
            last_record: Time::ZERO,
            record_air: Duration::ZERO,
            asked_at: Time::ZERO,
            answer_by: Time::ZERO,
            silent_at: Time::NEVER,
            open_questions: 0,
            replies: 0,
            unanswered: Duration::ZERO,
            last_bulk: Time::ZERO,
            is_checked: false,
            unacknowledged: Duration::ZERO,
        }
    }
}

impl Addressee {
    /// Notes a question whose answer is due by `answer_by`.
    pub fn ask(&mut self, now: Time, answer_by: Time) {
        (self.asked_at, self.answer_by, self.silent_at) = (now, answer_by, self.silent_at.min(answer_by));
        self.open_questions = self.open_questions.saturating_add(1);
    }

    /// Whether it has been asked twice with no sign that a question arrived.
    pub fn is_missing_frames(&self) -> bool {
        self.open_questions > 1
    }

    /// Whether it has called since the last frame of its outlet, so that a reply is hardly in vain.
    pub fn has_called(&self, links: &Links, outlet: &Outlet) -> bool {
        outlet.to.and_then(|node| links.last_heard(node)) > outlet.last_sent && self.replies < MOST_REPLIES
    }

    /// The same, as the reply leaves.
    pub fn take_call(&mut self, links: &Links, outlet: &Outlet) -> bool {
        let has_called = self.has_called(links, outlet);
        self.replies += u8::from(has_called);
        has_called
    }

    pub fn take_receipt(&mut self) {
        (self.replies, self.open_questions) = (0, 0);
    }

    /// Notes one of its frames, with this much bulk.
    pub fn hear(&mut self, bulk_air: Duration) {
        (self.silent_at, self.unanswered, self.is_checked) = (Time::NEVER, Duration::ZERO, false);
        self.unacknowledged += bulk_air;
    }

    /// Notes a frame of bulk. `is_check`: whether it asks if the teammate is still there.
    pub fn send_bulk(&mut self, now: Time, air: Duration, is_check: bool) {
        (self.last_bulk, self.unanswered, self.is_checked) = (now, self.unanswered + air, is_check);
    }

    /// Whether it may be sent more bulk before it is heard again. `window`: how many seconds of it.
    pub fn has_window(&self, window: f64) -> bool {
        !self.is_checked && self.unanswered.as_secs_f64() < window
    }

    /// Until when the radio is busy with its bulk, if it has left. A window that is not answered may mean that.
    pub fn stalled_until(&self, window: f64) -> Time {
        if self.has_window(window) {
            Time::ZERO
        } else {
            self.last_bulk + self.unanswered.mul_f64(VAIN_TRIES)
        }
    }
}

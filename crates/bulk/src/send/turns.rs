//! Gives a turn to the bytes that never make the best mix.
//!
//! The best mix serves the most listeners. So what one listener lacks can wait for as long as others lack anything, which
//! beside a busy key is for ever.
//!
//! Invariant: beyond a bounded overdraft, turns take a fixed share of the bytes, and only in the most urgent class on offer.

use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

use super::offer::Offer;
use crate::{Bulk, Context, View};

/// How long bytes wait for a place in the best mix. Most find one by then, at no cost to others.
const PATIENCE: Duration = Duration::from_secs(5);
/// All turns together get one byte for this many of the best mixes. `journal/turns.md` has what that costs.
const BEST_BYTES: i64 = 31;
/// A listener that lacks no more of a run than this is soon done with it. Such a run goes before the backlogs, as if those had
/// been sent this many bytes more, or had waited for so much less.
const SHORT_BYTES: u64 = 16 << 10;
const HEAD_START: Duration = Duration::from_secs(30);

/// One listener's wait for the first bytes that this node should send it of one run.
#[derive(Clone, Copy)]
pub struct TurnWait {
    due: Time,
    /// What turns have sent it. The least served goes next, so a short record passes any number of backlogs.
    bytes: u64,
}

impl View {
    /// How much `node` lacks of the run's first `top` bytes at most.
    fn lacked(&self, top: u64, node: NodeId) -> u64 {
        top.saturating_sub(self.nodes[node.index()].prefix)
    }

    /// Of the runs that are not on offer to `listeners`, that with the lowest rank is the guest.
    pub(super) fn guest_rank(&self, top: u64, listeners: NodeSet) -> Time {
        let is_short = listeners.iter().any(|node| (1..=SHORT_BYTES).contains(&self.lacked(top, node)));
        self.guest_at + if is_short { Duration::ZERO } else { HEAD_START }
    }

    /// Notes for which of `listeners` the survey has bytes. `is_overdue`: they have been passed over already.
    pub(super) fn note_waiting(&mut self, now: Time, listeners: NodeSet, is_overdue: bool) {
        let due = if is_overdue { now } else { now + PATIENCE };
        for node in listeners.iter() {
            let wait = &mut self.nodes[node.index()].wait;
            let TurnWait { due: before, bytes } = wait.unwrap_or(TurnWait { due, bytes: 0 });
            *wait = self.survey.served.contains(node).then_some(TurnWait { due: due.min(before), bytes });
        }
    }
}

impl Bulk {
    /// The offer that the next mix is to be grown around, if it is any listener's turn.
    pub(super) fn next_turn(&self, cx: &Context, offers: &[Offer]) -> Option<(usize, NodeId)> {
        let leaders =
            || offers.iter().enumerate().filter(|(_, offer)| offer.leads && !offer.range.is_empty());
        let class = leaders().map(|(_, offer)| offer.class).min()?;
        let waits = leaders().filter(|(_, offer)| offer.class == class).flat_map(|(index, offer)| {
            let nodes = &self.views[offer.run as usize].nodes;
            offer.first_for.iter().filter_map(move |node| Some((nodes[node.index()].wait?, index, node)))
        });
        let due = waits.filter(|(wait, ..)| wait.due <= cx.now).filter_map(|(wait, index, node)| {
            let no = offers[index].run;
            let lacked = self.views[no as usize].lacked(cx.store[no].top(), node).min(SHORT_BYTES);
            // A sender with little air takes long to make up for one full frame, so a short rest may overdraw.
            let overdraft = BEST_BYTES * (SHORT_BYTES - lacked) as i64;
            (self.turn_credit + overdraft >= 0).then_some((wait.bytes + lacked, wait.due, index, node))
        });
        due.min().map(|(.., index, node)| (index, node))
    }

    /// Notes that a mix has carried the first `bytes` of a run for `nodes`.
    pub(super) fn note_first_sent(
        &mut self,
        now: Time,
        no: RunNo,
        nodes: NodeSet,
        bytes: usize,
        is_turn: bool,
    ) {
        for node in nodes.iter() {
            let wait = &mut self.views[no as usize].nodes[node.index()].wait;
            *wait =
                wait.filter(|_| is_turn).map(|wait| TurnWait { bytes: wait.bytes + bytes as u64, ..wait });
        }
        self.views[no as usize].guest_at = now;
    }

    /// Counts a mix of this many bytes. Turns cannot be saved up.
    pub(super) fn count_mix(&mut self, bytes: usize, is_turn: bool) {
        let change = if is_turn { -BEST_BYTES * bytes as i64 } else { bytes as i64 };
        self.turn_credit = (self.turn_credit + change).min(0);
    }
}

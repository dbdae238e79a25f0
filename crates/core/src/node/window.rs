//! Holds back bulk that would only wait in this node's radio, on a radio without broadcast.
//!
//! A node cannot see its own queue, and hears too few frames to work it out. A record that is written behind a long
//! queue is late. So each frame has a *receipt* for the last frame that came the other way. The queue is first in, first
//! out, so all that was sent before that one has left too.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{MAX_NODES, NodeId, Time};

use super::Node;
use super::outlet::Outlet;
use crate::schema::Schema;
use crate::tempo::{Tempo, ms};
use crate::wire::{COUNT_MASK, Draft, Item, Receipt, SEAL_BYTES};

/// A receipt is asked for after the air of this many bare frames, since it may take one. A slow radio asks sooner.
const ASK_FRAMES: u32 = 12;
const LONGEST_ASK_AIR: Duration = ms(30);
/// Bulk stops when this many times as much is unconfirmed, so that an answer has time to come.
const WINDOW_ASKS: u32 = 2;

/// Bulk goes only to a node that was heard within this time, or this many full frames. The radio repeats each frame for
/// a node that has left, and all its neighbours together could fill the channel for a second.
const LATELY: Duration = ms(100);
const LATELY_FRAMES: u32 = 5;

/// Bulk stops for what a frame's wait exceeds this by. A record needs a frame for each teammate, and they wait one
/// after another.
const BEARABLE_WAIT: Duration = ms(35);

pub struct Window {
    /// The frames that may still be in the radio, oldest first.
    frames: VecDeque<Sent>,
    peers: [Peer; MAX_NODES],
    /// When any node was last asked for a receipt.
    asked_at: Time,
    ask_air: Duration,
    full_frame: Duration,
}

/// A frame that has gone to the radio.
struct Sent {
    to: NodeId,
    count: u8,
    air: Duration,
    asks: bool,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    heard_at: Time,
    /// The receipt for its last frame, and whether it waits for that.
    receipt: Option<Receipt>,
    is_waiting: bool,
    /// The air of the frames for it that it has not confirmed, and of those since it was last asked to.
    unconfirmed: Duration,
    unasked: Duration,
    asked_at: Time,
}

impl Window {
    /// None unless the team has time-sensitive types and no broadcast.
    pub fn new(schema: &Schema, tempo: &Tempo) -> Option<Self> {
        (!schema.team.radio.broadcast && schema.has_urgent()).then(|| Self {
            frames: VecDeque::new(),
            peers: Default::default(),
            asked_at: Time::ZERO,
            ask_air: (tempo.airtime(SEAL_BYTES) * ASK_FRAMES).min(LONGEST_ASK_AIR),
            full_frame: tempo.full_frame,
        })
    }

    fn closed(&self, now: Time, node: NodeId, delay: Duration) -> Option<Time> {
        let peer = &self.peers[node.index()];
        let unconfirmed = peer.unconfirmed.max(self.frames.iter().map(|frame| frame.air).sum());
        let is_there = now <= peer.heard_at + LATELY.max(self.full_frame * LATELY_FRAMES);
        let answer_time = (self.full_frame + delay) * 2;
        // The longer it has ignored questions, the rarer they get.
        let again_at = peer.asked_at + (peer.asked_at - peer.heard_at) / 2;
        (unconfirmed >= self.ask_air * WINDOW_ASKS || !is_there)
            .then(|| self.asked_at.max(again_at) + answer_time)
    }

    /// Whether a frame of bulk that takes `air` should ask for a receipt.
    fn should_ask(&self, to: NodeId, air: Duration) -> bool {
        let unasked = self.frames.iter().rev().take_while(|frame| !frame.asks).map(|frame| frame.air).sum();
        self.peers[to.index()].unasked.max(unasked) + air >= self.ask_air
    }

    fn sent(&mut self, now: Time, frame: Sent) {
        let peer = &mut self.peers[frame.to.index()];
        peer.is_waiting = false;
        peer.unconfirmed += frame.air;
        peer.unasked += frame.air;
        if frame.asks {
            (peer.unasked, peer.asked_at, self.asked_at) = (Duration::ZERO, now, now);
        }
        // A receipt cannot tell more frames apart.
        if self.frames.len() == COUNT_MASK.into() {
            self.frames.pop_front();
        }
        self.frames.push_back(frame);
    }

    /// Notes a frame of `from`, for which this node will give `receipt`.
    /// Returns how long a frame of this node's waited, if its `items` bring news of that.
    fn heard(&mut self, now: Time, from: NodeId, receipt: Receipt, items: &[Item]) -> Option<Duration> {
        let peer = &mut self.peers[from.index()];
        (peer.heard_at, peer.receipt) = (now, Some(receipt));
        peer.is_waiting |= items.contains(&Item::AskReceipt);
        let Receipt { count, millis } = items.iter().find_map(|item| match item {
            Item::Receipt(receipt) => Some(*receipt),
            _ => None,
        })?;
        let place =
            self.frames.iter().position(|frame| (frame.to, frame.count & COUNT_MASK) == (from, count));
        self.frames.drain(..place.map_or(0, |place| place + 1));
        peer.unconfirmed = self.frames.iter().filter(|frame| frame.to == from).map(|frame| frame.air).sum();
        peer.unasked = peer.unasked.min(peer.unconfirmed);
        place.map(|_| Duration::from_millis(millis))
    }
}

impl Node {
    /// None if the window lets an outlet carry bulk. Otherwise, from when a frame may leave just to ask for a receipt.
    pub(super) fn closed_window(&self, now: Time, outlet: &Outlet) -> Option<Time> {
        self.window.as_ref()?.closed(now, outlet.to?, self.pacer.delay())
    }

    /// Whether an outlet's addressee has asked for a receipt, and not been sent one.
    pub(super) fn owes_receipt(&self, outlet: &Outlet) -> bool {
        self.window.as_ref().zip(outlet.to).is_some_and(|(window, to)| window.peers[to.index()].is_waiting)
    }

    /// Has a frame leave for `node`, as if it had asked. Greetings are otherwise far apart without broadcast.
    pub(super) fn answer_at_once(&mut self, node: NodeId) {
        if let Some(window) = &mut self.window {
            window.peers[node.index()].is_waiting = true;
        }
    }

    /// Adds a receipt, and asks for one if `must_ask` or if the `bulk` bytes that will follow call for it.
    /// Returns whether it asked.
    pub(super) fn fill_receipt(&self, index: usize, must_ask: bool, bulk: u64, draft: &mut Draft) -> bool {
        let Some((window, to)) = self.window.as_ref().zip(self.outlets[index].to) else { return false };
        if let Some(receipt) = window.peers[to.index()].receipt.filter(|_| self.links.heard.contains(to)) {
            draft.push(&Item::Receipt(receipt));
        }
        let size = (draft.bytes.total() + bulk).min(self.tempo.frame_bytes as u64) as usize;
        // On a lossy link it asks sooner, since the question or the answer may be lost.
        let margin = window.ask_air.mul_f64(2.0 * self.links.losses.share(to));
        let asks = must_ask || bulk > 0 && window.should_ask(to, self.real_airtime(size) + margin);
        if asks {
            draft.push(&Item::AskReceipt);
        }
        asks
    }

    /// Notes a frame of `size` bytes that is leaving an outlet.
    pub(super) fn enter_window(&mut self, now: Time, index: usize, size: usize, asks: bool) {
        let (outlet, air) = (&self.outlets[index], self.real_airtime(size));
        if let Some((window, to)) = self.window.as_mut().zip(outlet.to) {
            window.sent(now, Sent { to, count: outlet.count, air, asks });
        }
    }

    /// Notes a frame of `from` that had this `count`, and waited this long for the channel.
    pub(super) fn follow_window(
        &mut self,
        now: Time,
        from: NodeId,
        count: u8,
        wait: Duration,
        items: &[Item],
    ) {
        let Some(window) = &mut self.window else { return };
        let own_wait = window.heard(now, from, Receipt { count, millis: wait.as_millis() as u64 }, items);
        if let Some(wait) = own_wait {
            self.pacer.note_receipt(wait);
        }
        self.pacer.make_way(now, wait.max(own_wait.unwrap_or_default()).saturating_sub(BEARABLE_WAIT));
    }

    fn real_airtime(&self, size: usize) -> Duration {
        self.pacer.real_airtime(self.tempo.airtime(size))
    }
}

//! Tells a publisher that sends its messages again from a new one that has its id.
//!
//! Fast DDS makes a GID of the host, the process id and 16 random bits, so a program in a container now and then gets that of an
//! earlier run. A number that has been seen therefore proves no repeat. Only a message whose [`Mark`] is known does, and with it
//! the others of the same history.

use std::collections::{BTreeMap, VecDeque};

use crate::positions::{Life, Mark, Position, Positions, PublisherId};
use crate::senders::Message;

/// How many of a topic's last messages are known by their marks.
pub const RECENT: usize = 1 << 14;
/// For this many [ticks](Lives::tick) messages wait for a known one. A lost port and a heartbeat together take 9 s.
const DOUBT_TICKS: u32 = 12;

pub struct Lives {
    known: Positions,
    /// The last messages, newest first, each with the first of its publisher.
    recent: VecDeque<Life>,
    /// How many of them [`take_new`](Self::take_new) has yet to give.
    new: usize,
    has_history: bool,
    /// How far each history has got that is known to come again.
    replays: BTreeMap<PublisherId, i64>,
    doubts: BTreeMap<PublisherId, Doubt>,
}

/// Messages with numbers that have been seen. If they are an old history, a known one follows.
#[derive(Default)]
struct Doubt {
    messages: Vec<Message>,
    ticks: u32,
}

impl Lives {
    pub fn new(known: Positions, has_history: bool) -> Self {
        Self {
            known,
            recent: VecDeque::new(),
            new: 0,
            has_history,
            replays: BTreeMap::new(),
            doubts: BTreeMap::new(),
        }
    }

    /// Takes the marks that earlier runs have stored, from the oldest on.
    pub fn recall(&mut self, marks: Vec<Life>) {
        self.recent = marks.into_iter().rev().collect();
    }

    /// Takes note of a message whose life is known.
    pub fn note(&mut self, position: Position) {
        self.known.advance(position);
        self.recent.push_front(position.life);
        self.recent.truncate(RECENT);
        self.new = RECENT.min(self.new + 1);
    }

    /// The marks since the last call, from the oldest on.
    pub fn take_new(&mut self) -> Vec<Life> {
        self.recent.range(..std::mem::take(&mut self.new)).rev().copied().collect()
    }

    /// Makes the last `count` marks that were taken new again.
    pub fn put_back(&mut self, count: usize) {
        self.new = self.recent.len().min(self.new + count);
    }

    /// Gives the messages whose publishers are now known, each with that one's [`Life`].
    pub fn identify(&mut self, message: Message, is_hand_over: bool) -> Vec<Message> {
        if !message.is_counted {
            return vec![message];
        }
        let (publisher, mark) = (message.position.publisher, message.position.life.last);
        let held = self.doubts.get(&publisher).and_then(|it| it.messages.last()).map(|it| it.position.number);
        let is_past = self.known.get(publisher).is_some_and(|it| mark.number > it.life.last.number);
        let has_ended = held.is_some_and(|held| mark.number <= held || is_past);
        let mut messages = if has_ended { self.settle(publisher, false) } else { Vec::new() };
        let is_same = self.is_same(publisher, mark, is_hand_over);
        let looks_old = self.looks_old(&message);
        let doubt = self.doubts.entry(publisher).or_default();
        doubt.messages.push(message);
        if looks_old {
            // A history may take any time to come.
            doubt.ticks = 0;
        }
        if let Some(is_same) = is_same {
            messages.extend(self.settle(publisher, is_same));
        }
        messages
    }

    /// Whether the message is of the publisher that last had this id, if that can be told yet.
    fn is_same(&self, publisher: PublisherId, mark: Mark, is_hand_over: bool) -> Option<bool> {
        let Some(known) = self.known.get(publisher) else { return Some(false) };
        let Life { first, last } = known.life;
        if last.number == 0 {
            // A ledger without marks tells only when it was written.
            return Some(mark.number > known.number || mark.stamp <= last.stamp);
        }
        if mark.number > last.number {
            return Some(true);
        }
        if let Some(twin) = [first, last].into_iter().find(|it| it.number == mark.number) {
            return Some(twin == mark);
        }
        let is_replayed = self.replays.get(&publisher).is_some_and(|number| mark.number > *number);
        // Of two ROS nodes that listen, one can bring what the other has missed.
        let fills_gap = is_hand_over && mark.stamp <= last.stamp;
        if is_replayed || fills_gap {
            return Some(true);
        }
        let twin = self.recent.iter().find(|it| it.last.number == mark.number && it.first == first);
        twin.map(|twin| twin.last == mark).or((!self.has_history).then_some(false))
    }

    /// Whether it was stamped during the known life of its id. That is no proof, but a reason to wait for one.
    fn looks_old(&self, message: &Message) -> bool {
        let (known, mark) = (self.known.get(message.position.publisher), message.position.life.last);
        known.is_some_and(|it| (it.life.first.stamp..=it.life.last.stamp).contains(&mark.stamp))
    }

    fn settle(&mut self, publisher: PublisherId, is_same: bool) -> Vec<Message> {
        let mut messages = self.doubts.remove(&publisher).unwrap_or_default().messages;
        let mut life = self.known.get(publisher).filter(|_| is_same).map(|it| it.life);
        for Message { position, .. } in &mut messages {
            let life = life.get_or_insert(position.life);
            position.life.first = life.first;
            if self.has_history && position.number < life.last.number {
                self.replays.insert(publisher, position.number);
                self.known.advance(*position);
            } else {
                self.replays.remove(&publisher);
                self.note(*position);
            }
        }
        messages
    }

    /// Call it once a second. Gives the messages that nothing has proved to be repeats in time.
    pub fn tick(&mut self) -> Vec<Message> {
        self.doubts.values_mut().for_each(|doubt| doubt.ticks += 1);
        self.release(DOUBT_TICKS)
    }

    /// Gives all messages that are in doubt. The next run may not get them again.
    pub fn finish(&mut self) -> Vec<Message> {
        self.release(0)
    }

    fn release(&mut self, ticks: u32) -> Vec<Message> {
        let due: Vec<_> = self.doubts.iter().filter(|(_, it)| it.ticks >= ticks).map(|(id, _)| *id).collect();
        due.into_iter().flat_map(|publisher| self.settle(publisher, false)).collect()
    }
}

//! Tells a publisher that sends its messages again from a new one that has its id.
//!
//! Fast DDS makes a GID of the host, the process id and 16 random bits, so a program in a container now and then gets that of an
//! earlier run. A number that has been seen therefore proves no repeat. Only a message whose [`Mark`] is known does, and with it
//! the others of the same history.

use std::collections::BTreeMap;

use crate::marks::{Marks, Update};
use crate::positions::{Life, Mark, Position, Positions, PublisherId};
use crate::senders::Message;

/// For this many [ticks](Lives::tick) messages wait for a known one. A lost port and a heartbeat together take 9 s.
const DOUBT_TICKS: u32 = 12;
/// Those that look old wait until their publisher has been out of the graph for this many. It may only be frozen.
const ABSENCE_TICKS: u32 = 600;
/// Or until it has been in the graph and silent for this many, which outlasts a lease. Its history has then ended short of a known message.
const SILENCE_TICKS: u32 = 60;

pub struct Lives<'a> {
    topic: &'a str,
    known: Positions,
    pub marks: Marks,
    has_history: bool,
    /// How far each history has got that is known to come again.
    replays: BTreeMap<PublisherId, i64>,
    doubts: BTreeMap<PublisherId, Doubt>,
}

/// Messages with numbers that have been seen. If they are an old history, a known one follows.
#[derive(Default)]
struct Doubt {
    messages: Vec<Message>,
    /// The ticks since one last looked old, or since their publisher came or went.
    ticks: u32,
    is_listed: bool,
    /// Whether the stamp of one suits the known life of its id. That is no proof, but a reason to wait for one.
    looks_old: bool,
}

impl<'a> Lives<'a> {
    pub fn new(topic: &'a str, known: Positions, has_history: bool) -> Self {
        Self {
            topic,
            known,
            marks: Marks::default(),
            has_history,
            replays: BTreeMap::new(),
            doubts: BTreeMap::new(),
        }
    }

    /// Takes note of a message whose life is known.
    pub fn note(&mut self, position: Position) {
        self.known.advance(position);
        if self.has_history {
            self.marks.note(position.life);
        }
    }

    /// What the file of marks lacks.
    pub fn update_marks(&mut self) -> Update {
        self.marks.update(&self.known)
    }

    /// Gives the messages whose publishers are now known, each with that one's [`Life`].
    pub fn identify(&mut self, message: Message, is_hand_over: bool) -> Vec<Message> {
        if !message.is_counted {
            return vec![message];
        }
        let (publisher, mark) = (message.position.publisher, message.position.life.last);
        let looks_old = self.looks_old(&message);
        if let Some(doubt) = self.doubts.get_mut(&publisher).filter(|it| looks_old && it.is_listed) {
            // A history may take any time to come.
            doubt.ticks = 0;
        }
        let held = self.doubts.get(&publisher).map_or(&[][..], |it| &it.messages);
        // A history begins again for each new subscription, and after its publisher's lease.
        let twin = held.binary_search_by_key(&mark.number, |it| it.position.number);
        if twin.is_ok_and(|index| held[index].position.life.last == mark) {
            return Vec::new();
        }
        let held = held.last().map(|it| it.position.number);
        let is_past = self.known.get(publisher).is_some_and(|it| mark.number > it.life.last.number);
        let has_ended = held.is_some_and(|held| mark.number <= held || is_past);
        let mut messages = if has_ended { self.give_up(publisher) } else { Vec::new() };
        let is_same = self.is_same(publisher, mark, is_hand_over);
        let doubt = self.doubts.entry(publisher).or_default();
        doubt.messages.push(message);
        doubt.looks_old |= looks_old;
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
        self.marks.get(first, mark.number).map(|twin| twin == mark).or((!self.has_history).then_some(false))
    }

    fn looks_old(&self, message: &Message) -> bool {
        let Some(known) = self.known.get(message.position.publisher) else { return false };
        let (Life { first, last }, mark) = (known.life, message.position.life.last);
        // A history never reaches further back than when it first came.
        mark.number >= first.number && (first.stamp..=last.stamp).contains(&mark.stamp)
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

    /// Call it once a second. Gives the messages for which no proof is to be expected.
    pub fn tick(&mut self) -> Vec<Message> {
        for (publisher, doubt) in &mut self.doubts {
            let was_listed = std::mem::replace(&mut doubt.is_listed, self.known.is_listed(*publisher));
            doubt.ticks = if doubt.looks_old && doubt.is_listed != was_listed { 0 } else { doubt.ticks + 1 };
        }
        self.release(|doubt| match (doubt.looks_old, doubt.is_listed) {
            (false, _) => doubt.ticks >= DOUBT_TICKS,
            (true, true) => doubt.ticks >= SILENCE_TICKS,
            (true, false) => doubt.ticks >= ABSENCE_TICKS,
        })
    }

    /// The messages that are in doubt. The next run may not get them again.
    pub fn doubted(&self) -> impl Iterator<Item = &Message> {
        self.doubts.values().flat_map(|doubt| &doubt.messages)
    }

    /// Gives all messages that are in doubt.
    pub fn finish(&mut self) -> Vec<Message> {
        self.release(|_| true)
    }

    fn release(&mut self, is_due: impl Fn(&Doubt) -> bool) -> Vec<Message> {
        let due: Vec<_> = self.doubts.iter().filter(|(_, it)| is_due(it)).map(|(id, _)| *id).collect();
        due.into_iter().flat_map(|publisher| self.give_up(publisher)).collect()
    }

    /// Takes the doubted messages for a new publisher's, since a repeat is better than a loss.
    fn give_up(&mut self, publisher: PublisherId) -> Vec<Message> {
        if let Some(Doubt { messages, looks_old: true, .. }) = self.doubts.get(&publisher) {
            let (count, topic) = (messages.len(), self.topic);
            tracing::warn!(
                "{count} messages of {topic} may be saved twice, as their history has broken off for good"
            );
        }
        self.settle(publisher, false)
    }
}

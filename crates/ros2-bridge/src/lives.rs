//! Tells a publisher that sends its messages again from a new one that has its id.
//!
//! Fast DDS makes a GID of the host, the process id and 16 random bits, so a program in a container now and then gets that of an
//! earlier run. A number that has been seen therefore proves no repeat. Only a message whose [`Mark`] is known does, and with it
//! the others of the same history.
//!
//! Where marks are lacking, messages that may be old are saved only on proof that they are new: a mark that differs, or a payload
//! that the node's log lacks. No timer decides it. If no proof can come any more, they are [set aside](crate::doubts).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::marks::{Marks, Update};
use crate::positions::{Life, Mark, Position, Positions, PublisherId};
use crate::reach::{Reach, Reaches};
use crate::senders::Message;

/// For this many [ticks](Lives::tick) messages wait for a known one. A lost port and a heartbeat together take 9 s.
const DOUBT_TICKS: u32 = 12;
/// Those that look old are set aside once their publisher has been out of the graph for this many. It may only be frozen.
const ABSENCE_TICKS: u32 = 600;
/// The log tells of them this many after the first came.
const SILENCE_TICKS: u32 = 60;

pub struct Lives<'a> {
    topic: &'a str,
    known: Positions,
    pub marks: Marks,
    pub reaches: Reaches,
    has_history: bool,
    /// How far each history has got that is known to come again.
    replays: BTreeMap<PublisherId, i64>,
    doubts: BTreeMap<PublisherId, Doubt>,
    /// The messages that nothing can prove old or new any more, until they are in files.
    pub unsure: Vec<Message>,
}

/// Messages with numbers that have been seen. If they are an old history, a known one follows.
#[derive(Default)]
struct Doubt {
    messages: Vec<Message>,
    /// The ticks since the first came, the node was asked about them, or their publisher came or went.
    ticks: u32,
    /// The ticks since the first came.
    age: u32,
    is_listed: bool,
    /// Whether the stamp of one suits the known life of its id. That is no proof, but a reason to wait for one.
    looks_old: bool,
    /// About how many of them the node has been asked.
    asked: usize,
    /// The messages with this id that came after their history had ended. They wait for the node's answer.
    behind: Vec<Message>,
}

impl Doubt {
    fn awaits_answer(&self) -> bool {
        self.looks_old && self.asked < self.messages.len()
    }
}

/// Does the node lack one of these payloads, though it has all that the bridge has saved of the topic?
pub struct Question {
    pub publisher: PublisherId,
    pub payloads: Vec<Bytes>,
    first: Position,
    count: usize,
}

impl<'a> Lives<'a> {
    pub fn new(topic: &'a str, known: Positions, has_history: bool) -> Self {
        Self {
            topic,
            known,
            marks: Marks::default(),
            reaches: Reaches::new(),
            has_history,
            replays: BTreeMap::new(),
            doubts: BTreeMap::new(),
            unsure: Vec::new(),
        }
    }

    /// Takes note of a message whose life is known.
    pub fn note(&mut self, position: Position) {
        let Life { first, last } = position.life;
        let known = self.known.get(position.publisher).filter(|it| it.life.first == first);
        self.known.advance(position);
        match known {
            Some(known) if last.stamp < known.life.last.stamp => {
                self.note_reach(first, Reach::of(known.life, &self.reaches).with(last));
            }
            None if !self.has_history && first.number > 1 => self.note_reach(first, Reach::before(first)),
            _ => {}
        }
        if known.is_some_and(|it| position.number > it.number + 1) {
            self.note_loss(Position { number: position.number - 1, ..position });
        }
        if self.has_history {
            self.marks.note(position.life);
        }
    }

    /// The node will never have this message, so it proves nothing if its log lacks that.
    pub fn note_loss(&mut self, Position { number, life, .. }: Position) {
        self.note_reach(life.first, Reach::of(life, &self.reaches).lacking(number));
    }

    fn note_reach(&mut self, first: Mark, reach: Reach) {
        if self.reaches.insert(first, reach).is_none() {
            let firsts: BTreeSet<_> = self.known.iter().map(|it| it.life.first).collect();
            self.reaches.retain(|first, _| firsts.contains(first));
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
        let held = self.doubts.get(&publisher).map_or(&[][..], |it| &it.messages);
        // A history begins again for each new subscription, and after its publisher's lease.
        let twin = held.binary_search_by_key(&mark.number, |it| it.position.number);
        if twin.is_ok_and(|index| held[index].position.life.last == mark) {
            return Vec::new();
        }
        let held = held.last().map(|it| it.position.number);
        let is_past = self.known.get(publisher).is_some_and(|it| mark.number > it.life.last.number);
        let has_ended = held.is_some_and(|held| mark.number <= held || is_past);
        let mut messages = match self.doubts.get_mut(&publisher) {
            Some(doubt) if has_ended && doubt.awaits_answer() || !doubt.behind.is_empty() => {
                doubt.behind.push(message);
                return Vec::new();
            }
            _ if has_ended => self.end(publisher),
            _ => Vec::new(),
        };
        let looks_old = self.looks_old(publisher, mark);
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

    fn looks_old(&self, publisher: PublisherId, mark: Mark) -> bool {
        self.known.get(publisher).is_some_and(|known| Reach::of(known.life, &self.reaches).has(mark))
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

    /// Call it once a second. Gives the messages that no known one has followed, and that do not look old.
    pub fn tick(&mut self) -> Vec<Message> {
        for (publisher, doubt) in &mut self.doubts {
            let was_listed = std::mem::replace(&mut doubt.is_listed, self.known.is_listed(*publisher));
            doubt.ticks = if doubt.looks_old && doubt.is_listed != was_listed { 0 } else { doubt.ticks + 1 };
            doubt.age += 1;
            if doubt.age == SILENCE_TICKS {
                let (count, topic) = (doubt.messages.len(), self.topic);
                tracing::warn!(
                    "{count} messages of {topic} wait until their publisher goes on, as it is unknown whether they are saved already"
                );
            }
        }
        self.release(|doubt| match doubt.looks_old {
            false => doubt.ticks >= DOUBT_TICKS,
            true => doubt.ticks >= ABSENCE_TICKS && !doubt.is_listed && !doubt.awaits_answer(),
        })
    }

    /// The publishers about whose messages the node is to be asked now.
    pub fn questionable(&self) -> impl Iterator<Item = PublisherId> {
        let is_due = |it: &Doubt| it.awaits_answer() && (it.ticks >= DOUBT_TICKS || !it.behind.is_empty());
        self.doubts.iter().filter(move |(_, doubt)| is_due(doubt)).map(|(publisher, _)| *publisher)
    }

    pub fn question(&self, publisher: PublisherId) -> Option<Question> {
        let messages = &self.doubts.get(&publisher)?.messages;
        let first = self.known.get(publisher).map_or(0, |it| Reach::of(it.life, &self.reaches).whole_from);
        let known = messages.iter().filter(|it| it.position.number >= first);
        let payloads = known.map(|it| it.payload.clone()).collect();
        Some(Question { publisher, payloads, first: messages[0].position, count: messages.len() })
    }

    /// Gives the messages that the answer has settled.
    pub fn answer(&mut self, question: &Question, lacks_one: bool, is_hand_over: bool) -> Vec<Message> {
        let doubt = self.doubts.get_mut(&question.publisher);
        let Some(doubt) = doubt.filter(|it| it.messages[0].position == question.first) else {
            return Vec::new();
        };
        (doubt.asked, doubt.ticks) = (question.count, 0);
        let behind = std::mem::take(&mut doubt.behind);
        let mut messages = if lacks_one { self.settle(question.publisher, false) } else { Vec::new() };
        messages.extend(behind.into_iter().flat_map(|it| self.identify(it, is_hand_over)));
        messages
    }

    /// The messages that are in doubt. The next run may not get them again.
    pub fn doubted(&self) -> impl Iterator<Item = &Message> {
        self.doubts.values().flat_map(|doubt| doubt.messages.iter().chain(&doubt.behind))
    }

    /// Gives the doubted messages that do not look old, and has the node asked about the others at once.
    pub fn finish(&mut self) -> Vec<Message> {
        self.doubts.values_mut().for_each(|doubt| doubt.ticks = DOUBT_TICKS);
        self.release(|doubt| !doubt.looks_old)
    }

    fn release(&mut self, is_due: impl Fn(&Doubt) -> bool) -> Vec<Message> {
        let due: Vec<_> = self.doubts.iter().filter(|(_, it)| is_due(it)).map(|(id, _)| *id).collect();
        due.into_iter().flat_map(|publisher| self.end(publisher)).collect()
    }

    /// No known message will follow the doubted ones. Gives them, unless they look old.
    fn end(&mut self, publisher: PublisherId) -> Vec<Message> {
        if !self.doubts.get(&publisher).is_some_and(|it| it.looks_old) {
            return self.settle(publisher, false);
        }
        self.unsure.extend(self.doubts.remove(&publisher).unwrap_or_default().messages);
        Vec::new()
    }
}

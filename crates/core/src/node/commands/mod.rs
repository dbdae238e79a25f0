//! The handshake before a command is handed over: its robot asks, and its caller releases it to that one boot.
//!
//! `rille-commands` says which commands to ask for. This keeps both sides' state, and carries their words.
//!
//! Invariant: a question or an answer leaves only after the commit that has its effect on the disk, and has outdated every backup.

mod callers;
mod courier;
mod faults;
mod questions;
mod releases;

use std::collections::BTreeMap;
use std::time::Duration;

use rille_store::{Section, Store};
use rille_types::{BootId, NodeId, Time, TypeId};
use rille_wire::{CommandRange, Handshake, HandshakeItem, RobotsPast};

use self::callers::Callers;
pub use self::callers::SentCommand;
use self::courier::Courier;
use self::faults::FaultWatch;
use self::questions::QuestionLog;
use self::releases::Released;
use super::Node;
use crate::{Notice, RecordId, SubscriptionId};

/// Each hop rounds a handshake's life down to seconds, so it gets this much more.
const SPARE_LIFE: Duration = Duration::from_secs(30);

/// A robot's question to a caller. It takes the place of the last, and gives back what that had beyond its range.
pub struct Question {
    /// The commands that this boot wants. It hands over no earlier one from now on.
    pub range: CommandRange,
    /// Another boot of the caller, if a command of that has been handed over which seems to be later than these.
    pub served: Option<BootId>,
    /// When the answer is of no more use.
    pub until: Time,
    /// Whether it goes to a distant caller by every way.
    pub is_flooded: bool,
    /// It is said to be readable when an answer has come.
    pub reader: SubscriptionId,
}

/// A caller's answer.
pub struct Release {
    /// The number of its question.
    pub serial: u64,
    /// The commands that this boot may hand over. No more of those before them will be released, and those after them need another question.
    pub range: CommandRange,
    /// Set if the caller has restarted since it made them, and so may have forgotten an earlier release: a boot of this node that had begun by then.
    pub made_after: Option<BootId>,
}

pub struct CommandState {
    pub courier: Courier,
    faults: FaultWatch,
    callers: BTreeMap<(TypeId, NodeId), AskedCaller>,
    waiting: Callers,
    /// The questions whose next command has a caller that is yet to come, each with the end of its life.
    deferred: BTreeMap<(TypeId, NodeId), (Handshake, Time)>,
    /// What waits for the next commit, and for the running one, each with the end of its life.
    staged: Vec<(Handshake, Time)>,
    committing: Vec<(Handshake, Time)>,
    is_stopping: bool,
}

/// A caller that this boot has asked.
struct AskedCaller {
    questions: QuestionLog,
    serial: u64,
    reader: SubscriptionId,
    answer: Option<Release>,
}

impl CommandState {
    pub fn load(store: &mut Store) -> Self {
        Self {
            courier: Courier::default(),
            faults: FaultWatch::load(store),
            callers: BTreeMap::new(),
            waiting: Callers::default(),
            deferred: BTreeMap::new(),
            staged: Vec::new(),
            committing: Vec::new(),
            is_stopping: false,
        }
    }
}

impl Node {
    /// Asks a caller for commands. Returns the question's number, which rises.
    pub fn ask_for_commands(&mut self, now: Time, kind: TypeId, caller: NodeId, question: Question) -> u64 {
        assert!(!self.commands.is_stopping, "a boot that has noted its stop asks for commands");
        let Question { range, served, until, is_flooded, reader } = question;
        let asked = self.commands.callers.entry((kind, caller)).or_insert_with(|| AskedCaller {
            questions: saved_questions(&self.store, kind, caller).inherited(),
            serial: 0,
            reader,
            answer: None,
        });
        asked.serial += 1;
        let (serial, past) =
            (asked.serial, RobotsPast { served, ..asked.questions.note_question(range.boot, range.last) });
        self.store.save(Section::Commands, &questions_key(&self.store, kind, caller), &asked.questions);
        let (robot, asker, past) = (self.store.me, self.store.boot, Some(past));
        let question =
            Handshake { kind, caller, robot, asker, serial, range, past, made_after: None, is_flooded };
        self.send_after_commit(now, question, until + SPARE_LIFE);
        serial
    }

    /// Takes a caller's latest answer.
    pub fn take_release(&mut self, kind: TypeId, caller: NodeId) -> Option<Release> {
        self.commands.callers.get_mut(&(kind, caller))?.answer.take()
    }

    /// Notes that a released command is being handed over.
    pub fn note_hand_over(&mut self, command: RecordId) {
        let asked = self.commands.callers.get_mut(&(command.kind, command.origin));
        asked.expect("a released command was asked for").questions.note_hand_over(command.boot, command.seq);
    }

    /// The last command of a caller's boot that this node knows that it has handed over, or 0.
    pub fn last_hand_over(&self, kind: TypeId, caller: NodeId, boot: BootId) -> u64 {
        match self.commands.callers.get(&(kind, caller)) {
            Some(asked) => asked.questions.passed(boot),
            None => saved_questions(&self.store, kind, caller).passed(boot),
        }
    }

    /// Whether no boot of a robot can have handed over a command of this node's so far. Only the boot that has sent it can be sure.
    pub fn is_unreleased(&self, command: RecordId, robot: NodeId) -> bool {
        let released: Option<Released> =
            self.store.load(Section::Commands, &released_key(&self.store, command.kind, robot));
        (command.origin, command.boot) == (self.store.me, self.store.boot)
            && released.is_none_or(|it| it.boot != command.boot || it.last < command.seq)
    }

    /// Whether this boot has been [flushed](Self::flush), and so must neither ask for commands nor hand any over.
    pub fn is_stopping(&self) -> bool {
        self.commands.is_stopping
    }

    pub(super) fn note_clean_stop(&mut self) {
        if !std::mem::replace(&mut self.commands.is_stopping, true) {
            for (&(kind, caller), asked) in &mut self.commands.callers {
                asked.questions.note_clean_stop(self.store.boot);
                let key = questions_key(&self.store, kind, caller);
                self.store.save(Section::Commands, &key, &asked.questions);
            }
        }
    }

    pub(super) fn begin_commands_commit(&mut self, now: Time) {
        // This also has the running time saved until a fault's commands have expired.
        self.command_memory(now);
        self.commands.committing = std::mem::take(&mut self.commands.staged);
        if !self.commands.committing.is_empty() {
            self.store.end_lease();
        }
    }

    pub(super) fn finish_commands_commit(&mut self, now: Time) {
        self.commands.waiting.note_commit(now);
        for (handshake, until) in std::mem::take(&mut self.commands.committing) {
            if handshake.addressee() == self.store.me {
                self.follow_handshake(now, handshake, until);
            } else {
                self.commands.courier.hold(self.store.me, &handshake, until);
            }
        }
    }

    pub(super) fn take_handshake(&mut self, now: Time, radio: usize, from: NodeId, mut item: HandshakeItem) {
        let Handshake { kind, caller, robot, .. } = item.handshake;
        let is_listed = [caller, robot].iter().all(|node| self.schema.team.everyone().contains(*node));
        let kind = self.links[radio].session(from).kinds.ours(&self.schema, kind);
        if let Some(kind) = kind.filter(|_| is_listed) {
            item.handshake.kind = kind;
            if self.commands.courier.hear(now, self.store.me, radio, from, &item) {
                self.follow_handshake(now, item.handshake, now + item.life);
            }
        }
    }

    /// Forgets the calls that are over, and stops waiting for callers that have not come.
    pub(super) fn sweep_commands(&mut self, now: Time) {
        self.commands.courier.sweep(now);
        self.commands.waiting.sweep(now);
        self.answer_deferred_questions(now);
    }

    fn answer_deferred_questions(&mut self, now: Time) {
        for (question, until) in std::mem::take(&mut self.commands.deferred).into_values() {
            if now < until {
                self.follow_handshake(now, question, until);
            }
        }
    }

    fn follow_handshake(&mut self, now: Time, handshake: Handshake, until: Time) {
        let Handshake { kind, caller, asker, serial, range, made_after, .. } = handshake;
        if let Some(past) = &handshake.past {
            if let Some((range, made_after)) = self.release(now, &handshake, past, until) {
                self.send_after_commit(
                    now,
                    Handshake { range, past: None, made_after, ..handshake },
                    until + SPARE_LIFE,
                );
            }
        } else if asker == self.store.boot
            && let Some(asked) = self.commands.callers.get_mut(&(kind, caller))
        {
            if range.first <= range.last {
                asked.questions.note_release();
            }
            asked.answer = Some(Release { serial, range, made_after });
            self.notices.push_back(Notice::Readable(asked.reader));
        }
    }

    /// Stages the answer to a question, unless that is out of date or must wait for a caller.
    fn release(
        &mut self,
        now: Time,
        question: &Handshake,
        past: &RobotsPast,
        until: Time,
    ) -> Option<(CommandRange, Option<BootId>)> {
        let (key, boot) = (released_key(&self.store, question.kind, question.robot), question.range.boot);
        let last: Option<Released> = self.store.load(Section::Commands, &key);
        if last.as_ref().is_some_and(|last| last.has_overtaken(question)) {
            return None;
        }
        let boots = self.releasing_boots(now, question.kind);
        let place = |boot| boots.iter().position(|each| *each == boot);
        let is_own_boot = boot == self.store.boot;
        // A boot that this disk does not know has come after it.
        let is_overtaken = !is_own_boot && past.served.is_some_and(|served| place(served).is_none());
        if place(boot).is_none()
            || place(boot) < last.as_ref().and_then(|last| place(last.boot))
            || is_overtaken
        {
            return Some((CommandRange { first: CommandRange::END, ..question.range }, None));
        }
        let mut released = last.filter(|it| it.boot == boot).unwrap_or_else(|| Released::nothing(question));
        let (first, topic) =
            (released.first_for(question, past, is_own_boot), (question.kind, question.robot));
        let Some(awaited) = self.commands.waiting.awaited(now, question, first, is_own_boot) else {
            self.commands.deferred.insert(topic, (question.clone(), until));
            return None;
        };
        self.commands.deferred.remove(&topic);
        let range = released.answer(question, past, awaited.numbers);
        self.store.save(Section::Commands, &key, &released);
        Some((range, awaited.made_after))
    }

    fn send_after_commit(&mut self, now: Time, handshake: Handshake, until: Time) {
        self.commands.staged.push((handshake, until));
        self.commits.within(now, Duration::ZERO);
    }
}

fn saved_questions(store: &Store, kind: TypeId, caller: NodeId) -> QuestionLog {
    store.load(Section::Commands, &questions_key(store, kind, caller)).unwrap_or_default()
}

fn questions_key(store: &Store, kind: TypeId, caller: NodeId) -> Vec<u8> {
    [released_key(store, kind, caller), vec![0]].concat()
}

fn released_key(store: &Store, kind: TypeId, robot: NodeId) -> Vec<u8> {
    [&store.type_prefix(kind)[..], &[robot.0]].concat()
}

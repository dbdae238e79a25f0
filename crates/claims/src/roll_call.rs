//! Finding out whether a node is dead, before it is retired.
//!
//! The caller's node asks the whole team. The node in question answers for itself. Every other one listens for it, and then
//! testifies whether it has heard it, and who its own neighbours are. These are claim messages, so they cross any relay.
//!
//! Invariant: a retirement begins only once a majority of the voters, and every neighbour of each witness, have testified to
//! silence since the call. A missing answer is never taken for silence.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time};
use serde::{Deserialize, Serialize};

use crate::wire::Item;
use crate::{Claims, Objection, Outcome};

/// The last frames of a node that has just been stopped may be on their way for this long.
const LAST_FRAMES: Duration = Duration::from_secs(1);
/// No running node is silent for over five seconds.
const LISTENING: Duration = Duration::from_secs(6);
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// A longer time between two looks may be a pause or a sleep, in which the node has not listened.
const LONGEST_LOOK: Duration = Duration::from_secs(1);
/// A witness may restart or drive off before it answers, so the question is repeated at gaps that double between these.
const FIRST_GAP: Duration = Duration::from_secs(20);
const LONGEST_GAP: Duration = Duration::from_secs(160);

/// What the host's links and log say of a teammate.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// When its last frame came, unless its link is down.
    pub heard_at: Option<Time>,
    /// The bytes of its records that are known to exist and have not arrived.
    pub missing: u64,
}

/// One node's answer to a roll call.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub enum Testimony {
    /// It has not heard the node. These are its neighbours.
    Silence(NodeSet),
    Objection(Objection),
}

/// Names a question: its asker, that one's boot, and a number that rises within the boot.
pub type Question = (NodeId, BootId, u32);

/// This node's open question about a teammate.
#[derive(Clone, Debug, Hash)]
pub struct RollCall {
    pub calls: Vec<u64>,
    /// Answers to earlier questions are from before the newest call.
    first: u32,
    /// The witnesses of silence, with their neighbours.
    witnesses: BTreeMap<NodeId, NodeSet>,
    ask_at: Time,
    gap: Duration,
}

/// This node's listening on behalf of a question.
#[derive(Clone, Debug, Hash)]
struct Vigil {
    number: u32,
    began: Time,
    unbroken_since: Time,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Witness {
    /// The number of this boot's last question.
    asked: u32,
    /// By the node in question, the asker and its boot.
    vigils: BTreeMap<(NodeId, NodeId, BootId), Vigil>,
    looked_at: Time,
    unsaid_questions: Vec<(NodeId, u32)>,
    unsaid_answers: Vec<(NodeId, Question, Testimony)>,
    /// The hails that it has yet to answer.
    pub unsaid_presences: Vec<Question>,
}

impl Witness {
    pub fn has_unsaid(&self) -> bool {
        !self.unsaid_answers.is_empty() || !self.unsaid_presences.is_empty()
    }

    pub fn say(&mut self, items: &mut Vec<Item>) {
        items.extend(self.unsaid_questions.drain(..).map(|(node, number)| Item::RollCall(node, number)));
        items.extend(self.unsaid_presences.drain(..).map(Item::Present));
        let answers = self.unsaid_answers.drain(..);
        items.extend(answers.map(|(node, question, testimony)| Item::Testimony(node, question, testimony)));
    }
}

impl Claims {
    /// Starts a call that is a [`Request::Retire`](crate::Request::Retire) unless it ends in [`Outcome::Spared`].
    pub fn retire_if_dead(&mut self, now: Time, call: u64, node: NodeId) {
        self.wake(now);
        let mut calls = self.calls.roll_calls.remove(&node).map_or_else(Vec::new, |earlier| earlier.calls);
        calls.push(call);
        let (first, witnesses) = (self.witness.asked + 1, BTreeMap::new());
        self.calls.roll_calls.insert(node, RollCall { calls, first, witnesses, ask_at: now, gap: FIRST_GAP });
    }

    /// When [`look`](Self::look) is next due.
    pub fn looks_at(&self) -> Time {
        let is_idle = self.witness.vigils.is_empty() && self.calls.roll_calls.is_empty();
        if is_idle { Time::NEVER } else { (self.witness.looked_at + LOOK_PERIOD).max(self.now) }
    }

    /// Takes what the host hears: its two-way `neighbours`, and a sighting of each node in question.
    pub fn look(&mut self, now: Time, neighbours: NodeSet, mut sight: impl FnMut(NodeId) -> Sighting) {
        let was_away = now > std::mem::replace(&mut self.witness.looked_at, now) + LONGEST_LOOK;
        for (key @ (node, asker, boot), mut vigil) in take(&mut self.witness.vigils) {
            if was_away {
                vigil.unbroken_since = now;
            }
            let testimony = match sight(node) {
                Sighting { heard_at: Some(at), .. } if at > vigil.began + LAST_FRAMES => {
                    Testimony::Objection(Objection::Running)
                }
                Sighting { heard_at: None, missing } if now >= vigil.unbroken_since + LISTENING => {
                    match missing {
                        0 => Testimony::Silence(neighbours),
                        bytes => Testimony::Objection(Objection::Missing(bytes)),
                    }
                }
                _ => {
                    self.witness.vigils.insert(key, vigil);
                    continue;
                }
            };
            self.testify(node, (asker, boot, vigil.number), testimony);
        }
        // This node may have met others since it testified.
        for roll_call in self.calls.roll_calls.values_mut() {
            roll_call.witnesses.entry(self.config.me).and_modify(|own| *own = neighbours);
        }
        self.wake(now);
    }

    pub(crate) fn hear_roll_call(&mut self, node: NodeId, question @ (asker, boot, number): Question) {
        if node == self.config.me {
            self.testify(node, question, Testimony::Objection(Objection::Running));
        } else if !self.retired.contains(node) {
            let vigil = Vigil { number, began: self.now, unbroken_since: self.now };
            self.witness.vigils.insert((node, asker, boot), vigil);
        }
    }

    fn testify(&mut self, node: NodeId, question: Question, testimony: Testimony) {
        match question.0 == self.config.me {
            true => self.hear_testimony(self.config.me, node, question, testimony),
            false => self.witness.unsaid_answers.push((node, question, testimony)),
        }
    }

    pub(crate) fn hear_testimony(
        &mut self,
        witness: NodeId,
        node: NodeId,
        question: Question,
        testimony: Testimony,
    ) {
        let (asker, boot, number) = question;
        let Some(roll_call) = self.calls.roll_calls.get_mut(&node) else { return };
        // A retirement that somebody has begun goes on, so no answer may say that the node is spared.
        let is_late = self.retirements.proposed().contains(node);
        if (asker, boot) != (self.config.me, self.config.boot) || number < roll_call.first || is_late {
            return;
        }
        match testimony {
            Testimony::Silence(neighbours) => drop(roll_call.witnesses.insert(witness, neighbours)),
            Testimony::Objection(objection) => {
                for call in take(&mut roll_call.calls) {
                    self.calls.answer(call, Outcome::Spared { witness, objection });
                }
                self.calls.roll_calls.remove(&node);
            }
        }
    }

    /// Begins the retirements that nobody can object to, and asks about the others.
    pub(crate) fn advance_roll_calls(&mut self) {
        for node in self.calls.roll_calls.keys().copied().collect::<NodeSet>().iter() {
            let is_over = (self.retirements.proposed() | self.retired).contains(node)
                || self.awaited_witnesses(node).is_empty() && self.may_retire(node);
            let roll_call = self.calls.roll_calls.get_mut(&node).expect("only its own turn removes it");
            if is_over {
                self.calls.retirements.extend(roll_call.calls.iter().map(|call| (*call, node)));
                self.calls.roll_calls.remove(&node);
            } else if roll_call.ask_at <= self.now {
                roll_call.ask_at = self.now + roll_call.gap;
                roll_call.gap = LONGEST_GAP.min(roll_call.gap * 2);
                self.witness.asked += 1;
                self.witness.unsaid_questions.push((node, self.witness.asked));
                self.hear_roll_call(node, (self.config.me, self.config.boot, self.witness.asked));
            }
        }
    }

    /// The nodes whose testimony about `node` is still needed, or could help to a majority.
    pub(crate) fn awaited_witnesses(&self, node: NodeId) -> NodeSet {
        let witnesses = &self.calls.roll_calls[&node].witnesses;
        let answered: NodeSet = witnesses.keys().copied().collect();
        let in_reach = witnesses.values().fold(NodeSet::of(self.config.me), |nodes, more| nodes | *more);
        let voters = self.roster.voters() - NodeSet::of(node);
        let has_majority = (answered & voters).len() >= self.roster.majority();
        ((in_reach - self.retired) | if has_majority { NodeSet::EMPTY } else { voters }) - answered
    }
}

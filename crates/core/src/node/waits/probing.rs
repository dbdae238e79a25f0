//! Settles the waits that acknowledgements cannot, by [probes](rille_wire::Probe).

use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_store::Current;
use rille_types::{NodeSet, Time};
use rille_wire::{Probe, RunName, ShortKey, Subject};

use super::Node;
use crate::{CallId, Notice, Receipt};

/// The time between two probes for one wait doubles from the first to the second of these.
const FIRST_GAP: Duration = Duration::from_millis(500);
const LONGEST_GAP: Duration = Duration::from_secs(8);
/// A probe for a node out of range reaches the whole team, and is kept until it meets that node. Its gaps are so many times longer.
const FAR_FACTOR: u32 = 8;
const LONGEST_FAR_GAP: Duration = Duration::from_secs(30);
/// A tick sends one probe for each so many bits a second of the radio, which with its answer takes 2% of the air.
const RATE_BPS: u64 = 50_000;
const MOST_AT_ONCE: u64 = 32;

/// What a wait may ask about. It never changes, so that later writes of the key cannot keep the wait from ending.
pub struct WaitQuestion {
    subject: Subject,
    /// When to ask next. `None` while acknowledgements may still do.
    due: Option<Time>,
    gap: Duration,
    /// For an `all` record, whether one of the nodes that the wait is for has it.
    pub answer: Option<bool>,
    /// Those that have said no.
    lacking: NodeSet,
    /// Whether one of those may have had the record before a disk fault.
    pub may_have_arrived: bool,
    /// The value of which a copy has been sent.
    copied: Option<Current>,
}

impl WaitQuestion {
    pub fn new(subject: Subject) -> Self {
        Self {
            subject,
            due: None,
            gap: FIRST_GAP,
            answer: None,
            lacking: NodeSet::EMPTY,
            may_have_arrived: false,
            copied: None,
        }
    }

    /// Whether it asks about a higher version than `current`. Damage has then taken that one, and nobody may ever have it.
    /// Or whether a prefix has been deleted since, so that nobody may ever know its key.
    pub fn is_outdated(&self, current: &Subject) -> bool {
        matches!(
            (&self.subject, current),
            (Subject::Value { key: named, version: asked, .. }, Subject::Value { key, version, .. }) if asked > version || named != key
        )
    }

    pub fn start_asking(&mut self) {
        self.due.get_or_insert(Time::ZERO);
    }
}

pub fn value_subject(key: &str, value: Current, is_tombstone: bool) -> Subject {
    Subject::Value { key: ShortKey::of(key), is_tombstone, version: value.version }
}

impl Node {
    /// Sends the probes that are due, oldest first.
    pub(super) fn send_probes(&mut self, now: Time) {
        let neighbours = self.links.neighbours;
        let due = self.waits.questions.iter().filter_map(|(call, question)| Some((question.due?, *call)));
        let mut due: Vec<_> = due.filter(|(due, _)| *due <= now && !neighbours.is_empty()).collect();
        due.sort_unstable();
        let most = (self.schema.team.radio.rate_bps / RATE_BPS).clamp(1, MOST_AT_ONCE);
        self.send_living_probes(now, most as usize);
        for (_, call) in due.into_iter().take(most as usize) {
            let Some(&Receipt { id, .. }) = self.waits.receipt(call) else { continue };
            // Nothing is sent again for an `all` record, so only the word of its recipients ends the wait.
            let is_record = matches!(self.waits.questions[&call].subject, Subject::Record { .. });
            let near = self.waited_for(call) & neighbours;
            let nodes = match is_record || self.waits.named.contains_key(&call) || near.is_empty() {
                true => self.waited_for(call),
                false => near,
            };
            let Some(question) = self.waits.questions.get_mut(&call) else { continue };
            let gap = if neighbours.covers(nodes) {
                question.gap
            } else {
                LONGEST_FAR_GAP.min(question.gap * FAR_FACTOR)
            };
            (question.due, question.gap) = (Some(now + gap), LONGEST_GAP.min(question.gap * 2));
            let (subject, is_to_guest) =
                (question.subject.clone(), self.store.roles().guests().covers(nodes));
            let (bulk, cx) = self.bulk(now);
            bulk.send_probe(
                &cx,
                Probe {
                    origin: id.origin,
                    nodes,
                    kind: id.kind,
                    subject,
                    answer: None,
                    is_to_guest,
                    following: None,
                    never_had: false,
                },
            );
        }
    }

    /// Asks the nearest voter or member to save the time-sensitive records that only relays and observers hear, and
    /// far nodes those for which waits name them.
    fn send_living_probes(&mut self, now: Time, most: usize) {
        if !self.urgent.has_waits() {
            return;
        }
        let has_guests = !(self.links.neighbours & self.store.roles().guests()).is_empty();
        let far = self.store.teammates() - self.links.neighbours;
        let far = far - self.links.out_of_reach(now, far);
        let keepers = self.store.keeping_teammates();
        // Every voter and member takes these records, whatever their `to` says.
        let in_reach = keepers - self.links.out_of_reach(now, keepers);
        let nearest = in_reach.iter().min_by_key(|node| self.links.hops_to(now, *node));
        let keeper = nearest.filter(|_| has_guests && (keepers & self.links.neighbours).is_empty());
        for probe in self.urgent.far_probes(now, most, far, keeper, |node| self.links.hops_to(now, node)) {
            let is_to_guest = !keepers.covers(probe.nodes);
            let (bulk, cx) = self.bulk(now);
            bulk.send_probe(&cx, Probe { is_to_guest, ..probe });
        }
    }

    /// Logs the time-sensitive records that far origins have asked about, as far as they have arrived.
    fn log_probed_records(&mut self, now: Time) {
        let log = |probe: &Probe| {
            (probe.is_to_guest || self.store.roles().keepers().contains(self.store.me))
                && self.store.disk_room() > self.store.room_kept_from_urgent()
                && self.urgent.log_probed(now, &mut self.store, probe)
        };
        if self.bulk.probes.log_living(log) {
            self.commits.within(now, Duration::ZERO);
        }
    }

    /// Acts on the probes and the answers that have come.
    pub(in crate::node) fn follow_probes(&mut self, now: Time) {
        self.log_probed_records(now);
        for probe in self.bulk.probes.take_answers() {
            if probe.is_living() && probe.answer == Some(true) {
                let is_keeper = self.store.keeping_teammates().covers(probe.nodes);
                self.urgent.take_far_answer(&probe, is_keeper, |notice| self.notices.push_back(notice));
            }
            let Probe { nodes, kind, subject, answer, following, never_had, .. } = probe;
            let is_answered = |(call, question): &(&CallId, &WaitQuestion)| {
                question.subject == subject
                    && self.waits.receipt(**call).is_some_and(|receipt| receipt.id.kind == kind)
                    && !(self.waited_for(**call) & nodes).is_empty()
            };
            let calls: Vec<_> =
                self.waits.questions.iter().filter(is_answered).map(|(call, _)| *call).collect();
            match (&subject, answer) {
                (Subject::Record { .. }, _) => {
                    let runs: Vec<_> = calls.iter().map(|call| self.waits.places[call].0).collect();
                    for call in calls {
                        let asked = self.waited_for(call);
                        self.change_questions(&[call], |question| {
                            if answer == Some(false) {
                                question.lacking |= nodes;
                                question.may_have_arrived |= !never_had;
                            }
                            if answer == Some(true) || question.lacking.covers(asked) {
                                (question.answer, question.due) = (answer, None);
                            }
                        });
                    }
                    self.check_waits(&runs);
                }
                (_, Some(true)) => {
                    calls.into_iter().for_each(|call| self.end_wait(call, Notice::Replicated(call)));
                    if let Some((boot, bytes)) = following {
                        self.note_held(RunName { kind, origin: self.store.me, boot }, bytes, nodes);
                    }
                }
                _ => self.resend_skipped(now, &calls, nodes),
            }
        }
    }

    /// Notes that `nodes` hold the values in some of a boot's `bytes`, and ends the waits for those.
    fn note_held(&mut self, name: RunName, bytes: Range<u64>, nodes: NodeSet) {
        let Some((no, span)) = self.store.nearest(name, bytes.start + 1) else { return };
        let held = span.position(bytes.start)..span.position(bytes.end).min(span.end);
        for node in nodes.iter().filter(|_| !held.is_empty()) {
            self.waits.held.entry((no, node)).or_default().insert(held.clone());
        }
        self.check_waits(&[no]);
    }

    /// Whether a node that a wait is for has said that it holds the value which ends at `end`.
    pub(super) fn is_said_to_be_held(&self, call: CallId, no: RunNo, end: u64) -> bool {
        let holds = |node| self.waits.held.get(&(no, node)).is_some_and(|held| held.contains(&(end - 1)));
        self.waited_for(call).iter().any(holds)
    }

    /// Sends a copy of a value that `nodes` lack although they are past it. A comparison would wait for any backlog.
    fn resend_skipped(&mut self, now: Time, calls: &[CallId], nodes: NodeSet) {
        let Some(Receipt { id, key, .. }) = calls.first().and_then(|call| self.waits.receipt(*call)) else {
            return;
        };
        let is_skipped = |value: &Current| {
            nodes.iter().all(|node| self.store[value.run].ack(node).to >= value.end)
                && calls.iter().all(|call| self.waits.questions[call].copied != Some(*value))
        };
        if let Some(value) = self.store.current(id.kind, key, id.origin).filter(is_skipped) {
            let (bulk, mut cx) = self.bulk(now);
            if bulk.send_copy(&mut cx, value, nodes).is_some() {
                self.change_questions(calls, |question| question.copied = Some(value));
            }
        }
    }

    fn change_questions(&mut self, calls: &[CallId], change: impl Fn(&mut WaitQuestion)) {
        calls.iter().for_each(|call| _ = self.waits.questions.entry(*call).and_modify(&change));
    }
}

//! Finds out when this node has all that a neighbour had, for each `latest` type.
//!
//! Every boot asks. The neighbour notes what it holds at that moment, and answers for each type once that much has
//! been acknowledged. A node that knows that its disk is behind refuses reads of a type until then.
//!
//! Invariant: a type is level only when this node has each of a neighbour's values, or what supersedes it. A void does not
//! name its successor, so on a node that has any, only [matching](super::matching) shows that.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::{Draft, Item, TypeDigest};

use super::{has_voids, latest_types};
use crate::Context;
use crate::wants::Wants;

/// The pause between two questions is the age of the first, within these bounds. A meeting has frames to spare, and an idle pair few.
const LEAST_ASK_GAP: Duration = Duration::from_millis(100);
const ASK_GAP: Duration = Duration::from_secs(1);
/// A node asks until it has every type, so it mostly has an answer that is given again. That waits for this many times its age.
const REPEAT_AGES: u32 = 3;
/// It waits no longer than holds a whole team's repeated answers, of about this size, to this share of the air.
const ANSWER_BYTES: usize = 6;
const REPEAT_SHARE: f64 = 0.02;

pub struct Level {
    /// The types that have not been level with a peer.
    open: Vec<TypeId>,
    /// Those of them in which the disk is known to be behind.
    behind: Vec<TypeId>,
    /// Whether no neighbour has any of those.
    is_stalled: bool,
    /// Tells answers to this question from those to one that was asked before the disk was known to be behind.
    round: u8,
    /// For each type, who has answered.
    answers: Vec<Answers>,
    /// When this round's question was first asked. Each answer covers what its node had then.
    first_asked_at: Option<Time>,
    asked_at: Vec<Time>,
    /// This node has what each teammate had of a type at these times, or what supersedes it.
    level_at: BTreeMap<(TypeId, NodeId), Time>,
    /// The same, but for values that reads do not give yet, since they wait for room in the table.
    held_at: BTreeMap<(TypeId, NodeId), Time>,
    /// For each node, its open question.
    questions: Vec<Option<LevelQuestion>>,
    /// Whether to ask on behalf of time-sensitive types.
    pub seeks_urgent: bool,
}

#[derive(Clone, Copy, Default)]
struct Answers {
    /// Those whose bytes this node has, and those of them that were not catching up themselves.
    nodes: NodeSet,
    sound: NodeSet,
    /// Those whose values it is known to have.
    matched: NodeSet,
}

impl Answers {
    /// One empty disk is no measure for another, unless the whole team has no more. A retired node is owed nothing, so it
    /// may lack any value, and an emptied node may hear of the retirement only after the answer.
    fn suffice(&self, nodes: NodeSet, store: &Store) -> bool {
        !(nodes & self.sound & store.teammates()).is_empty()
            || !nodes.is_empty() && nodes.covers(store.awaited())
    }

    /// The neighbours whose values have yet to be matched.
    fn unmatched(&self, cx: &Context, kind: TypeId) -> NodeSet {
        (self.nodes - self.matched) & cx.links.sharing(kind)
    }
}

struct LevelQuestion {
    round: u8,
    /// The runs that it had not acknowledged, and how much of each was here.
    owed: Vec<(RunNo, u64)>,
    /// The types whose runs are not among those yet, because it must first get their early values.
    unlisted: Vec<TypeId>,
    asked_at: Time,
    /// The time-sensitive types to name too.
    urgent: Vec<TypeId>,
    due: bool,
    told: Option<GivenAnswer>,
}

/// The last answer to a question.
struct GivenAnswer {
    /// The types that it named, without and with those in which this node is behind.
    kinds: [Vec<u8>; 2],
    first_at: Time,
    again_at: Time,
}

/// The runs of a type, and how much of each is here.
fn held_of(store: &Store, kind: TypeId) -> impl Iterator<Item = (RunNo, u64)> {
    store.runs_of(kind).map(|(no, run)| (no, run.durable())).filter(|(_, held)| *held > 0)
}

/// The most that an answer waits before it is given again.
fn longest_pause(cx: &Context) -> Duration {
    let near = cx.radio.neighbours;
    cx.radio.rate(near).bytes_time(ANSWER_BYTES * near.len() * (near.len() + 1)).div_f64(REPEAT_SHARE)
}

impl Level {
    pub fn new(store: &Store) -> Self {
        let size = store.schema.team.nodes.len();
        let (mut behind, regained) = (latest_types(store), store.regained());
        behind.retain(|kind| store.is_behind() && !regained.contains(kind));
        Self {
            open: latest_types(store),
            behind,
            is_stalled: true,
            round: store.is_behind().into(),
            answers: vec![Answers::default(); store.schema.types.len()],
            first_asked_at: None,
            asked_at: vec![Time::ZERO; size],
            level_at: BTreeMap::new(),
            held_at: BTreeMap::new(),
            questions: (0..size).map(|_| None).collect(),
            seeks_urgent: false,
        }
    }

    pub fn is_level(&self, kind: TypeId) -> bool {
        !self.open.contains(&kind)
    }

    /// The teammates that this boot has been level with in a type, and how long ago at most. The most recent comes first.
    pub fn ages(&self, now: Time, kind: TypeId) -> Vec<(NodeId, Duration)> {
        let times = self.level_at.range((kind, NodeId(0))..=(kind, NodeId(u8::MAX)));
        let mut ages = Vec::from_iter(times.map(|((_, node), at)| (*node, now - *at)));
        ages.sort_by_key(|(_, age)| *age);
        ages
    }

    /// Notes that this node is level with `from` if the sums that it has just told, of its table and of its early values, show that.
    pub(super) fn note_digest(
        &mut self,
        cx: &Context,
        from: NodeId,
        kind: TypeId,
        table: TypeDigest,
        early: u32,
    ) {
        let sums = [(cx.store.digest(kind).all, table.all), (cx.store.early.digest(kind), early)];
        if cx.store.teammates().contains(from)
            && sums.iter().all(|&(ours, theirs)| ours == theirs || theirs == 0)
        {
            let session = cx.radio.session(from);
            let told_at = Time(session.anchor.earliest(session.stamp.0 as i64).max(0) as u64);
            self.note_level(kind, from, told_at.min(cx.now));
        }
    }

    /// Notes that this node has all that `node` had of a type at some time from `at` on.
    fn note_level(&mut self, kind: TypeId, node: NodeId, at: Time) {
        self.level_at.entry((kind, node)).and_modify(|known| *known = at.max(*known)).or_insert(at);
    }

    /// The types whose reads must wait.
    pub fn catching_up(&self) -> &[TypeId] {
        &self.behind
    }

    /// Whether this boot has been catching up at any time.
    pub fn was_behind(&self) -> bool {
        self.round > 0
    }

    /// Whether this disk is behind, and has yet to regain all that any one teammate has of a type.
    pub fn awaits_past(&self, kind: TypeId) -> bool {
        self.catching_up().contains(&kind) && self.answers[kind.index()].matched.is_empty()
    }

    /// Starts catching up, because the store has seen signs of a past that it lacks.
    pub fn fall_behind(&mut self, store: &mut Store) {
        store.begin_incarnation();
        // Catching up brings such signs itself. But a type that teammates lack may stay behind until the next fault.
        if self.behind.is_empty() || self.is_stalled && self.behind != latest_types(store) {
            tracing::info!("this node's disk is behind its own past; catching up");
            (self.open, self.behind, self.round) =
                (latest_types(store), latest_types(store), self.round % u8::MAX + 1);
            self.answers.fill(Answers::default());
            (self.first_asked_at, self.level_at, self.held_at) = Default::default();
            store.set_behind(true);
        }
    }

    /// Lets reads go on, also of types that are not level. Returns whether they were being refused.
    pub fn stop_catching_up(&mut self, store: &mut Store) -> bool {
        let was_behind = store.is_behind();
        store.set_behind(false);
        self.behind.clear();
        was_behind
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.questions[node.index()] = None;
        // Its new boot may have an empty disk.
        for answers in self.answers.iter_mut().filter(|answers| !answers.matched.contains(node)) {
            answers.nodes.remove(node);
            answers.sound.remove(node);
        }
    }

    pub(crate) fn asked(&mut self, cx: &Context, from: NodeId, round: u8) {
        let question = &mut self.questions[from.index()];
        match question {
            Some(question) if question.round == round => question.due = true,
            _ => {
                let (unlisted, listed): (Vec<_>, Vec<_>) =
                    latest_types(cx.store).into_iter().partition(|kind| cx.store.early.has_any_of(*kind));
                let owed = listed.into_iter().flat_map(|kind| held_of(cx.store, kind)).collect();
                *question = Some(LevelQuestion {
                    round,
                    owed,
                    unlisted,
                    asked_at: cx.now,
                    urgent: Vec::new(),
                    due: true,
                    told: None,
                });
            }
        }
    }

    /// Has the answer to a node name these time-sensitive types.
    pub fn vouch(&mut self, node: NodeId, urgent: Vec<TypeId>) {
        if let Some(question) = &mut self.questions[node.index()] {
            question.due |= urgent.len() > question.urgent.len();
            question.urgent = urgent;
        }
    }

    /// Crosses off what the askers have acknowledged. `has` says how much of a run a node's present boot has fsynced.
    pub(super) fn cross_off(&mut self, store: &Store, wants: &Wants, has: impl Fn(RunNo, NodeId) -> u64) {
        for (node, question) in (0..).map(NodeId).zip(&mut self.questions) {
            if let Some(question) = question.as_mut().filter(|question| question.due) {
                let since = question.asked_at;
                let shared =
                    question.unlisted.extract_if(.., |kind| wants.has_shared(store, node, *kind, since));
                question.owed.extend(shared.flat_map(|kind| held_of(store, kind)));
                question.owed.retain(|&(no, held)| has(no, node) < held);
            }
        }
    }

    pub(crate) fn answered(&mut self, cx: &Context, from: NodeId, round: u8, behind: bool, kinds: &[u8]) {
        let theirs = &cx.links.session(from).kinds;
        let kinds = kinds.iter().filter_map(|kind| theirs.ours(&cx.store.schema, TypeId(*kind)));
        for kind in kinds.filter(|_| round == self.round) {
            let answers = &mut self.answers[kind.index()];
            answers.nodes.insert(from);
            if !behind {
                answers.sound.insert(from);
            }
        }
    }

    pub(super) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let gap = self.first_asked_at.map_or(ASK_GAP, |at| (cx.now - at).clamp(LEAST_ASK_GAP, ASK_GAP));
        let overdue = listeners.iter().any(|node| self.asked_at[node.index()] + gap <= cx.now);
        let is_unanswered = self.open.iter().any(|kind| {
            let answers = &self.answers[kind.index()];
            !answers.suffice(answers.matched | answers.unmatched(cx, *kind), cx.store)
        });
        if (is_unanswered || self.seeks_urgent)
            && overdue
            && draft.push(&Item::AskLevel { round: self.round })
        {
            self.first_asked_at.get_or_insert(cx.now);
            listeners.iter().for_each(|node| self.asked_at[node.index()] = cx.now);
        }
        let is_behind = |kind: &TypeId| self.behind.contains(kind) || cx.store.retired.contains(cx.store.me);
        // A new boot hears this node before it has a session here, and would take its last boot's answer for its own.
        for node in listeners.iter().filter(|node| !cx.links.is_calling(cx.now, *node)) {
            let Some(question) = self.questions[node.index()].as_mut().filter(|question| question.due) else {
                continue;
            };
            let mut kinds = latest_types(cx.store);
            kinds.retain(|kind| !question.unlisted.contains(kind));
            kinds.retain(|kind| question.owed.iter().all(|(no, _)| cx.store[*no].name.kind != *kind));
            kinds.extend(&question.urgent);
            let kinds: [Vec<u8>; 2] = [false, true].map(|behind| {
                kinds.iter().filter(|kind| is_behind(kind) == behind).map(|kind| kind.0).collect()
            });
            let same = question.told.as_ref().filter(|told| told.kinds == kinds);
            if same.is_some_and(|told| cx.now < told.again_at) {
                question.due = false;
                continue;
            }
            question.due = ![false, true].into_iter().zip(&kinds).all(|(behind, kinds)| {
                kinds.is_empty() || draft.push(&Item::Level { node, round: question.round, behind, kinds })
            });
            if !question.due {
                let first_at = same.map_or(cx.now, |told| told.first_at);
                let again_at = cx.now + ((cx.now - first_at) * REPEAT_AGES).min(longest_pause(cx));
                question.told = Some(GivenAnswer { kinds, first_at, again_at });
            }
        }
    }

    pub(super) fn round(&self) -> u8 {
        self.round
    }

    /// Closes a type if nothing is left to match. Returns the neighbours that are, the most useful first.
    pub(super) fn unmatched(&mut self, cx: &Context, kind: TypeId) -> Vec<NodeId> {
        if !self.is_level(kind) {
            let matched = if has_voids(cx.store, kind) { NodeSet::EMPTY } else { NodeSet::ANYBODY };
            self.note_matched(cx.store, kind, matched);
        }
        let answers = &self.answers[kind.index()];
        let mut nodes = Vec::from_iter(answers.unmatched(cx, kind).iter().filter(|_| !self.is_level(kind)));
        nodes.sort_by_key(|node| !(answers.sound & cx.store.teammates()).contains(*node));
        nodes
    }

    /// Notes that this node has the values of those of `nodes` that have answered.
    pub(super) fn note_matched(&mut self, store: &Store, kind: TypeId, nodes: NodeSet) {
        let answers = &mut self.answers[kind.index()];
        let matched = answers.nodes & nodes;
        answers.matched |= matched;
        if answers.suffice(answers.matched, store) {
            self.open.retain(|open| *open != kind);
        }
        if let Some(at) = self.first_asked_at {
            self.held_at.extend((matched & store.teammates()).iter().map(|node| ((kind, node), at)));
            self.note_entered(store);
        }
    }

    /// This node is level with those whose values it holds, once reads give all of them.
    fn note_entered(&mut self, store: &Store) {
        let is_entered = |kind| store.unentered(kind).next().is_none() && !store.is_entering(kind);
        for ((kind, node), at) in
            Vec::from_iter(self.held_at.extract_if(.., |(kind, _), _| is_entered(*kind)))
        {
            self.note_level(kind, node, at);
        }
    }

    /// Ends catching up in each type that is level.
    pub(super) fn conclude(&mut self, cx: &mut Context) {
        self.note_entered(cx.store);
        if self.behind.extract_if(.., |kind| !self.open.contains(kind)).count() > 0 {
            let mut regained = latest_types(cx.store);
            regained.retain(|kind| !self.behind.contains(kind));
            cx.store.set_regained(&regained);
        }
        self.is_stalled = self.behind.iter().all(|kind| cx.links.sharing(*kind).is_empty());
        if self.behind.is_empty() && cx.store.is_behind() && cx.store.hold_stage().is_none() {
            self.stop_catching_up(cx.store);
            tracing::info!("caught up");
        }
    }
}

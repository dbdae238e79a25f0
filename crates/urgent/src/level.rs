//! Finds out when this node shows all that a neighbour had, for each time-sensitive `latest` type.
//!
//! It shares the question and the answer of the [other types](rille_bulk). The neighbour notes its living values when it is
//! asked, and names a type once each has been acknowledged, in that version or a later one, or has expired.
//! It notes many values a page at a time. A later page then has the versions of its time, which asks no less.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use rille_link::Links;
use rille_types::{BootId, NodeId, NodeSet, PerNode, Policy, Time, TypeId};
use rille_wire::Record;

use super::Urgent;
use super::feed::Feed;

/// The values of a type that one frame notes or checks, which takes a few milliseconds.
const PAGE_VALUES: usize = 4096;

#[derive(Default)]
pub struct UrgentLevel {
    /// For each type that a neighbour has named, how many records had been staged by then.
    answered: BTreeMap<TypeId, usize>,
    /// The same by the neighbour, until those have been posted.
    answered_by: BTreeMap<(TypeId, NodeId), usize>,
    /// How many staged records have gone into commits, and how many of those have been posted.
    pub taken: usize,
    pub posted: usize,
    /// The values that were acknowledged and may not be shown, each with its version and its end.
    withheld: BTreeMap<(TypeId, NodeId, String), (u64, Time)>,
    questions: PerNode<Option<UrgentQuestion>>,
}

#[derive(Clone)]
struct UrgentQuestion {
    boot: BootId,
    at: Time,
    owed: Vec<(TypeId, OwedPage)>,
}

#[derive(Clone)]
struct OwedPage {
    values: Vec<OwedValue>,
    /// The first key of the next page.
    next: Option<String>,
}

/// A value that was here at a question.
#[derive(Clone)]
struct OwedValue {
    key: String,
    origin: NodeId,
    version: u64,
    expires: Option<Time>,
    /// Its feed and first part, or those of its successor, once it has any.
    part: Option<(BootId, u64)>,
}

impl UrgentLevel {
    /// Whether a neighbour has named a type, and all that it had sent by then has been posted.
    pub(super) fn is_answered(&self, kind: TypeId) -> bool {
        self.answered.get(&kind).is_some_and(|staged| *staged <= self.posted)
    }

    /// Has the values noted anew when each question is repeated.
    pub(super) fn forget_questions(&mut self) {
        self.questions = PerNode::default();
    }

    pub(super) fn withhold(&mut self, Record { id, key, version, expires, .. }: &Record) {
        let value = self.withheld.entry((id.kind, id.origin, key.clone())).or_default();
        *value = (*version, expires.unwrap_or(Time::ZERO)).max(*value);
    }

    /// Forgets a withheld value that this one is as good as.
    pub(super) fn note_posted(&mut self, Record { id, key, version, .. }: &Record) {
        if !self.withheld.is_empty()
            && let Entry::Occupied(value) = self.withheld.entry((id.kind, id.origin, key.clone()))
            && value.get().0 <= *version
        {
            value.remove();
        }
    }

    pub(super) fn sweep(&mut self, now: Time) {
        self.withheld.retain(|_, (_, until)| now < *until);
    }

    /// Whether this node may show neither a value that it has taken, nor one that is as good.
    pub(super) fn withholds_value(&self, Record { id, key, version, .. }: &Record) -> bool {
        self.withheld.get(&(id.kind, id.origin, key.clone())).is_some_and(|(newest, _)| version <= newest)
    }

    fn withholds(&self, now: Time, kind: TypeId) -> bool {
        let values = self.withheld.range((kind, NodeId(0), String::new())..);
        values.take_while(|((of, ..), _)| *of == kind).any(|(_, (_, until))| now < *until)
    }
}

impl Urgent {
    /// Whether this node has shown all the values that a neighbour had, at some time since it booted.
    pub fn is_level(&self, now: Time, kind: TypeId) -> bool {
        self.schema[kind].policy != Policy::Latest
            || self.level.is_answered(kind)
                && !self.revivals.has(kind)
                && !self.doubts.is_open(kind)
                && !self.level.withholds(now, kind)
    }

    /// Whether there is a type that no neighbour has named, or not one of the `neighbours` whose values may be missing.
    pub fn seeks_level(&self, neighbours: NodeSet) -> bool {
        let is_open = |stream: &(TypeId, NodeId)| {
            neighbours.contains(stream.1) && !self.level.answered_by.contains_key(stream)
        };
        self.schema.urgent_latest().any(|kind| !self.level.answered.contains_key(&kind))
            || self.board.missing.keys().any(is_open)
    }

    pub fn take_level(&mut self, kind: TypeId, from: NodeId) {
        let staged = self.level.taken + self.staged.len();
        self.level.answered.entry(kind).or_insert(staged);
        self.level.answered_by.entry((kind, from)).or_insert(staged);
        self.end_missing();
    }

    /// Takes the values for expired that their origins have not sent.
    pub(super) fn end_missing(&mut self) {
        let posted = self.level.answered_by.extract_if(.., |_, staged| *staged <= self.level.posted);
        posted.for_each(|(stream, _)| _ = self.board.missing.remove(&stream));
    }

    /// Notes what is here, unless the same boot has asked since it last came into range.
    pub fn note_level_question(&mut self, now: Time, links: &Links, from: NodeId) {
        let session = links.session(from);
        let is_same =
            |question: &UrgentQuestion| question.boot == session.boot && question.at >= session.heard_since;
        // The question is repeated, and the answer must cover the survivors too.
        let is_early =
            self.revivals.has_copies || self.schema.urgent_latest().any(|kind| self.revivals.has(kind));
        if is_early || self.level.questions[from].as_ref().is_some_and(is_same) {
            return;
        }
        let owed = self.schema.urgent_latest().map(|kind| (kind, self.owed_page(now, kind, "")));
        let question = UrgentQuestion { boot: session.boot, at: now, owed: owed.collect() };
        self.level.questions[from] = Some(question);
    }

    fn owed_page(&self, now: Time, kind: TypeId, first: &str) -> OwedPage {
        let note = |Record { id, key, version, expires, .. }: &Record| OwedValue {
            key: key.clone(),
            origin: id.origin,
            version: *version,
            expires: *expires,
            part: None,
        };
        let mut keys = self.board.keys(now, kind, first);
        let values = keys.by_ref().take(PAGE_VALUES).filter_map(|(_, value)| value).map(note).collect();
        OwedPage { values, next: keys.next().map(|(key, _)| key.to_owned()) }
    }

    /// The types of which a node has all that was here at its question.
    pub fn level_types(&mut self, now: Time, links: &Links, node: NodeId) -> Vec<TypeId> {
        let is_current = |question: &UrgentQuestion| question.boot == links.session(node).boot;
        let Some(mut question) = self.level.questions[node].take().filter(is_current) else {
            return Vec::new();
        };
        for &mut (kind, ref mut owed) in &mut question.owed {
            while owed.values.pop_if(|owed| self.has_reached(now, links, node, kind, owed)).is_some() {}
            if let Some(next) = owed.next.take_if(|_| owed.values.is_empty()) {
                *owed = self.owed_page(now, kind, &next);
            }
        }
        let kinds = question
            .owed
            .iter()
            .filter(|(_, owed)| owed.values.is_empty() && owed.next.is_none())
            .map(|(kind, _)| *kind)
            .collect();
        self.level.questions[node] = Some(question);
        kinds
    }

    fn has_reached(
        &self,
        now: Time,
        links: &Links,
        node: NodeId,
        kind: TypeId,
        owed: &mut OwedValue,
    ) -> bool {
        let mut values = self.board.values(now, kind, &owed.key).take_while(|value| value.key == owed.key);
        let value = values.find(|value| value.id.origin == owed.origin);
        let Some(id) = value.filter(|_| owed.expires > Some(now)).map(|value| value.id) else { return true };
        let session = links.session(node);
        if (id.origin, id.boot) == (node, session.boot) {
            return true;
        }
        // A later boot's feed has the values that have survived.
        let feeds = self.feeds.iter().filter(|feed| (feed.kind, feed.origin) == (kind, id.origin));
        let holders = feeds.filter_map(|feed| Some((feed, feed.newest(&owed.key)?)));
        let holders = holders.filter(|(_, (version, _))| *version >= owed.version);
        let heir = holders.max_by_key(|(feed, (_, first))| (feed.sends(*first), feed.is_current));
        let Some((feed, (_, newest))) = heir else { return false };
        if !feed.is_for(links, node) {
            return feed.boot == session.boot || !feed.is_within_hops(links, node);
        }
        owed.part.take_if(|(boot, _)| *boot != feed.boot);
        let (_, oldest) = *owed.part.get_or_insert((feed.boot, newest));
        // An older acknowledgement may be of the node's last boot.
        let mut covers = feed.covers.to(&self.schema.team, node);
        covers.any(|at| *at >= session.opened_at)
            && !feed.is_untold_orphan(links, newest, node)
            && has_version(now, feed, node, oldest, newest)
    }
}

/// Whether `node` has one of a key's versions, from part `oldest` to part `newest`. It acknowledges a superseded one that has
/// not arrived too, but only when that is no longer young.
fn has_version(now: Time, feed: &Feed, node: NodeId, oldest: u64, newest: u64) -> bool {
    let Some(head) = feed.record_at(newest).map(|parts| &feed.parts[parts.start]) else { return false };
    let young = feed.parts.iter().rev().take_while(|part| part.is_young(now) && part.seq >= oldest);
    let mut versions = young.filter(|part| part.index == 0 && part.line == head.line).chain([head]);
    versions.any(|part| feed.is_acknowledged(part.seq..part.seq + part.count, node))
}

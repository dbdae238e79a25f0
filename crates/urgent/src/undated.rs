//! Keeps a stream's record behind those that its origin could not [date](super::dating) after a power cut, and so has not sent (P2, P3).
//!
//! A teammate may hold them, or be able to date them. So the next record says for how long they may live, and a node that lacks them
//! [asks](super::inquiries) who is drained. The next record [waits](super::past) until they have come or expired, or their origin and
//! every voter and member have answered, unless P6 covers it. So do the stream's confirmations, unless this node's log has them.
//!
//! Only the wall clock tells how long they may live. That just ends the wait, and no record is delivered on its word. Without it one
//! dead rover would hold up the first records of each day.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_store::Store;
use rille_types::{BootId, NodeSet, Time, TypeId, Version};
use rille_wire::{FeedName, Record, RecordId};

use super::coder::UnsentPast;
use super::lineage::{EarlierBoots, predecessor};
use super::{Urgent, Whole};

/// The question is passed on so often, since their origin does not wait for them, nor any node beyond the type's `hops`.
const QUESTION_HOPS: u8 = 15;
/// For so long after it has last come, which is several rounds.
const QUESTION_TIME: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct UndatedRecords {
    /// The last own record of each boot that has lacked a date, with its version while it still does.
    own: BTreeMap<(TypeId, BootId), (u64, Option<u64>)>,
    /// Those of teammates that are not here, by their boots.
    awaited: BTreeMap<FeedName, AwaitedRecords>,
    passed_on: BTreeMap<FeedName, PassedQuestion>,
}

#[derive(Default)]
struct PassedQuestion {
    hops: u8,
    until: Time,
    drained: NodeSet,
}

struct AwaitedRecords {
    /// The last of them, and the record after it.
    last: RecordId,
    next: RecordId,
    expires: Time,
    drained: NodeSet,
    is_given_up: bool,
}

impl UndatedRecords {
    /// Must come before a type's survivors are read anew.
    pub fn forget_own(&mut self, kind: TypeId) {
        self.own.iter_mut().filter(|((of, _), _)| *of == kind).for_each(|(_, (_, version))| *version = None);
    }

    /// Notes a survivor that is not sent, though it may live.
    pub fn note_own(&mut self, Record { id, version, .. }: &Record) {
        self.own.insert((id.kind, id.boot), (id.seq, Some(*version)));
    }

    /// Whether own records of a boot lack a date.
    pub fn is_own(&self, kind: TypeId, boot: BootId) -> bool {
        self.own.get(&(kind, boot)).is_some_and(|(_, version)| version.is_some())
    }

    /// Whether this node has dated own records of a boot since it said that it could not.
    pub fn has_dated(&self, kind: TypeId, boot: BootId) -> bool {
        self.own.get(&(kind, boot)).is_some_and(|(_, version)| version.is_none())
    }

    pub fn drained(&self, name: FeedName) -> NodeSet {
        self.awaited.get(&name).map_or(NodeSet::EMPTY, |awaited| awaited.drained)
            | self.passed_on.get(&name).map_or(NodeSet::EMPTY, |question| question.drained)
    }

    /// Takes a question with so many `hops` left. One that has come back does not prolong itself.
    pub fn pass_on(&mut self, now: Time, name: FeedName, hops: u8) {
        let Some(hops) = hops.min(QUESTION_HOPS).checked_sub(1) else { return };
        let question = self.passed_on.entry(name).or_default();
        if hops >= question.hops {
            (question.hops, question.until) = (hops, now + QUESTION_TIME);
        }
    }

    pub fn take_drained(&mut self, name: FeedName, nodes: NodeSet) {
        self.awaited.entry(name).and_modify(|awaited| awaited.drained |= nodes);
        self.passed_on.entry(name).and_modify(|question| question.drained |= nodes);
    }
}

impl Urgent {
    /// What an own record says of its predecessor, if that may be undated or lost.
    pub(super) fn unsent_past(&self, record: &Record, earlier: Option<&EarlierBoots>) -> Option<UnsentPast> {
        if !self.schema.is_lasting(record.id.kind) {
            return None;
        } else if self.boots.may_follow_fault(record.id) {
            return Some(UnsentPast::Lost);
        }
        let RecordId { kind, boot, seq, .. } =
            predecessor(record.id, earlier).filter(|id| !self.dating.was_unwitnessed(id.boot))?;
        let (_, version) = self.undated_records.own.get(&(kind, boot)).filter(|(last, _)| *last == seq)?;
        let [then, now] = [(*version)?, record.version].map(|version| Version::from(version).wall_ms());
        self.limits(kind)
            .expiry
            .checked_sub(Duration::from_millis(now.saturating_sub(then)))
            .map(UnsentPast::Undated)
    }

    /// Takes what a teammate's record, which was written at `born`, says of its predecessor.
    pub(super) fn note_undated(&mut self, Whole { record, earlier, unsent, .. }: &Whole, born: i64) {
        let next @ RecordId { kind, origin, .. } = record.id;
        if let Some(UnsentPast::Undated(life)) = *unsent
            && let Some(last) = predecessor(next, earlier.as_ref()).filter(|_| origin != self.me)
        {
            let expires = Time(
                born.saturating_add(life.min(self.limits(kind).expiry).as_micros() as i64).max(0) as u64,
            );
            let awaited = AwaitedRecords { last, next, expires, drained: NodeSet::EMPTY, is_given_up: false };
            self.undated_records.awaited.entry(FeedName { kind, origin, boot: last.boot }).or_insert(awaited);
        }
    }

    /// The last of each boot's undated records that are still waited for, and the record that follows it.
    pub(super) fn awaited_undated(&self) -> impl Iterator<Item = [RecordId; 2]> {
        let awaited = self.undated_records.awaited.values();
        let open = awaited.filter(|it| !it.is_given_up && !self.board.streams.has_reached(it.last));
        open.map(|it| [it.last, it.next])
    }

    /// The boots to ask about, each with how often that may be passed on.
    pub(super) fn undated_questions(&self) -> BTreeMap<FeedName, u8> {
        let passed = self.undated_records.passed_on.iter().map(|(name, question)| (*name, question.hops));
        let own = self.awaited_undated().map(|[RecordId { kind, origin, boot, .. }, _]| FeedName {
            kind,
            origin,
            boot,
        });
        passed.chain(own.map(|name| (name, QUESTION_HOPS))).collect()
    }

    pub(super) fn sweep_undated(&mut self, now: Time, store: &Store) {
        self.undated_records.passed_on.retain(|_, question| now < question.until);
        self.undated_records.awaited.retain(|name, awaited| {
            let holders = (store.holders() | NodeSet::of(name.origin)) & store.teammates();
            awaited.is_given_up |= awaited.drained.covers(holders);
            now < awaited.expires
        });
    }
}

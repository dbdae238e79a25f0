//! Proves which of two [branches](super::branches) was written later (P3). Ranks cannot, since they count lost disks and do not name them.
//!
//! A node runs one boot at a time. So a boot that is running has come after every other that is known by then, and so have its descendants.
//! An origin states that of each lost boot that it hears of, as a [`Succession`]. Its neighbours see it for themselves.
//!
//! Invariant: only a running boot is said to follow another. The earlier ones of its disk may have come before that.

use std::collections::{BTreeMap, BTreeSet};

use rille_log::RunNo;
use rille_types::{BootId, NodeId, TypeId};
use rille_wire::RunName;

use crate::{Store, table};

/// A boot, and one of its stream that had ended before it began. A boot with itself is a lost one that a token has named.
pub type Succession = (RunName, BootId);

#[derive(Default)]
pub struct Successions {
    stated: BTreeSet<Succession>,
    /// The last boot that has been met of each teammate, and the last that was known by then of each of its runs.
    met: BTreeMap<NodeId, (BootId, Vec<RunName>)>,
}

impl Store {
    pub(super) fn load_successions(&mut self) {
        let stated = table::load_tagged(&self.log, table::SUCCESSION).filter_map(
            |(_, (type_number, origin, boot, earlier))| {
                Some((RunName { kind: self.kind_of(type_number)?, origin, boot }, earlier))
            },
        );
        self.runs.successions.stated = stated.collect();
    }

    pub fn add_succession(&mut self, succession @ (name, earlier): Succession) {
        if self.runs.successions.stated.insert(succession) {
            let prefix = self.type_key(table::SUCCESSION, name.kind);
            let key = [&prefix[..], &[name.origin.0], &name.boot.0, &earlier.0].concat();
            let value = (self.type_numbers[name.kind.index()], name.origin, name.boot, earlier);
            table::save(&mut self.log, &key, &value);
        }
    }

    /// Those that still order any record here.
    pub fn successions(&self) -> impl Iterator<Item = Succession> {
        self.runs.successions.stated.iter().copied().filter(|(name, earlier)| {
            name.boot != *earlier
                && self.runs.of_stream(name.kind, name.origin).any(|no| self[no].pruned < self[no].end)
        })
    }

    /// Notes that a teammate's boot has just proved to be running.
    pub fn note_running(&mut self, node: NodeId, boot: BootId) {
        let kinds = self.schema.ids().filter(|kind| self.is_of_records(*kind));
        let runs = kinds.flat_map(|kind| self.runs.of_stream(kind, node));
        let known = runs.map(|no| self[no].last_span().name).filter(|name| name.boot != boot).collect();
        self.runs.successions.met.insert(node, (boot, known));
    }

    /// Notes a boot that a token has named, on any node, if that is a lost one of this node's.
    pub fn note_sought(&mut self, name: RunName) {
        let is_lost = name.origin == self.me && name.boot != self.boot && self.find(&name).is_none();
        if is_lost && self.is_of_records(name.kind) {
            self.add_succession((name, name.boot));
            self.state_successions(name.kind);
        }
    }

    /// States that this boot follows each lost one that it knows of, if it has written the type and its chain has yet to say so.
    pub(super) fn state_successions(&mut self, kind: TypeId) {
        let name = RunName { kind, origin: self.me, boot: self.boot };
        let Some(no) = self.find(&name).filter(|_| self.is_of_records(kind)) else { return };
        let tip = (no, self[no].end);
        let own = BTreeMap::from_iter(self.ancestors(no).chain([tip]));
        let runs = self.runs.of_stream(kind, self.me);
        let runs = runs.filter(|no| own.get(no).is_none_or(|len| *len < self[*no].end));
        let named = self.stated_of(name).map(|(_, earlier)| earlier);
        let unknown = named.filter(|&boot| self.find(&RunName { boot, ..name }).is_none());
        let mut lost = Vec::from_iter(unknown.chain(runs.map(|no| self[no].last_span().name.boot)));
        while let Some(boot) = lost.pop() {
            if !self.is_proved_after(tip, RunName { boot, ..name }) {
                self.add_succession((name, boot));
            }
        }
    }

    /// Whether the record at a place is known to have been written after all of a boot of another branch.
    pub fn is_proved_after(&self, place: (RunNo, u64), other: RunName) -> bool {
        let start = |name: RunName| self.first_span(name).map(|(no, span)| (no, span.start));
        let leads_to = |name, place| start(name).is_some_and(|start| self.has_begun_by(start, place));
        // A backup has forked from it.
        if leads_to(other, place) && self[place.0].span_at(place.1).name != other {
            return true;
        }
        let met = self.runs.successions.met.get(&other.origin).into_iter().flat_map(|(boot, known)| {
            let known = known.iter().filter(|it| it.kind == other.kind);
            known.map(|earlier| (RunName { boot: *boot, ..other }, earlier.boot))
        });
        self.stated_of(other).chain(met).any(|(later, boot)| {
            later.boot != boot
                && leads_to(later, place)
                && (boot == other.boot
                    || start(RunName { boot, ..other }).is_some_and(|it| leads_to(other, it)))
        })
    }

    /// Whether the boot that starts at one place has written the byte at another, or is an ancestor of the one that has.
    fn has_begun_by(&self, (no, start): (RunNo, u64), place: (RunNo, u64)) -> bool {
        if no == place.0 { start <= place.1 } else { self.precedes((no, start + 1), place) }
    }

    /// Those of a boot's stream.
    fn stated_of(&self, name: RunName) -> impl Iterator<Item = Succession> {
        let [first, last] = [[0; 6], [u8::MAX; 6]].map(BootId).map(|boot| (RunName { boot, ..name }, boot));
        self.runs.successions.stated.range(first..=last).copied()
    }
}

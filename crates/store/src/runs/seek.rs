//! Places that a client has presented, in a token or a receipt, and that this disk does not know.
//!
//! Such a place may be of a past that the disk has lost, or of another team. So a client's word never makes a run or
//! lengthens one: only teammates do that. The node [queries](rille_bulk) them, until one knows the place or all have
//! said that they do not. That answer is saved, because the token will be presented again.

use std::collections::BTreeSet;

use rille_log::RunNo;
use rille_types::{BootId, NodeSet, Policy, TypeId};
use rille_wire::{RecordId, RunName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Span, Stage, Store, table};

/// What is known of a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It exists, at this position.
    Here(RunNo, u64),
    /// Teammates are being asked.
    Sought,
    /// No teammate knew it.
    Absent,
    /// The same, but a relay or observer that was away may bring it, or a backup of a disk that this node has lost.
    Unsure,
}

#[derive(Serialize, Deserialize)]
struct StoredQuery {
    /// The first offset that this disk did not know of the boot.
    seq: u64,
    /// The boot in which the query began, until it is answered.
    asked_in: Option<BootId>,
}

/// What it takes to go on without one teammate's answer.
#[derive(Default)]
pub struct SpareWitness {
    is_team_known: bool,
    /// The boots for which subscribers do not need the last answer.
    needless: BTreeSet<RunName>,
}

impl Store {
    /// A number of 40 bits that changes whenever this disk turns out to have lost something. At first it is 0.
    pub fn incarnation(&self) -> u64 {
        table::load(&self.log, &[table::INCARNATION]).unwrap_or(0)
    }

    /// It is random, because a counter would go back with the disk.
    pub fn begin_incarnation(&mut self) {
        let next = xxh3_64_with_seed(&self.boot.0, self.incarnation()) >> 24;
        table::save(&mut self.log, &[table::INCARNATION], &next);
    }

    /// Whether this disk has heard all that the team can tell of its changes, since it last turned out to have lost something.
    pub fn has_heard_team(&self) -> bool {
        table::load(&self.log, &table::HEARD_TEAM) == Some(self.incarnation())
    }

    pub fn note_heard_team(&mut self) {
        let incarnation = self.incarnation();
        table::save(&mut self.log, &table::HEARD_TEAM, &incarnation);
    }

    /// Notes how far each `none` stream reaches on a disk that may have been restored, before this boot adds to it.
    pub fn note_local_ends(&mut self) {
        if self.hold_stage() != Some(Stage::Behind) || self.opened_damaged() {
            return;
        }
        let is_local = |kind: &TypeId| self.schema.is_tabled(*kind) && !self.schema.is_bulk(*kind);
        for no in self.schema.ids().filter(is_local).filter_map(|kind| self.head(kind)).collect::<Vec<_>>() {
            let RecordId { kind, boot, seq, .. } = self[no].id_at(self[no].end);
            let key = self.local_end_key(kind, self.incarnation());
            table::save(&mut self.log, &key, &(boot, seq));
        }
    }

    /// Where a `none` stream ended when this disk was put back, and so left an incarnation.
    pub fn local_end(&self, kind: TypeId, incarnation: u64) -> Option<(BootId, u64)> {
        table::load(&self.log, &self.local_end_key(kind, incarnation))
    }

    fn local_end_key(&self, kind: TypeId, incarnation: u64) -> Vec<u8> {
        [&self.type_key(table::INCARNATION, kind)[..], &incarnation.to_be_bytes()].concat()
    }

    /// Looks for a place in a stream that teammates share, and has them asked if it is not known here.
    pub fn seek(&mut self, place: RecordId) -> Presence {
        self.seek_vouched(place, false)
    }

    /// The same, for a place that may have come with proof that it is of this team: a boot that this disk knows. Only with
    /// such proof does a place under this node's name show a lost past.
    pub fn seek_vouched(&mut self, place: RecordId, is_vouched: bool) -> Presence {
        if let Some((no, position)) = self.locate(place) {
            return Presence::Here(no, position);
        }
        let (name, key) = (place.into(), self.query_key(place.into()));
        self.note_sought(name);
        let beyond = |(no, span): (RunNo, Span)| span.offset_at(span.end.min(self[no].end)) + 1;
        let seq = self.nearest(name, place.seq).map_or(0, beyond);
        let (stored, is_unsure): (Option<StoredQuery>, _) = table::load_extended(&self.log, &key).unzip();
        // This disk may know already that it has lost the end of that boot.
        let is_lost = |(no, span): (RunNo, Span)| self.heard_end(no) >= span.end.min(self[no].end).max(1);
        let is_news = stored.is_none() && !self.nearest(name, place.seq).is_some_and(is_lost);
        if is_news && place.origin == self.me && (is_vouched || self.find(&name).is_some()) {
            self.note_lost_past();
        }
        let asked_in =
            stored.filter(|query| query.seq == seq).map_or(Some(self.boot), |query| query.asked_in);
        let Some(boot) = asked_in else {
            return if is_unsure == Some(true) || self.incarnation() != 0 {
                Presence::Unsure
            } else {
                Presence::Absent
            };
        };
        table::save(&mut self.log, &key, &StoredQuery { seq, asked_in });
        self.runs.sought.insert(name, (RecordId { seq, ..place }, boot));
        Presence::Sought
    }

    /// Whether teammates are being asked about a boot.
    pub fn is_sought(&self, name: RunName) -> bool {
        self.runs.sought.contains_key(&name)
    }

    /// Whether a token's mark for a boot that is not known here may still imply that other boots were read.
    pub fn may_imply_more(&self, name: RunName) -> bool {
        self.is_sought(name) && !self.runs.spare_witness.needless.contains(&name)
    }

    /// On how many disks a boot must be known before its mark may imply others: more than may be lost at once. An `all` type
    /// has one more, so that one silent teammate holds up no subscriber.
    pub fn witnesses(&self, kind: TypeId) -> usize {
        self.schema.team.disk_faults.max(2) + 1 + usize::from(self.schema[kind].policy == Policy::All)
    }

    /// Says whether this boot has learned of every node that the team had when it began.
    pub fn set_team_known(&mut self, is_known: bool) {
        self.runs.spare_witness.is_team_known = is_known;
    }

    /// Takes the word of the teammates that do not know a place. If only one is missing, too few disks had its boot.
    pub fn note_denials(&mut self, place: RecordId, signed: NodeSet) {
        let has_spare = self.schema[place.kind].policy == Policy::All
            && self.runs.spare_witness.is_team_known
            && self.retired.is_empty()
            && self.roles() == self.schema.team.roles
            && (NodeSet::all(self.schema.team.founders().len()) & self.roles().keepers()).len()
                >= self.witnesses(place.kind);
        if has_spare && (self.keeping_teammates() - signed).len() == 1 {
            self.runs.spare_witness.needless.insert(place.into());
        }
    }

    /// The open queries: each a place, and the boot in which this disk began to ask for it.
    pub fn queries(&self) -> impl Iterator<Item = (RecordId, BootId)> {
        self.runs.sought.values().copied()
    }

    /// Ends the query for a place that has turned up, or that the teammates who have `signed` do not know.
    pub fn end_query(&mut self, place: RecordId, signed: NodeSet) {
        let key = self.query_key(place.into());
        self.runs.sought.remove(&place.into());
        self.runs.spare_witness.needless.remove(&place.into());
        match self.locate(place) {
            Some(_) => self.log.delete(&key),
            None => {
                tracing::info!(?place, "a client has presented a place that no teammate knows");
                let answer =
                    (StoredQuery { seq: place.seq, asked_in: None }, !signed.covers(self.teammates()));
                table::save(&mut self.log, &key, &answer);
            }
        }
    }

    fn query_key(&self, name: RunName) -> Vec<u8> {
        [&self.type_key(table::QUERY, name.kind)[..], &[name.origin.0], &name.boot.0].concat()
    }
}

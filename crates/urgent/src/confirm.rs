//! Replication of time-sensitive records (P2).
//!
//! An origin whose application waits for replication asks its listeners whether they have [logged](logging) the record. They log
//! a brief one only then, or each pose would cost a commit.

mod copies;
mod ends;
mod far;
mod handover;
mod lapsed;
mod logging;
mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::time::Duration;

use rille_link::Links;
use rille_log::work::counted;
use rille_store::Store;
use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::ms;
use rille_wire::{CallId, Draft, Envelope, Item, Notice, Receipt};

pub use self::copies::LoggedCopies;
use self::far::FarQuestion;
pub use self::handover::{CopyHandovers, LoggedHandovers};
use self::lapsed::LapsedRecords;
use self::logging::LoggedRecords;
pub use self::placement::boots_of_copy;
use super::Urgent;
use super::feed::Held;

/// How long an answer may take before the question is put again.
const ASK_GAP: Duration = ms(100);
/// So many of the newest waits are asked about in each round. They fit the room that a frame keeps for questions.
const FIRST_ASKED: usize = 2;
/// A wait outlasts its last question by this much, since a slow disk or a long queue can hold up the answer.
const ANSWER_TIME: Duration = Duration::from_secs(4);
/// After this long a question goes by every radio, this often. The best one may have failed, which takes seconds to show.
const DETOUR_GAP: Duration = ms(400);
/// A version that has left is sought so many parts before the newest. A key that is further apart is not busy.
const OLDER_VERSION_PARTS: usize = 1024;

#[derive(Default)]
pub struct Confirmations {
    waits: BTreeMap<CallId, Wait>,
    /// When the last round of questions began, and the neighbours that it has yet to reach.
    asked_at: Time,
    unasked: NodeSet,
    /// The wait whose question did not fit the last frame.
    next_asked: Option<CallId>,
    /// The teammates whose disks count, as of the last sweep.
    keepers: NodeSet,
    /// For each radio, when questions last went by it to a node whose usual way is another.
    detours: BTreeMap<(usize, NodeId), Time>,
    pub(super) staged: Vec<Save>,
    /// Not yet reported, each with the time at which it became durable.
    pub(super) saved: Vec<(Save, Time)>,
    /// The questions that have had their commit, each with the time of its last answer.
    answered: BTreeMap<(TypeId, NodeId, BootId, u64), Time>,
    logged: LoggedRecords,
    pub(super) lapsed: LapsedRecords,
}

#[derive(PartialEq)]
pub struct Save {
    /// The radio by which the question came, if that is not the usual way to its origin.
    detour: Option<usize>,
    as_guest: bool,
    kind: TypeId,
    origin: NodeId,
    boot: BootId,
    seq: u64,
}

struct Wait {
    receipt: Receipt,
    /// The one node whose answer counts, if it is not any.
    named: Option<NodeId>,
    /// No later than one lifetime from the call, or a wait on a key that keeps being rewritten would never end.
    ends: Time,
    began: Time,
    /// The first parts of the records asked about: this one, or newer versions of it.
    asked: Vec<u64>,
    far: FarQuestion,
    /// Until when an answer may be on its way.
    answered_by: Time,
    /// Whether it has nothing left to ask about, and waits only for that.
    is_over: bool,
}

impl Confirmations {
    /// The nodes whose answers would end a wait.
    fn answerers(&self, wait: &Wait) -> NodeSet {
        wait.named.map_or(self.keepers, NodeSet::of)
    }

    fn has_questions(&self, neighbours: NodeSet) -> bool {
        self.waits.values().rev().any(|wait| !wait.is_over && !(self.answerers(wait) & neighbours).is_empty())
    }

    /// Lets no answer count that is about the old parts of a stream which is sent anew, behind records that its sender may lack.
    pub(super) fn forget_questions(&mut self, kind: TypeId) {
        for wait in self.waits.values_mut().filter(|wait| wait.receipt.id.kind == kind) {
            (wait.asked, wait.far) = Default::default();
        }
    }

    pub(super) fn sweep(&mut self, now: Time, store: &Store) {
        self.keepers = store.keeping_teammates();
        self.lapsed.sweep(now);
        self.logged.sweep(now);
        self.answered.retain(|_, at| now < *at + ANSWER_TIME);
        self.saved.retain(|(save, at)| save.detour.is_none() || now < *at + DETOUR_GAP * 2);
    }

    /// When the questions are next put to any of `listeners` whose usual way is another radio.
    fn detour_due(&self, links: &Links, listeners: NodeSet) -> Time {
        let Some(oldest) = self.waits.values().next().filter(|_| self.has_questions(links.all_neighbours))
        else {
            return Time::NEVER;
        };
        let last =
            |node| self.detours.get(&(links.radio, node)).map_or(oldest.began, |at| oldest.began.max(*at));
        (listeners - links.talkers()).iter().map(|node| last(node) + DETOUR_GAP).min().unwrap_or(Time::NEVER)
    }

    /// Whether a frame for `listeners` should carry the questions.
    ///
    /// Without broadcast each neighbour costs two frames. So one is asked at first, and all if it gives no answer.
    fn take_turn_to_ask(&mut self, now: Time, listeners: NodeSet, neighbours: NodeSet) -> bool {
        if !self.has_questions(neighbours) {
            self.unasked = NodeSet::EMPTY;
        } else if now >= self.asked_at + ASK_GAP && !listeners.is_empty() {
            let is_unanswered = self.waits.values().any(|wait| !wait.asked.is_empty());
            (self.asked_at, self.unasked) = (now, if is_unanswered { neighbours } else { listeners });
        }
        let is_turn = !(self.unasked & listeners).is_empty();
        self.unasked -= listeners;
        is_turn
    }
}

impl Urgent {
    /// Starts a wait. Returns false if its record has expired already.
    pub fn wait(&mut self, now: Time, call: CallId, receipt: Receipt, named: Option<NodeId>) -> bool {
        let is_live = self.is_answerable(now, &receipt);
        if is_live {
            let ends = self.expires(receipt.id.kind, now.0 as i64);
            let (asked, far, answered_by, is_over) = Default::default();
            self.confirmations
                .waits
                .insert(call, Wait { receipt, named, ends, began: now, asked, far, answered_by, is_over });
        }
        is_live
    }

    pub fn cancel_wait(&mut self, call: CallId) {
        self.confirmations.waits.remove(&call);
    }

    /// Whether a record that would answer a wait for `receipt` lives, or is yet to leave.
    fn is_answerable(&self, now: Time, receipt: &Receipt) -> bool {
        let is_held =
            self.thinning.get(&receipt.id.kind).is_some_and(|thinning| thinning.is_held(&receipt.key));
        is_held && receipt.id.boot == self.boot
            || self.revivals.has(receipt.id.kind)
            || self.stand_in(now, receipt).is_some()
    }

    /// The first part of the living own record that would answer a wait for `receipt`.
    fn stand_in(&self, now: Time, receipt @ Receipt { id, key, .. }: &Receipt) -> Option<u64> {
        let own = &self.feeds[self.find_feed(id.kind, self.me, self.boot).ok()?];
        let is_its = |part: &Held| (part.record_boot, part.record_seq) == (id.boot, id.seq);
        let position = match own.is_latest {
            true => own.position(own.newest(key).filter(|(version, _)| *version >= receipt.version)?.1),
            false if id.boot != self.boot => {
                counted(own.parts.iter()).position(|part| !part.superseded && is_its(part))?
            }
            // Records are in order, after the survivors and the old copies of those that were sent again.
            false => own.parts.partition_point(|part| {
                part.superseded || part.record_boot != id.boot || part.record_seq < id.seq
            }),
        };
        let part = own.parts.get(position).filter(|part| part.index == 0 && part.is_live(now))?;
        let is_it = if own.is_latest { own.newest(key)?.1 == part.seq } else { is_its(part) };
        is_it.then_some(part.seq)
    }

    /// The first part of the record to ask about. A busy key's newest version may never have left when a frame is made.
    fn asked_about(&self, now: Time, receipt: &Receipt) -> Option<u64> {
        let newest = self.stand_in(now, receipt)?;
        let own = &self.feeds[self.find_feed(receipt.id.kind, self.me, self.boot).ok()?];
        let line = own.parts[own.position(newest)].line;
        let has_left = |parts: Range<usize>| own.parts.range(parts).all(|part| part.aired < Time::NEVER);
        let mut versions = counted(own.parts.range(..=own.position(newest)))
            .rev()
            .take(OLDER_VERSION_PARTS)
            .take_while(|part| part.seq >= line)
            .filter(|part| part.line == line);
        let first = versions.find(|part| own.record_at(part.seq).is_some_and(has_left))?;
        (first.record_seq >= receipt.id.seq).then_some(first.seq)
    }

    /// Ends the waits whose records have expired, or that name a node which is none of the `readers` any more.
    pub fn expire_waits(&mut self, now: Time, readers: NodeSet, mut notify: impl FnMut(Notice)) {
        let mut waits = std::mem::take(&mut self.confirmations.waits);
        let has_ended = |_: &CallId, wait: &mut Wait| {
            wait.is_over = wait.ends <= now || !self.is_answerable(now, &wait.receipt);
            wait.named.is_some_and(|node| !readers.contains(node)) || wait.is_over && wait.answered_by <= now
        };
        waits.extract_if(.., has_ended).for_each(|(call, _)| notify(Notice::Unconfirmed(call)));
        self.confirmations.waits = waits;
    }

    /// When a question or an answer is worth a frame for `audience`.
    pub(super) fn confirmations_due(&self, links: &Links, audience: NodeSet) -> Time {
        let neighbours = audience & links.neighbours;
        let listeners = neighbours & links.talkers();
        let Confirmations { asked_at, unasked, saved, .. } = &self.confirmations;
        let question = match () {
            () if !self.confirmations.has_questions(links.all_neighbours) || listeners.is_empty() => {
                Time::NEVER
            }
            () if (*unasked & listeners).is_empty() => *asked_at + ASK_GAP,
            () => *asked_at,
        };
        let answers = saved.iter().filter(|(save, _)| match save.detour {
            Some(radio) => radio == links.radio && neighbours.contains(save.origin),
            None => listeners.contains(save.origin),
        });
        answers
            .map(|(_, at)| *at)
            .fold(question.min(self.confirmations.detour_due(links, neighbours)), Time::min)
    }

    /// Adds what `audience` is owed. An origin that is no neighbour any more asks again when it is back.
    pub(super) fn fill_confirmations(
        &mut self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        draft: &mut Draft,
    ) {
        self.confirmations.saved.retain(|&(Save { detour, as_guest, kind, origin, boot, seq }, _)| {
            // Another radio's beacon would take it into the void.
            let is_way = || links.talkers().contains(origin) || !links.all_neighbours.contains(origin);
            let is_told = audience.contains(origin)
                && detour.map_or_else(is_way, |radio| radio == links.radio)
                && draft.push(&Item::Saved { as_guest, kind, origin, boot, seq });
            self.confirmations.answered.extend(is_told.then_some(((kind, origin, boot, seq), now)));
            !is_told && links.all_neighbours.contains(origin)
        });
        let listeners = audience & links.neighbours;
        let is_detour = self.confirmations.detour_due(links, listeners) <= now;
        if is_detour {
            self.confirmations.detours.extend(listeners.iter().map(|node| ((links.radio, node), now)));
        }
        if self.confirmations.take_turn_to_ask(now, listeners & links.talkers(), links.all_neighbours)
            || is_detour
        {
            self.fill_questions(now, links.all_neighbours, draft);
        }
    }

    /// Waits that get no answer pile up until they fill the frame. So the newest go first, and the others take turns.
    fn fill_questions(&mut self, now: Time, neighbours: NodeSet, draft: &mut Draft) {
        let (mut waits, mut asked) = (std::mem::take(&mut self.confirmations.waits), BTreeSet::new());
        let mut has_no_room = |(call, wait): (&CallId, &mut Wait)| {
            let is_near = !(self.confirmations.answerers(wait) & neighbours).is_empty();
            let (kind, seq) = (wait.receipt.id.kind, is_near.then(|| self.asked_about(now, &wait.receipt))??);
            if !asked.contains(&(kind, seq)) && !draft.push(&Item::Save { kind, seq }) {
                return Some(*call);
            }
            asked.insert((kind, seq));
            wait.answered_by = wait.answered_by.max(now.min(wait.ends) + ANSWER_TIME);
            if wait.asked.last() != Some(&seq) {
                wait.asked.push(seq);
            }
            None
        };
        let first = self.confirmations.next_asked.map_or(Bound::Unbounded, Bound::Included);
        let left_out = match waits.iter_mut().rev().take(FIRST_ASKED).rev().find_map(&mut has_no_room) {
            Some(_) => self.confirmations.next_asked,
            None => (waits.range_mut((first, Bound::Unbounded)).find_map(&mut has_no_room))
                .or_else(|| waits.range_mut(..self.confirmations.next_asked?).find_map(&mut has_no_room)),
        };
        (self.confirmations.waits, self.confirmations.next_asked) = (waits, left_out);
    }

    /// Takes a neighbour's question about its record that starts with part `seq`.
    pub fn save(&mut self, store: &mut Store, links: &Links, envelope: Envelope, kind: TypeId, seq: u64) {
        let (origin, boot) = (envelope.sender, envelope.boot);
        let Some(kind) = links.session(origin).kinds.ours(&self.schema, kind) else { return };
        let Ok(index) = self.find_feed(kind, origin, boot) else { return };
        self.feeds[index].want_again(seq);
        // Questions are repeated faster than many can be answered.
        let detour = (links.neighbours - links.talkers()).contains(origin).then_some(links.radio);
        let save = Save { detour, as_guest: store.is_guest(), kind, origin, boot, seq };
        if self.log_asked(links.session(origin).heard_at, store, index, seq)
            && !self.confirmations.saved.iter().any(|(waiting, _)| *waiting == save)
        {
            match self.confirmations.answered.contains_key(&(kind, origin, boot, seq)) {
                true => self.confirmations.saved.push((save, links.session(origin).heard_at)),
                false => self.confirmations.staged.push(save),
            }
        }
    }

    /// Takes a listener's word that it has fsynced the own record that starts with part `seq`.
    pub fn saved(
        &mut self,
        from: NodeId,
        is_keeper: bool,
        kind: Option<TypeId>,
        seq: u64,
        mut notify: impl FnMut(Notice),
    ) {
        self.confirmations.waits.retain(|call, wait| {
            let answered = kind == Some(wait.receipt.id.kind)
                && wait.asked.contains(&seq)
                && wait.named.map_or(is_keeper, |node| node == from);
            if answered {
                notify(Notice::Replicated(*call));
            }
            !answered
        });
    }
}

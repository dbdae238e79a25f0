//! Waits for replication (P2).
//!
//! Invariant: a wait ends true only if its record lies within a node's [acknowledgement](rille_wire::Ack), or if that node
//! says that it has the record. A node that is past the record without vouching for it is asked.
//!
//! Invariant: a gap on a disk that has had a fault makes no record "lost". Its node may have had the record before.

mod probing;

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_store::{Current, Presence, Store, epoch_of};
use rille_types::{NodeId, NodeSet, Policy, Time, Version};
use rille_wire::{Ack, RunName, Subject};

use self::probing::{WaitQuestion, value_subject};
use super::Node;
use crate::{CallId, Notice, Receipt, RecordId, Refusal};

#[derive(Default)]
pub struct Waits {
    /// By run and end of the record: the receipt that was given for it.
    receipts: BTreeMap<(RunNo, u64, CallId), Receipt>,
    places: BTreeMap<CallId, (RunNo, u64)>,
    /// The waits that are for one node, and not for any.
    named: BTreeMap<CallId, NodeId>,
    /// Of the waits that have moved, or that an acknowledgement could not end.
    questions: BTreeMap<CallId, WaitQuestion>,
    /// The values that teammates have said they hold, in their answers about others.
    held: BTreeMap<(RunNo, NodeId), RangeSet<u64>>,
    /// The receipts whose records this disk does not know, by boot.
    unplaced: BTreeMap<RunName, BTreeMap<CallId, Receipt>>,
    /// At the last search for stalled waits: when that was, and each run's first wait that no keeper had acknowledged.
    unacknowledged: (Time, BTreeSet<CallId>),
    /// Counts those searches, so that keepers are asked in turn.
    searches: usize,
}

impl Waits {
    fn insert(&mut self, call: CallId, (no, end): (RunNo, u64), receipt: Receipt) {
        self.places.insert(call, (no, end));
        self.receipts.insert((no, end, call), receipt);
    }

    /// The first run from `no` on that has waits.
    fn first_run(&self, no: RunNo) -> Option<RunNo> {
        self.receipts.range((no, 0, CallId(0))..).next().map(|(&(no, ..), _)| no)
    }

    fn receipt(&self, call: CallId) -> Option<&Receipt> {
        self.places.get(&call).and_then(|&(no, end)| self.receipts.get(&(no, end, call)))
    }

    fn forget(&mut self, call: CallId) {
        self.remove(call);
        self.named.remove(&call);
        self.questions.remove(&call);
    }

    fn remove(&mut self, call: CallId) -> Option<Receipt> {
        let (no, end) = self.places.remove(&call)?;
        self.receipts.remove(&(no, end, call))
    }
}

impl Node {
    /// Answered by [`Notice::Replicated`], [`Notice::Expired`], [`Notice::Unconfirmed`] or [`Notice::Retired`]. Works for
    /// receipts of earlier boots too.
    pub fn wait_replicated(&mut self, now: Time, receipt: Receipt) -> Result<CallId, Refusal> {
        self.wait(now, receipt, None)
    }

    /// The same, until `node` has the record. Of a `latest` type, that is its value or a newer one.
    pub fn wait_received(&mut self, now: Time, receipt: Receipt, node: NodeId) -> Result<CallId, Refusal> {
        let def = self.type_def(receipt.id.kind)?;
        let recipients = def.to.unwrap_or(self.schema.team.everyone()) & self.store.roles().readers();
        if node == self.store.me || !recipients.contains(node) {
            let cause = format!("that node is not a teammate to which {:?} is addressed", def.name);
            let refusal = Refusal::Invalid(cause);
            return Err(if node == self.store.me { refusal } else { self.refusal_by_setting(refusal) });
        }
        self.wait(now, receipt, Some(node))
    }

    fn wait(&mut self, now: Time, receipt: Receipt, named: Option<NodeId>) -> Result<CallId, Refusal> {
        let (id, def) = (receipt.id, self.type_def(receipt.id.kind)?);
        if def.policy == Policy::None {
            return Err(Refusal::Invalid(format!(
                "{:?} has policy `none`, so it is never replicated",
                def.name
            )));
        }
        if id.origin != self.store.me {
            return Err(Refusal::Invalid(
                "only the node that saved a record can wait for its replication".into(),
            ));
        }
        if def.limits.is_some() {
            let call = self.next_call();
            if !self.urgent.wait(now, call, receipt, named) {
                self.notices.push_back(Notice::Unconfirmed(call));
            }
            return Ok(call);
        }
        if id.seq == 0 || id.seq >> 46 != 0 || id.boot == self.store.boot && self.store.locate(id).is_none() {
            return Err(Refusal::Invalid("this node has not given out that receipt".into()));
        }
        let (is_chunk, call) = (def.files, self.next_call());
        self.waits.named.extend(named.map(|node| (call, node)));
        self.place_wait(call, receipt);
        self.follow_store(now);
        self.check_new_wait(call);
        // The waits for a file's chunks only pace them, over a window of seconds.
        if self.waits.places.contains_key(&call) && !is_chunk {
            self.prompts.note_wait(now, self.waited_for(call) & self.links.neighbours, named.is_some());
        }
        Ok(call)
    }

    /// Returns the run of the receipt's record, if that is known.
    fn place_wait(&mut self, call: CallId, receipt: Receipt) -> Option<RunNo> {
        match self.store.seek(receipt.id) {
            Presence::Here(no, end) => {
                self.waits.insert(call, (no, end), receipt);
                return Some(no);
            }
            Presence::Sought => {
                _ = self.waits.unplaced.entry(receipt.id.into()).or_default().insert(call, receipt)
            }
            Presence::Absent => self.end_wait(call, Notice::Expired(call)),
            Presence::Unsure => self.end_wait(call, Notice::Unconfirmed(call)),
        }
        None
    }

    /// Goes on with the waits whose records teammates are no longer being asked about.
    pub(super) fn place_waits(&mut self) {
        let answered = self.waits.unplaced.extract_if(.., |name, _| !self.store.is_sought(*name));
        let waits: Vec<_> = answered.flat_map(|(_, waits)| waits).collect();
        let runs: BTreeSet<_> =
            waits.into_iter().filter_map(|(call, receipt)| self.place_wait(call, receipt)).collect();
        self.check_waits(&Vec::from_iter(runs));
    }

    fn end_wait(&mut self, call: CallId, notice: Notice) {
        self.waits.forget(call);
        self.notices.push_back(notice);
        if self.waits.places.is_empty() {
            self.prompts.cancel();
        }
    }

    /// Forgets a wait whose caller has gone.
    pub fn cancel_wait(&mut self, call: CallId) {
        self.waits.forget(call);
        self.waits.unplaced.values_mut().for_each(|waits| drop(waits.remove(&call)));
        self.urgent.cancel_wait(call);
    }

    /// Answers the waits that were held up by anything but their own streams.
    pub(super) fn check_all_waits(&mut self) {
        let readers = self.store.teammates() & self.store.roles().readers();
        let is_vain = |(call, node): (&CallId, &NodeId)| (!readers.contains(*node)).then_some(*call);
        for call in self.waits.named.iter().filter_map(is_vain).collect::<Vec<_>>() {
            self.cancel_wait(call);
            self.notices.push_back(Notice::Unconfirmed(call));
        }
        let next = |no: &RunNo| self.waits.first_run(no + 1);
        let runs: Vec<_> = std::iter::successors(self.waits.first_run(0), next).collect();
        self.check_waits(&runs);
    }

    /// Answers the waits on the streams of runs that have grown or been acknowledged.
    pub(super) fn check_waits(&mut self, changed: &[RunNo]) {
        for (&(no, node), held) in self.waits.held.iter_mut().filter(|((no, _), _)| changed.contains(no)) {
            // A node that acknowledges less has lost its disk.
            held.remove(self.store[no].ack(node).to.min(u64::MAX - 1)..u64::MAX);
        }
        let mut next = 0;
        while let Some(no) = self.waits.first_run(next) {
            next = no + 1;
            let stream = |run: &RunNo| (self.store[*run].name.kind, self.store[*run].name.origin);
            if !changed.iter().any(|run| stream(run) == stream(&no)) {
                continue;
            }
            let mut from = (no, 0, CallId(0));
            let last = (no, judged_end(&self.store, no), CallId(u64::MAX));
            while let Some((&(_, end, call), _)) = self.waits.receipts.range(from..=last).next() {
                from = (no, end, CallId(call.0 + 1));
                if let Verdict::Moved(to, _) = self.judge_wait(call, (no, end))
                    && (to.run, to.end) < (no, end)
                {
                    next = next.min(to.run);
                }
            }
        }
    }

    /// Answers a new wait if it can be. Looking at the others too would take quadratic time.
    fn check_new_wait(&mut self, call: CallId) {
        while let Some(&(no, end)) = self.waits.places.get(&call)
            && end <= judged_end(&self.store, no)
            && matches!(self.judge_wait(call, (no, end)), Verdict::Moved(..))
        {}
    }

    /// Ends or moves a wait whose place a keeper has acknowledged, or has a question asked.
    fn judge_wait(&mut self, call: CallId, (no, end): (RunNo, u64)) -> Verdict {
        let (is_named, nodes) = (self.waits.named.contains_key(&call), self.waited_for(call));
        let verdict = match self.store.is_ordered(no) {
            _ if nodes.is_empty() && !self.store.knows_keepers(no) => Verdict::Open,
            // The next tick ends a wait for a node that has been retired.
            _ if nodes.is_empty() && !is_named && self.store.has_guests() => Verdict::Unknown,
            _ if nodes.is_empty() && !is_named => Verdict::Lost,
            _ if acknowledged(&self.store, no, nodes) < end => Verdict::Open,
            true => self.judge_record(no, end, call),
            false => self.judge_value(no, end, call),
        };
        if let Verdict::Doubtful(subject) | Verdict::Moved(_, subject) = &verdict
            && self.waits.questions.get(&call).is_some_and(|question| question.is_outdated(subject))
        {
            self.waits.questions.remove(&call);
        }
        match &verdict {
            Verdict::Replicated => self.end_wait(call, Notice::Replicated(call)),
            Verdict::Lost => self.end_wait(call, Notice::Expired(call)),
            Verdict::Unknown => self.end_wait(call, Notice::Unconfirmed(call)),
            Verdict::AfterGap => self.end_wait(call, Notice::Retired(call)),
            Verdict::Doubtful(subject) => {
                self.waits
                    .questions
                    .entry(call)
                    .or_insert_with(|| WaitQuestion::new(subject.clone()))
                    .start_asking();
            }
            Verdict::Moved(to, subject) => {
                // A key that is rewritten faster than it is acknowledged would move the wait for ever.
                let question = self.waits.questions.entry(call);
                question
                    .and_modify(WaitQuestion::start_asking)
                    .or_insert_with(|| WaitQuestion::new(subject.clone()));
                let receipt = self.waits.remove(call).expect("it has a place");
                self.waits.insert(call, (to.run, to.end), receipt);
            }
            Verdict::Open => {}
        }
        verdict
    }

    /// The nodes that can end a wait that has a place.
    fn waited_for(&self, call: CallId) -> NodeSet {
        let keepers = || self.store.keepers(self.waits.places[&call].0);
        self.waits.named.get(&call).map_or_else(keepers, |node| NodeSet::of(*node)) - self.store.retired
    }

    /// Whether the record that ends at `end` lies within the acknowledgement of a node that a wait is for.
    fn is_vouched_for(&mut self, call: CallId, no: RunNo, end: u64) -> bool {
        let (nodes, store) = (self.waited_for(call), &mut self.store);
        let acks = counted(store, no, nodes).filter(|ack| ack.to >= end);
        acks.min_by_key(|ack| ack.from).is_some_and(|ack| store.lies_within(no, end, ack))
    }

    /// Whether a wait for any node is for a record that a keeper has vouched for at some time.
    fn was_vouched_for(&mut self, call: CallId, no: RunNo, end: u64) -> bool {
        !self.waits.named.contains_key(&call) && self.store.was_replicated(no, end)
    }

    /// What has become of an `all` record whose place a peer has acknowledged.
    fn judge_record(&mut self, no: RunNo, end: u64, call: CallId) -> Verdict {
        let question = self.waits.questions.get(&call);
        let (answer, may_have_arrived) =
            question.map_or((None, false), |it| (it.answer, it.may_have_arrived));
        if self.store.is_lost(no, end) {
            Verdict::Lost
        } else if answer == Some(true)
            || self.is_vouched_for(call, no, end)
            || self.was_vouched_for(call, no, end)
        {
            if self.store.given_up(no).is_forfeit(end) { Verdict::AfterGap } else { Verdict::Replicated }
        } else if answer == Some(false) {
            match () {
                () if self.store.doubts_settings() => Verdict::Open,
                () if may_have_arrived && self.store.given_up(no).cuts(end) == Some(false) => {
                    Verdict::Unknown
                }
                () => Verdict::Lost,
            }
        } else {
            let RecordId { boot, seq, .. } = self.store[no].id_at(end);
            Verdict::Doubtful(Subject::Record { boot, seq })
        }
    }

    /// The same for a `latest` value. The place is the receipt's, or that of a successor or a copy.
    fn judge_value(&mut self, no: RunNo, end: u64, call: CallId) -> Verdict {
        let Receipt { id, key, version } = &self.waits.receipts[&(no, end, call)].clone();
        let (version, is_named) = (&Version::from(*version), self.waits.named.contains_key(&call));
        let (store, RecordId { kind, origin, .. }) = (&mut self.store, *id);
        // Until the lost past is in the table, nothing says whether it has overtaken the value.
        let is_known = !self.bulk.level.awaits_past(kind) && store.hold_stage().is_none();
        let Some(is_whole) = store.is_whole(no, end).filter(|_| is_known) else { return Verdict::Open };
        let written = store.locate(*id).unwrap_or((no, end));
        let own = store.current(kind, key, origin).filter(|value| value.version >= *version);
        let deletes = |tombstone: &Current| {
            tombstone.version.refined() >= version.refined().saturating_add(u64::from(own.is_some()))
        };
        let over = store.tombstone_over(kind, key, origin, *version);
        let tombstone = over.filter(deletes);
        // The copy that ends a hold has a higher version than its receipt, and may beat the tombstone.
        // One that is rescued from a deleted prefix is not removed by that.
        let is_copied = own.is_some_and(|value| {
            epoch_of(value.version) > epoch_of(*version) || store.is_rescued(key, value)
        });
        if tombstone.is_some() && !is_copied && store.is_rescuing(kind) {
            return Verdict::Open;
        }
        // The teammate that has deleted the value has a newer version. A named one may not have that yet, and a guest's
        // disk does not count.
        if let Some(theirs) = tombstone.filter(|theirs| store[theirs.run].name.origin != origin && !is_copied)
        {
            let subject = value_subject(store.key_deleted_by(kind, key, theirs), theirs, true);
            return match is_named || store.roles().guests().contains(store[theirs.run].name.origin) {
                true if (theirs.run, theirs.end) != (no, end) => Verdict::Moved(theirs, subject),
                true => Verdict::Doubtful(subject),
                false => Verdict::Replicated,
            };
        }
        // A receipt does not say whether it is a deletion's, for which a later value cannot stand in.
        let is_lost = store.given_up(written.0).cuts(written.1) == Some(true);
        if is_lost && own.is_some_and(|value| value.version.refined() > version.refined()) && over.is_none() {
            return Verdict::Lost;
        }
        let current = own.or(tombstone);
        let is_overtaken = |value: &Current| {
            store.has_overtaken(store.original(key, *value), written) && store.has_other_past(written)
        };
        // A restore can also bring back a value that another disk had rightly replaced. No one sign of that is proof.
        let rival = current.filter(is_overtaken);
        let signs = rival.map_or([false; 3], |it| {
            let is_of_later_epoch = epoch_of(it.version) > epoch_of(*version);
            [
                it.version.time() > version.time(),
                is_of_later_epoch,
                store.was_replicated(written.0, written.1),
            ]
        });
        let signs = signs.into_iter().filter(|sign| *sign).count();
        let Some(value) = current.filter(|_| rival.is_none() || signs == 3) else {
            let may_come = current.is_none() && !store.stream(kind, origin).all(|run| store[run].is_whole());
            return if may_come || store.versions.is_pending(kind, key) {
                Verdict::Open
            } else if signs == 2 {
                Verdict::Unknown
            } else {
                Verdict::Lost
            };
        };
        let (has_moved, subject) = (
            (value.run, value.end) != (no, end),
            value_subject(store.key_deleted_by(kind, key, value), value, own.is_none()),
        );
        // A node may have passed the place for a successor that it has yet to get. Only the boot that wrote the value is sure
        // to know of those, and a named node must get the successor itself. So must any, if only a guest may have it.
        let may_trust = is_whole
            && !(has_moved && (is_named || store.has_guests()))
            && (store.is_of_this_boot(no, end) || self.was_vouched_for(call, no, end));
        match may_trust && self.is_vouched_for(call, no, end) || self.is_said_to_be_held(call, no, end) {
            true => Verdict::Replicated,
            false if has_moved => Verdict::Moved(value, subject),
            false => Verdict::Doubtful(subject),
        }
    }

    /// Asks the nodes whose acknowledgements are in doubt, and for those of named nodes that have given none.
    pub(super) fn ask_named(&mut self, now: Time) {
        self.send_probes(now);
        for (call, &node) in &self.waits.named {
            let is_lacking =
                |&&(no, end): &&(RunNo, u64)| acknowledged(&self.store, no, NodeSet::of(node)) < end;
            let Some(&(no, end)) = self.waits.places.get(call).filter(is_lacking) else { continue };
            let is_sent = !self.store.is_current(no) || end <= self.store[no].unsent_from(end);
            if is_sent || self.links.neighbours.contains(node) {
                self.bulk.seek_ack(now, no, node);
            }
        }
    }

    /// Asks one keeper about each run whose first open wait has had no acknowledgement since the last call.
    ///
    /// Sending bytes again does not always make a node that has them repeat a summary that was lost. Only one keeper is
    /// asked at a time, because it is sent nothing of the run until it answers.
    pub(super) fn ask_about_stalled_waits(&mut self, now: Time) {
        let (since, before) = std::mem::replace(&mut self.waits.unacknowledged, (now, BTreeSet::new()));
        let stayed: NodeSet =
            self.links.neighbours.iter().filter(|node| self.links.session(*node).since <= since).collect();
        self.waits.searches += 1;
        let mut next = 0;
        while let Some(no) = self.waits.first_run(next) {
            next = no + 1;
            let beyond = (no, replicated(&self.store, no), CallId(u64::MAX))..(next, 0, CallId(0));
            let Some((&(.., call), _)) = self.waits.receipts.range(beyond).next() else { continue };
            self.waits.unacknowledged.1.insert(call);
            let keepers = self.store.keepers(no) & stayed;
            let far = (self.store.keepers(no) - self.links.neighbours).iter();
            let asked = (keepers.iter().nth(self.waits.searches % keepers.len().max(1)))
                .or_else(|| far.min_by_key(|node| self.links.hops_to(now, *node)));
            if let Some(node) = asked.filter(|_| before.contains(&call)) {
                self.bulk.seek_ack(now, no, node);
            }
        }
    }
}

enum Verdict {
    Replicated,
    Lost,
    /// It may reach observers, but no node that counts as a second disk. Or one may have had it before a disk fault.
    Unknown,
    /// A peer holds the record, but the team has given up an earlier one of this retired node.
    AfterGap,
    /// The wait goes on for a newer value or a copy.
    Moved(Current, Subject),
    /// The nodes that have acknowledged it may have skipped it.
    Doubtful(Subject),
    /// A successor or a copy is on its way, or this node cannot tell yet.
    Open,
}

/// How far the waits on a run can be judged.
fn judged_end(store: &Store, no: RunNo) -> u64 {
    let observed = acknowledged(store, no, store.followed(no) & store.roles().guests());
    replicated(store, no).max(observed).min(store[no].durable())
}

/// How far the waits on an own run may be over. With no keeper left, all are.
fn replicated(store: &Store, no: RunNo) -> u64 {
    let keepers = store.keepers(no);
    if keepers.is_empty() { u64::MAX } else { acknowledged(store, no, keepers) }
}

/// The longest prefix of a run that one of `nodes` has acknowledged.
fn acknowledged(store: &Store, no: RunNo, nodes: NodeSet) -> u64 {
    counted(store, no, nodes).map(|ack| ack.to).max().unwrap_or(0)
}

/// The acknowledgements of `nodes`. One of an `all` run counts only with everything before it in the stream.
fn counted(store: &Store, no: RunNo, nodes: NodeSet) -> impl Iterator<Item = Ack> {
    let counts = move |node: &NodeId| !store.is_ordered(no) || store.is_rooted_at(no, *node);
    nodes.iter().filter(counts).map(move |node| store[no].ack(node))
}

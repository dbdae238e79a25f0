//! Keeps a node's bulk `latest` writes to itself until it knows that their versions are high enough (P4).
//!
//! A node that has lost its past cannot know which versions it has used. So every start begins a *hold*, which ends with
//! a neighbour's [`Answer`]. If the node turns out to be behind, it starts a new epoch and copies the held writes into
//! it, unless its past has a [bound](super::bound). A node that has just been added copies them into the team's present epoch. Otherwise they are sent as they are.
//!
//! Invariants:
//! - No held byte is sent, so no teammate ever sees a version that is then replaced.
//! - Nothing supersedes a held write by its provisional version. The node's other records, and teammates' tombstones for
//!   that key or any prefix, are entered in the table only after the hold.
//! - A hold counts as ended only once that is durable.

mod copying;
mod fresh;

use std::collections::BTreeMap;

use rille_log::{Log, RunNo};
use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};
use rille_wire::{Answer, Greeting, MAX_VERSION, RunName, Standing};
use serde::{Deserialize, Serialize};

use self::copying::CopyLap;
use super::tombstone::{deleted_key, tombstone_key};
use crate::{Store, StoreEvent, table};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The disk looks intact. This stage is not saved.
    Start,
    /// The log has never met a teammate, and may stand in for one that has.
    NewLog,
    /// The disk is known to lack some of its node's past.
    Behind,
    /// The held writes are being copied to the epoch that has this first version.
    Copying(u64),
    /// The end waits for the next commit.
    Ending,
    /// The end is in the running commit.
    Committing,
    /// The log is that of a node that has just been added. It has no past of its own, and knows none of the team's.
    Newcomer,
}

impl Stage {
    /// Whether the node's word on the team's past counts for nothing.
    fn lacks_past(self) -> bool {
        matches!(self, Self::Behind | Self::Newcomer)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Hold {
    stage: Stage,
    /// The node's own top when it began.
    top: u64,
    /// The first boot of which every value is held. A teammate that has any of them shows that the hold has ended
    /// before, and so that this disk is a backup.
    first_boot: Option<BootId>,
    /// For each own run, where its held bytes start.
    from: BTreeMap<RunNo, u64>,
    /// The teammates that have answered in this boot, and are behind themselves.
    #[serde(skip)]
    answered: NodeSet,
    /// The epoch that this boot has started for it, on a greeting.
    #[serde(skip)]
    epoch: Option<u64>,
    #[serde(skip)]
    lap: Option<CopyLap>,
}

/// Stages the hold of a node that has just been added. Like one that is behind, it catches up before it is read.
pub fn mark_newcomer(log: &mut Log) {
    table::save(log, &[table::HOLD], &Hold::new(Stage::Newcomer, 0));
    log.put(&[table::BEHIND], &[]);
}

impl Hold {
    fn new(stage: Stage, top: u64) -> Self {
        Self {
            stage,
            top,
            first_boot: None,
            from: BTreeMap::new(),
            answered: NodeSet::EMPTY,
            epoch: None,
            lap: None,
        }
    }

    pub(crate) fn load(log: &Log) -> Option<Self> {
        table::load(log, &[table::HOLD])
    }
}

impl Store {
    /// Begins this boot's hold, or goes on with a saved one, once the disk's own records are in the table.
    pub fn start_hold(&mut self) {
        match self.first_stage.take() {
            // Its end would have ended the lease, so none of its writes has left.
            Some(Stage::Behind) if self.is_only_suspected && self.hold_stage() == Some(Stage::Newcomer) => {
                self.note_lost_past()
            }
            Some(Stage::Behind) => {
                // Damage or a backup may have brought back a hold that had ended, with an epoch that has been used since.
                if matches!(self.hold_stage(), Some(Stage::Copying(_))) || self.is_suspected_new_log() {
                    self.set_stage(Stage::Behind);
                }
                self.hold_as_behind();
            }
            Some(stage) if self.hold.is_none() => self.begin_hold(stage),
            _ => {}
        }
    }

    /// Notes a sign that this node has used versions which its disk does not know.
    pub(crate) fn fall_behind(&mut self) {
        if self.first_stage.is_none() {
            self.unbound_past();
            self.hold_as_behind();
        }
    }

    fn hold_as_behind(&mut self) {
        if !matches!(self.hold_stage(), Some(Stage::Behind | Stage::Copying(_))) {
            self.begin_hold(Stage::Behind);
            let kinds = self.schema.ids().filter(|kind| self.schema.is_bulk_latest(*kind));
            let name = |kind| RunName { kind, origin: self.me, boot: self.boot };
            for no in kinds.filter_map(|kind| self.find(&name(kind))).collect::<Vec<_>>() {
                self.hold_from(no, self[no].sent);
            }
        }
        self.note_lost_past();
    }

    fn begin_hold(&mut self, stage: Stage) {
        self.hold = Some(Hold::new(stage, self.versions.top(self.me)));
        self.set_stage(stage);
    }

    /// Adds an own run from `offset` on to the hold, if there is one and it does not have the run yet.
    pub(super) fn hold_from(&mut self, no: RunNo, offset: u64) {
        if self.hold.as_ref().is_none_or(|hold| hold.from.contains_key(&no)) {
            return;
        }
        let has_sent = self.runs().any(|(no, run)| {
            run.sent > run.last_span().start
                && self.is_current(no)
                && self.schema.is_bulk_latest(run.name.kind)
        });
        let Some(hold) = &mut self.hold else { return };
        hold.from.insert(no, offset);
        hold.first_boot = hold.first_boot.or((!has_sent).then_some(self.boot));
        self.save_hold();
    }

    fn set_stage(&mut self, stage: Stage) {
        if self.is_new_log() {
            self.end_lease();
        }
        self.hold.iter_mut().for_each(|hold| (hold.stage, hold.lap) = (stage, None));
        self.save_hold();
        self.events.insert(StoreEvent::HoldMoved);
    }

    fn save_hold(&mut self) {
        match &self.hold {
            None | Some(Hold { stage: Stage::Start | Stage::Ending | Stage::Committing, .. }) => {
                self.log.delete(&[table::HOLD])
            }
            Some(hold) => table::save(&mut self.log, &[table::HOLD], hold),
        }
    }

    /// What opening has shown of the disk, until the boot's hold begins.
    pub fn first_stage(&self) -> Option<Stage> {
        self.first_stage
    }

    pub fn hold_stage(&self) -> Option<Stage> {
        self.hold.as_ref().map(|hold| hold.stage)
    }

    /// Whether a start is behind only by suspicion, on a log that has met nobody. All its writes stay held.
    pub fn is_suspected_new_log(&self) -> bool {
        self.is_only_suspected && self.is_new_log() && self.versions.standing().met.is_empty()
    }

    /// Whether no teammate has answered this log yet, a founder's or a newcomer's.
    fn is_new_log(&self) -> bool {
        matches!(self.hold_stage(), Some(Stage::NewLog | Stage::Newcomer))
    }

    /// Whether the hold goes on only because every neighbour that has answered is behind too.
    pub fn is_hold_stuck(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.stage.lacks_past() && !hold.answered.is_empty())
    }

    /// The offset from which a run's bytes must not be sent.
    pub fn held_from(&self, no: RunNo) -> u64 {
        self.hold.as_ref().and_then(|hold| hold.from.get(&no).copied()).unwrap_or(u64::MAX)
    }

    /// Whether a run's records must stay out of the table until the hold has ended.
    pub(super) fn is_deferred(&self, no: RunNo) -> bool {
        let RunName { kind, origin, .. } = self[no].name;
        let is_held = |hold: &Hold| hold.from.contains_key(&no) || self.is_current(no);
        origin == self.me
            && self.schema.is_bulk_latest(kind)
            && self.hold.as_ref().is_some_and(|hold| !is_held(hold))
    }

    /// Whether a record of a run is a teammate's tombstone for a key with a held write. That waits too.
    pub(crate) fn would_delete_held(&self, no: RunNo, key: &str) -> bool {
        let RunName { kind, origin, .. } = self[no].name;
        let Some(key) = deleted_key(key).filter(|_| self.hold.is_some() && origin != self.me) else {
            return false;
        };
        let own = [self.current(kind, key, self.me), self.current(kind, &tombstone_key(key), self.me)];
        self.versions.is_pending(kind, key)
            || own.iter().flatten().any(|own| own.start >= self.held_from(own.run))
    }

    /// Whether a hold has any write of a type.
    pub(super) fn has_held_writes(&self, kind: TypeId) -> bool {
        let mut held = self.hold.iter().flat_map(|hold| hold.from.keys());
        held.any(|no| self.get(*no).is_some_and(|run| run.name.kind == kind))
    }

    /// If the hold waits for an answer, the boot to ask about.
    pub fn hold_question(&self) -> Option<Option<BootId>> {
        let asks =
            |hold: &&Hold| matches!(hold.stage, Stage::Start | Stage::NewLog) || hold.stage.lacks_past();
        self.hold.as_ref().filter(asks).map(|hold| hold.first_boot.filter(|boot| *boot != self.boot))
    }

    pub fn answer_hold(&self, now: Time, asker: NodeId, boot: Option<BootId>) -> Answer {
        let kinds = self.schema.ids().filter(|kind| self.schema.is_bulk_latest(*kind));
        let spans = kinds.filter_map(|kind| self.first_span(RunName { kind, origin: asker, boot: boot? }));
        let mut places: Vec<_> = spans.map(|(no, span)| (no, span.start)).collect();
        let mut descendants = std::iter::from_fn(|| {
            let (no, start) = places.pop()?;
            let follows = |child: &&RunNo| self[**child].parent.is_some_and(|(_, len)| len > start);
            places.extend(self[no].children.iter().filter(follows).map(|child| (*child, 0)));
            Some((no, start))
        });
        let wall_ms = self.values.lags.clock(now).map_or(self.wall_ms, |clock| clock.wall_ms);
        Answer {
            top: self.versions.top(asker),
            clock: self.clock.top().max(self.versions.at(wall_ms)),
            knows_boot: descendants.any(|(no, start)| self[no].top() > start),
            is_behind: self.lacks_past(),
        }
    }

    fn lacks_past(&self) -> bool {
        self.hold_stage().is_some_and(Stage::lacks_past) || self.retired.contains(self.me)
    }

    /// What an echo tells a node, from which `top` is the highest time-sensitive value.
    pub fn greeting(&self, node: NodeId, top: u64) -> Greeting {
        let Standing { epoch, met } = self.versions.standing();
        Greeting {
            top,
            epoch,
            has_met: met.contains(node),
            is_behind: self.lacks_past(),
            retired: self.retired,
            ..Greeting::default()
        }
    }

    /// Takes this boot's first greeting, for the hold of time-sensitive values. Those cannot wait for an [`Answer`], so the new
    /// epoch starts now if the teammate is sound. `has_more`: whether it shows a version that the disk does not know.
    /// Returns whether the disk is behind.
    pub fn take_first_greeting(&mut self, from: NodeId, greeting: Greeting, has_more: bool) -> bool {
        let met = if greeting.has_met { NodeSet::of(self.me) } else { NodeSet::EMPTY };
        self.versions.learn(Standing { epoch: greeting.epoch, met });
        self.suspect_past(has_more);
        let is_behind = self.hold_stage() == Some(Stage::Behind);
        if is_behind && !self.is_past_bounded() && self.is_sound(from, greeting) {
            self.start_epoch();
        }
        is_behind
    }

    /// Whether a greeting's sender knows the team's past, as far as either can tell.
    fn is_sound(&self, from: NodeId, greeting: Greeting) -> bool {
        !greeting.is_behind && self.teammates().contains(from)
    }

    /// Turns a hold into that of a disk which is behind, if a teammate `has_more` of this node's versions than the disk has,
    /// or has met a node whose log is new.
    fn suspect_past(&mut self, has_more: bool) {
        self.review_bound(self.wall_ms);
        if has_more && matches!(self.hold_stage(), Some(Stage::Start | Stage::Behind)) {
            self.unbound_past();
        }
        let has_met = self.versions.standing().met.contains(self.me);
        if self.is_new_log() && (has_more || has_met) {
            self.take_held_writes_for_fresh();
        } else if !has_more || self.hold_stage() != Some(Stage::Start) {
            return;
        }
        self.set_stage(Stage::Behind);
        self.note_lost_past();
    }

    /// Starts the hold's epoch, unless the team is still in one that this boot has started for it. Returns its first version.
    fn start_epoch(&mut self) -> u64 {
        // A relay has no write to put above its past, and one with no lasting disk would use up the epochs.
        let writes = self.roles().readers().contains(self.me);
        if writes && !self.has_started_epoch() {
            let hold = self.hold.as_mut().expect("a hold");
            self.versions.start_epoch(self.me);
            hold.epoch = Some(self.versions.standing().epoch);
            tracing::info!(epoch = hold.epoch, "starting a new epoch");
        }
        self.versions.at(0)
    }

    /// Whether the team's epoch is one that this boot has started for its hold.
    pub(super) fn has_started_epoch(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.epoch == Some(self.versions.standing().epoch))
    }

    /// Takes a neighbour's answer, after its [`Standing`].
    pub fn take_answer(&mut self, from: NodeId, answer: Answer) {
        self.suspect_past(self.hold.as_ref().is_some_and(|hold| answer.top > hold.top));
        match self.hold_stage() {
            Some(Stage::Start | Stage::NewLog) => return self.set_stage(Stage::Ending),
            Some(Stage::Behind | Stage::Newcomer) => {}
            _ => return,
        }
        // No epoch is above a time-sensitive version that a client has made up.
        self.clock.outrank(answer.clock.min(MAX_VERSION));
        let (teammates, Some(mut hold)) = (self.teammates(), self.hold.take()) else { return };
        if answer.knows_boot {
            // The earlier boots' writes have had their turn, and may have been replaced since.
            hold.from.retain(|no, _| self.get(*no).is_some() && self.is_current(*no));
            hold.from.iter_mut().for_each(|(no, from)| *from = self[*no].last_span().start.max(*from));
            hold.first_boot = None;
        }
        hold.answered.insert(from);
        // A retired node has been in none of the team's meetings since, so it may know an old epoch.
        let is_enough = !answer.is_behind && teammates.contains(from) || hold.answered.covers(self.awaited());
        self.hold = Some(hold);
        match is_enough {
            true => drop(self.release_hold()),
            false => self.save_hold(),
        }
    }

    /// Goes on from what is known by now, in a new epoch if the node has lost a past. Returns whether it was waiting.
    pub fn release_hold(&mut self) -> bool {
        self.review_bound(self.wall_ms);
        let stage = match self.hold_stage() {
            Some(Stage::Behind) if self.is_past_bounded() => Stage::Ending,
            Some(Stage::Behind) => Stage::Copying(self.start_epoch()),
            Some(Stage::Newcomer) => Stage::Copying(self.versions.at(0)),
            _ => return false,
        };
        self.set_stage(stage);
        true
    }

    /// Keeps the held writes of the types that the team file lacks for a later hold.
    fn shelve_left_out_writes(&mut self, start: u64) {
        let held = self.hold.iter().flat_map(|hold| hold.from.clone());
        for (no, from) in held.filter(|(no, _)| self.is_left_out(*no)).collect::<Vec<_>>() {
            table::save(&mut self.log, &table::key(table::SHELVED, &no.to_be_bytes()), &(no, from, start));
        }
    }

    /// Holds the shelved writes again whose types have come back, and copies them to the epoch that they have missed.
    pub(crate) fn take_shelved_writes(&mut self) {
        let shelved =
            table::load_tagged::<(RunNo, u64, u64)>(&self.log, table::SHELVED).map(|(_, entry)| entry);
        for (no, from, start) in shelved.filter(|(no, ..)| self.get(*no).is_some()).collect::<Vec<_>>() {
            self.log.delete(&table::key(table::SHELVED, &no.to_be_bytes()));
            self.hold_earlier_writes(no, from, Stage::Copying(start));
        }
    }

    /// Holds an earlier boot's run from `offset` on. Unless there is a saved hold, one begins at `stage`.
    pub(crate) fn hold_earlier_writes(&mut self, no: RunNo, offset: u64, stage: Stage) {
        let hold = self.hold.get_or_insert(Hold::new(stage, self.versions.top(self.me)));
        hold.from.entry(no).and_modify(|from| *from = offset.min(*from)).or_insert(offset);
        self.save_hold();
    }

    /// Panics if this boot has sent held bytes.
    pub(crate) fn check_hold(&self) {
        let held = self.hold.iter().flat_map(|hold| &hold.from);
        for (&no, &from) in held.filter(|(no, _)| self.get(**no).is_some() && self.is_current(**no)) {
            let run = &self[no];
            assert!(
                run.sent <= from.max(run.last_span().start),
                "held bytes of {:?} have been sent",
                run.name
            );
        }
    }

    pub(crate) fn begin_hold_commit(&mut self) {
        if let Some(hold) = self.hold.as_mut().filter(|hold| hold.stage == Stage::Ending) {
            hold.stage = Stage::Committing;
        }
    }

    pub(crate) fn finish_hold_commit(&mut self) {
        if self.hold.take_if(|hold| hold.stage == Stage::Committing).is_some() {
            self.versions.learn(Standing { met: NodeSet::of(self.me), ..Standing::default() });
            self.events.insert(StoreEvent::HoldMoved);
        }
    }
}

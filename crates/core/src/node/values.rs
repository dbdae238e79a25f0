//! Keeps the table of current values, and writes what a hold's end or a lost past calls for (P4).

use std::sync::Arc;
use std::time::Duration;

use rille_log::{Disk, Log, RunNo};
use rille_store::record::Content;
use rille_store::values::EntryBudget;
use rille_store::values::tombstone::plain_key;
use rille_store::{Current, Stage};
use rille_types::{NodeId, NodeSet, Team, Time, TypeId};
use rille_wire::RunName;

use super::Node;
use crate::subscription::Subscription;
use crate::{Floor, OpenError};

/// The most of the held values that is copied at a time, so that poses do not wait for it.
const COPY_BYTES: u64 = 1 << 20;

impl Node {
    /// Marks a disk, if it is empty, as that of a node that has been added to a running team. Blocks on the disk.
    pub fn format_newcomer(team: &Team, me: NodeId, disk: Arc<dyn Disk>) -> Result<(), OpenError> {
        let mut log = Log::open(disk, team.disk_budget)?;
        if rille_store::check_identity(&log, team, me)?.is_some() || log.opened_damaged() {
            return Ok(());
        }
        rille_store::format(&mut log, team, me);
        rille_store::mark_newcomer(&mut log);
        let outcome = log.begin_commit(0).run();
        Ok(log.finish_commit(outcome)?)
    }

    /// Whether a disk says that it is that of place `me` in this team. Blocks on the disk, and does not change it.
    pub fn has_place(team: &Team, me: NodeId, disk: Arc<dyn Disk>) -> Result<bool, OpenError> {
        rille_store::has_place(&Log::open_read_only(disk)?, team, me)
    }

    /// Fails as [`open`](Self::open) would if the disk does not suit this team file. Blocks on the disk, and does not change it.
    pub fn check_team(team: &Team, me: NodeId, disk: Arc<dyn Disk>) -> Result<(), OpenError> {
        let log = Log::open_read_only(disk)?;
        rille_store::check_identity(&log, team, me)?;
        rille_store::check_types(&log, team)
    }

    /// The names of the types for which that fails. Blocks on the disk, and does not change it.
    pub fn refused_types(team: &Team, disk: Arc<dyn Disk>) -> Result<Vec<String>, OpenError> {
        let log = Log::open_read_only(disk)?;
        Ok(rille_store::refused_types(&log, team).map(|def| def.name.clone()).collect())
    }

    /// The nodes that have met a teammate, or may have. An empty disk of any other has lost nothing.
    pub fn have_met(&self) -> NodeSet {
        self.store.versions.standing().met | self.claims.machine.unwitnessed()
    }

    /// Marks a stopped node's disk as a backup, so that its next start knows that it is behind. Blocks on the disk.
    pub fn mark_restored(team: &Team, me: NodeId, disk: Arc<dyn Disk>) -> Result<(), OpenError> {
        // The operator may be another user than the node's, so no file is written that the node must open.
        rille_store::check_identity(&Log::open_read_only(disk.clone())?, team, me)?;
        Ok(rille_log::mark_restored(&*disk)?)
    }

    /// How long the driver should wait before it takes calls, so that no write counts as later than it is. That is a quarter of a second after a crash and `chown -R`,
    /// and after a power cut and `chown -R` what is left of eight seconds.
    pub fn start_delay(&self, wall_ms: u64) -> Duration {
        self.store.lead_of_bound(wall_ms)
    }

    /// Sends `latest` writes and answers reads, without waiting any longer for teammates that are not behind. Returns
    /// whether the node was waiting.
    pub fn resume(&mut self, now: Time) -> bool {
        let was_waiting = self.trust_settings()
            | self.store.release_hold()
            | self.bulk.level.stop_catching_up(&mut self.store);
        self.follow_store(now);
        self.step_claims(now);
        was_waiting
    }

    /// Takes an operator's word on whether this node was a recipient of a type before an upgrade, which could not tell.
    /// Returns whether records were waiting for that.
    pub fn settle_recipient(&mut self, now: Time, kind: TypeId, was_recipient: bool) -> bool {
        let runs: Vec<_> = self.store.disputed(kind).collect();
        runs.iter().for_each(|no| self.store.settle_dispute(*no, was_recipient));
        self.wake_subscriptions(&runs);
        self.commits.within(now, Duration::ZERO);
        !runs.is_empty()
    }

    /// Enters the runs' new records in the table of current values, and takes out what deleted prefixes remove.
    pub(super) fn apply(&mut self, now: Time, runs: &[RunNo], mut budget: EntryBudget) {
        for &no in runs {
            let kind = self.store[no].name.kind;
            if self.schema.is_tabled(kind) {
                self.store
                    .apply(no, &mut budget)
                    .into_iter()
                    .for_each(|value| self.write_copies(now, kind, &[value]));
                self.store.drop_passed_early(no);
            }
        }
        for kind in self.schema.ids().filter(|kind| self.store.is_sweeping(*kind)).collect::<Vec<_>>() {
            self.store
                .sweep(kind, &mut budget)
                .into_iter()
                .for_each(|value| self.write_copies(now, kind, &[value]));
        }
        if self.store.is_amid_lap() || runs.iter().any(|no| self.store.held_from(*no) < u64::MAX) {
            self.copy_held_values(now);
        }
    }

    /// Writes some of the held values again in the new epoch, if the hold has come that far.
    pub(super) fn copy_held_values(&mut self, now: Time) {
        let batches = self.store.values_to_copy();
        if batches.is_empty() {
            return;
        }
        let (room, mut bytes) = (self.room_above(self.store.room_kept_from_copies()), 0);
        for batch in batches {
            let size: u64 = batch.iter().map(|(value, _)| value.end - value.start).sum();
            if bytes >= COPY_BYTES {
                break;
            } else if room <= bytes + size {
                continue;
            }
            let copy =
                |&(value, version): &(Current, u64)| Some(Content { version, ..self.store.fetch(value)? });
            if let Some(copies) = batch.iter().map(copy).collect::<Option<Vec<_>>>() {
                let kind = self.store[batch[0].0.run].name.kind;
                let no = self.store.own_run(kind);
                let before = self.store[no].end;
                self.write_copies(now, kind, &copies);
                // A copy may be coded less well than its original.
                bytes += size.max(self.store[no].end - before);
            }
        }
    }

    /// Acts on a hold's beginning, its next stage or its end.
    pub(super) fn follow_hold(&mut self, now: Time) {
        if self.store.hold_stage() == Some(Stage::Start) {
            return;
        }
        self.commits.within(now, Duration::ZERO);
        // What may be sent of these has changed, or what may be entered.
        let latest = self.store.runs().filter(|(_, run)| self.schema.is_bulk_latest(run.name.kind));
        let moved = latest.filter(|(_, run)| run.name.origin == self.store.me || run.applied < run.durable());
        let runs: Vec<_> = moved.map(|(no, _)| no).collect();
        self.copy_held_values(now);
        self.runs_grew(now, &runs);
        self.check_waits(&runs);
    }

    /// Notes the neighbours' types that this node could not catch up with, because its team file lacks them.
    pub(super) fn note_missed_types(&mut self) {
        for node in self.links.neighbours.iter().filter(|_| self.bulk.level.was_behind()) {
            let unshared = self.links.session(node).kinds.unshared();
            unshared
                .filter(|name| self.schema.team.type_id(name).is_none())
                .for_each(|name| self.store.note_missed(name));
        }
    }

    /// Drops the bound on a lost past once the table has all of that which any teammate has.
    pub(super) fn drop_needless_bound(&mut self, now: Time) {
        let is_level = |kind| {
            let nodes: NodeSet = self.bulk.level.ages(now, kind).into_iter().map(|(node, _)| node).collect();
            nodes.covers(self.store.teammates())
        };
        if self.store.is_past_bounded()
            && self.store.hold_stage().is_none()
            && self.schema.ids().filter(|kind| self.schema.is_bulk_latest(*kind)).all(is_level)
        {
            self.store.unbound_past();
            self.commits.within(now, Duration::ZERO);
        }
    }

    /// Keeps readers from going back, now that damage has taken current values for good.
    pub(super) fn bar_older_values(&mut self) {
        for (key, value) in self.store.take_lost_values() {
            let RunName { kind, origin, .. } = self.store[value.run].name;
            let may_go_back = |reader: &&mut Subscription| reader.may_have_had(&self.store, value);
            for reader in self.subscriptions.values_mut().filter(may_go_back) {
                reader.bar(Floor {
                    kind,
                    key: plain_key(&key).to_owned(),
                    origin,
                    version: value.version.number(),
                });
            }
        }
        self.bulk.level.fall_behind(&mut self.store);
    }
}

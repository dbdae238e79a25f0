//! Whether this node's settings may be older than the team's.
//!
//! Invariant: while they may be, the store drops no record, and no call gets a final "no" that rests on one of them. A node that is
//! merely alone has no such doubt.

use std::time::Duration;

use rille_store::{Settings, Stage};
use rille_types::{NodeId, Role, Time};

use super::Node;
use crate::Refusal;

/// By then a neighbour has told a new boot of its runs.
const TELLING_TIME: Duration = Duration::from_secs(10);

pub struct OwnSettings {
    /// The revision that this boot runs on.
    pub revision: u32,
    /// Whether disk faults have ceased to count for this boot, although the claims have not recovered.
    is_fault_settled: bool,
}

impl OwnSettings {
    pub fn new(revision: u32) -> Self {
        Self { revision, is_fault_settled: false }
    }
}

impl Node {
    /// Why this node's settings may be old, if they may. The words follow "this node".
    pub fn settings_doubt(&self) -> Option<&'static str> {
        match () {
            () if self.claims.machine.newest_revision() > self.settings.revision => {
                Some("has yet to take up the team's newest revision")
            }
            () if self.may_have_lost_changes() => Some(
                "has signs of a disk fault, and has yet to hear whether the team has changed its settings",
            ),
            () => None,
        }
    }

    /// A refusal that rests on a setting. While that may be old, the caller is to try again.
    pub fn refusal_by_setting(&self, refusal: Refusal) -> Refusal {
        match self.settings_doubt() {
            Some(why) => Refusal::CatchingUp(format!("this node {why}; by those that it has, {refusal}")),
            None => refusal,
        }
    }

    /// Whether a node that this one takes for a relay may have had another role since, by a change that a disk fault has taken.
    pub fn may_be_former_relay(&self, node: NodeId) -> bool {
        self.store.roles().of(node) == Role::Relay && self.may_have_lost_changes()
    }

    /// Whether a disk fault may have taken changes of the team, which this node has yet to learn again.
    fn may_have_lost_changes(&self) -> bool {
        !self.settings.is_fault_settled && self.has_unheard_fault()
    }

    /// Whether no boot has heard the team since the last sign of a fault.
    fn has_unheard_fault(&self) -> bool {
        self.claims.machine.may_have_forgotten_rosters()
            && (self.store.incarnation() != 0 || self.store.hold_stage() == Some(Stage::Behind))
            && !self.store.has_heard_team()
    }

    /// Takes an operator's word that no teammate can bring those changes. Returns whether the node was waiting for them.
    pub(super) fn trust_settings(&mut self) -> bool {
        let was_waiting = self.may_have_lost_changes();
        self.settings.is_fault_settled |= was_waiting;
        was_waiting
    }

    /// Whether nobody is left to bring lost changes. A relay never recovers, nor does a majority that has lost its disks.
    fn has_heard_all(&self, now: Time) -> bool {
        let has_been_told = || {
            self.links.neighbours.iter().any(|it| self.links.session(it).since + TELLING_TIME <= now)
                || self.store.teammates().is_empty()
        };
        let by_voters =
            self.claims.machine.have_all_voters_answered().filter(|_| self.store.role() != Role::Relay);
        by_voters.unwrap_or_else(has_been_told)
            && self.store.runs_of(self.schema.claims).all(|(_, run)| run.prefix() >= run.end)
    }

    /// Tells the store how sure this node is.
    pub(super) fn follow_settings(&mut self, now: Time) {
        if self.has_unheard_fault() && self.has_heard_all(now) {
            self.settings.is_fault_settled = true;
            self.store.note_heard_team();
        }
        let machine = &self.claims.machine;
        let settings = match () {
            () if self.settings_doubt().is_some() => Settings::Doubted,
            // A retirement can be heard of ahead of the rosters before it.
            () if machine.retired() != machine.roster().retired
                || machine.newest_roster() > machine.roster().number
                || self.knows_of_growth() =>
            {
                Settings::Changing
            }
            () => Settings::Current,
        };
        self.store.set_settings(now, settings);
    }

    /// What status says of history that stays only because of an earlier `keep`.
    pub(super) fn unstated_keep_problem(&self) -> Option<String> {
        let names: Vec<_> = self.store.kept_always_unstated().map(|kind| &self.schema[kind].name).collect();
        (!names.is_empty()).then(|| {
            format!(
                "This node was told to keep {names:?} \"always\", and goes on doing so although its settings no longer say that. \
                 In its [[node]] table, state its `disk_budget` and that `keep` again, or give it a new `keep` to let the history go."
            )
        })
    }

    /// What status adds when room is short.
    pub(super) fn why_unpruned(&self) -> Option<String> {
        let way_out = match self.may_have_lost_changes() {
            true => " Bring teammates into range, or if none can come, run `rille resume`.",
            false => "",
        };
        self.settings_doubt().map(|why| format!("Nothing is pruned, since this node {why}.{way_out}"))
    }
}

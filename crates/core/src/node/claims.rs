//! Hosts the claims state machine (P7). Its messages are the records of a hidden `all` type, so they are saved,
//! relayed and carried like any others.

mod callers;
mod endings;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_claims::{
    Change, Claims, Config, DiskState, Fingerprint, Handover, Newcomer, Output, Pending, Request, Roster,
    Sighting, TaskState, TaskView,
};
use rille_log::RunNo;
use rille_store::{Section, Stage, Store, largest_batch, largest_in_budget};
use rille_types::{BootId, NodeId, NodeSet, Role, Roles, Time};
use rille_wire::RunName;
use rille_wire::intervals::Class;

use self::callers::{LastGrants, OpenCall};
use self::watch::Watch;
use super::Node;
use super::pieces::{self, Mail, Pieces};
use super::write::check_name;
use crate::subscription::{Floors, RunCursor, cursors};
use crate::{CallId, Deferred, Event, Notice, Refusal, Token};

pub struct ClaimsHost {
    pub machine: Claims,
    inbox: RunCursor,
    pieces: Pieces,
    /// For each boot with an unfinished message, the last piece. The token stays before those, so that a restart reads them again.
    unfinished: BTreeMap<(NodeId, BootId), Event>,
    /// How far the machine has read. It is saved in the same commit as the machine's state.
    token: Token,
    watch: Watch,
    /// The calls that have no answer yet.
    open: BTreeMap<u64, OpenCall>,
    /// Those whose answers name a node that this boot does not know.
    withheld: BTreeSet<u64>,
    /// The one whose grant has just become durable.
    handing_over: Option<u64>,
    last_grants: LastGrants,
    /// Whether watchers have been told that this boot does not hear the whole team.
    is_outgrown: bool,
    /// The tasks that watchers take for this node's.
    held: BTreeMap<String, TaskView>,
    /// The tasks whose saved endings may not be durable yet, each with the number of its commit.
    unsynced: BTreeMap<String, u64>,
    /// The newest roster that was known when the log's stamp was made.
    stamped: u32,
    /// The disk faults that the claims survived at the last step.
    disk_faults: usize,
}

impl ClaimsHost {
    pub fn new(store: &mut Store, fingerprint: Fingerprint, now: Time) -> Self {
        let team = &store.schema.team;
        let config = Config {
            me: store.me,
            boot: store.boot,
            founders: team.founders().len(),
            roles: team.roles,
            disk_faults: team.disk_faults,
            disk: match store.first_stage() {
                Some(Stage::Behind) if store.is_of_last_boot() => DiskState::OfLastBoot,
                Some(Stage::Behind) => DiskState::Behind,
                Some(Stage::NewLog) => DiskState::New,
                // The claims of an earlier version have not noted what its store has noticed.
                _ if store.stored_format < 3
                    && (store.is_behind() || store.hold_stage() == Some(Stage::Behind)) =>
                {
                    DiskState::Behind
                }
                _ if store.stored_format < 3 => DiskState::Upgraded,
                _ => DiskState::Used,
            },
            fingerprint,
        };
        if store.opened_damaged() {
            // Some of the state may be missing, though the cursor has passed the messages that made it.
            let keys = store.section(Section::Claims).map(|(key, _)| key.to_vec());
            let keys: Vec<_> = keys.filter(|key| !Claims::outlasts_damage(key)).collect();
            keys.iter().for_each(|key| store.save_claims(key, None));
            cursors::delete(store, cursors::CLAIMS);
        }
        let mut machine = Claims::new(config, store.section(Section::Claims), now);
        machine.set_capacity(store.capacity(machine.capacity()));
        let (kind, (_, token)) = (store.schema.claims, cursors::load(store, cursors::CLAIMS));
        cursors::save(store, cursors::CLAIMS, &[kind], &token);
        let inbox = RunCursor::new(store, vec![kind], &token).with_local_token();
        Self {
            stamped: machine.newest_roster(),
            disk_faults: machine.disk_faults(),
            machine,
            inbox,
            pieces: Pieces::default(),
            unfinished: BTreeMap::new(),
            token,
            watch: Watch::default(),
            open: BTreeMap::new(),
            withheld: BTreeSet::new(),
            handing_over: None,
            last_grants: LastGrants::default(),
            is_outgrown: false,
            held: BTreeMap::new(),
            unsynced: BTreeMap::new(),
        }
    }

    pub fn poll_at(&self) -> Time {
        self.machine.poll_at().min(self.machine.looks_at()).min(self.withheld_until())
    }
}

impl Node {
    /// Answered by [`Notice::Claim`].
    pub fn claim(&mut self, now: Time, request: Request) -> Result<CallId, Refusal> {
        let call = self.admit_claim(now, &request)?;
        self.claims.machine.request(now, call.0, request);
        self.step_claims(now);
        Ok(call)
    }

    /// A [`Request::Retire`] that ends in [`Spared`](rille_claims::Outcome::Spared) if any node in reach hears `node`, or lacks part of its records.
    pub fn retire_if_dead(&mut self, now: Time, node: NodeId) -> Result<CallId, Refusal> {
        let call = self.admit_claim(now, &Request::Retire(node))?;
        self.claims.machine.retire_if_dead(now, call.0, node);
        self.step_claims(now);
        Ok(call)
    }

    /// Ends a change of roles whose caller has given up, so that it cannot undo a later one.
    pub fn withdraw_roles(&mut self, now: Time, call: CallId) {
        if self.claims.open.remove(&call.0).is_some() {
            self.claims.machine.withdraw_roles(now, call.0);
            self.step_claims(now);
        }
    }

    /// Tells the machine what this node hears of those that somebody wants to retire.
    fn look_for_retirees(&mut self, now: Time) {
        let (links, store) = (&self.links, &mut self.store);
        self.claims.machine.look(now, links.neighbours, |node| {
            if !store.schema.team.everyone().contains(node) {
                Sighting { heard_at: None, missing: 0 }
            } else if links.heard.contains(node) || links.is_calling(now, node) {
                Sighting { heard_at: Some(links.last_heard(node).unwrap_or(Time::ZERO)), missing: 0 }
            } else {
                store.measure_last_records(node);
                Sighting { heard_at: None, missing: store.missing_of(node) }
            }
        });
    }

    fn admit_claim(&mut self, now: Time, request: &Request) -> Result<CallId, Refusal> {
        self.check_application()?;
        for task in request.tasks() {
            if task.is_empty() {
                return Err(Refusal::Invalid("a task needs a name".into()));
            }
            check_name("a task's name", task)?;
        }
        // Even a call that waits saves its ending or its name.
        if !request.tasks().is_empty() && self.store.lacks_room_for_rounds() {
            return Err(Refusal::DiskFull(format!(
                "the disk has no room for calls about tasks. {}",
                self.why_full()
            )));
        }
        let is_new =
            |task: &String| !self.claims.machine.has_task(task) && !self.claims.machine.is_closed(task);
        if request.is_claim() && request.tasks().iter().any(is_new) {
            self.check_room_for_task()?;
        }
        if let Request::Change(Change { close: Some(prefix), .. }) = request {
            check_name("a prefix", prefix)?;
            if !prefix.ends_with('/') {
                return Err(Refusal::Invalid(format!(
                    "closing cannot be undone, so a prefix must end in \"/\", as \"day-07/\" does and {prefix:?} does not"
                )));
            }
        }
        if let &Request::Retire(node) = request
            && !self.knows(Some(node))
        {
            return Err(Refusal::Invalid(format!("the team has no node number {}", node.0)));
        }
        let call = self.next_call();
        self.claims.last_grants.note_call(request);
        self.claims.open.insert(call.0, OpenCall::new(now, request));
        Ok(call)
    }

    /// Refuses the calls that a relay has nobody to make for.
    pub(super) fn check_application(&self) -> Result<(), Refusal> {
        match self.store.role() {
            Role::Relay => Err(Refusal::Invalid(
                "this node is a relay, which neither writes nor claims nor wants: use another node".into(),
            )),
            _ => Ok(()),
        }
    }

    /// Every node keeps a task's name until it is closed, so each voter and member must have room for it.
    fn check_room_for_task(&self) -> Result<(), Refusal> {
        let is_spent = |(node, capacity): &(_, _)| !self.store.has_room_for_name(*node, *capacity);
        let spent: NodeSet =
            self.claims.machine.capacities().filter(is_spent).map(|(node, _)| node).collect();
        let spent = spent & self.store.keeping_teammates();
        let why = match () {
            () if self.store.are_tasks_too_many() => self.why_full(),
            () if spent.is_empty() => return Ok(()),
            () => format!(
                "Names fill the disk or the `disk_budget` of {}: make more room there.",
                self.schema.names(spent)
            ),
        };
        Err(Refusal::DiskFull(format!(
            "there is no room for one more task name. {why} `rille close` frees the room of finished tasks."
        )))
    }

    /// The largest payload that this node, and each voter and member, can still take when it is full.
    pub(super) fn largest_shared_record(&self) -> u64 {
        let keepers = self.store.keeping_teammates();
        let capacities = self.claims.machine.capacities().filter(|(node, _)| keepers.contains(*node));
        capacities
            .filter_map(|(_, capacity)| capacity.budget.map(largest_in_budget))
            .fold(self.store.largest_record(), u64::min)
    }

    /// Every task that this node has heard of.
    pub fn tasks(&self) -> Vec<TaskView> {
        self.claims.machine.tasks().into_iter().filter_map(|task| self.shown(task)).collect()
    }

    /// A node that this boot does not know has no name to show, and may take this node's tasks away unheard.
    fn shown(&self, task: TaskView) -> Option<TaskView> {
        match task.state {
            TaskState::Held(node) if node == self.store.me && self.claims.is_outgrown => {
                Some(TaskView { state: TaskState::Unconfirmed, ..task })
            }
            _ => self.knows(named_in(&task)).then_some(task),
        }
    }

    /// Tells the machine how much of what it has said still waits for the radio.
    pub(super) fn count_unsent_claims(&mut self) {
        let name = RunName { kind: self.schema.claims, origin: self.store.me, boot: self.store.boot };
        let run = self.store.find(&name).map(|no| &self.store[no]);
        self.claims.machine.note_unsent(run.map_or(0, |run| run.end.saturating_sub(run.sent)));
    }

    /// Gives the machine the messages in `grown`, and does what it then asks.
    pub(super) fn run_claims(&mut self, now: Time, grown: &[RunNo]) {
        self.give_up_withheld(now);
        if self.claims.machine.looks_at() <= now {
            self.look_for_retirees(now);
        }
        let ClaimsHost { machine, inbox, pieces, unfinished, token, .. } = &mut self.claims;
        let has_mail = grown.iter().filter(|no| inbox.grown(&self.store, **no)).count() > 0;
        if has_mail {
            while let Some(event) =
                inbox.next(&mut self.store, &mut Deferred::default(), &mut Floors::default())
            {
                let (from, boot) = (event.place.origin, event.place.boot);
                match pieces.join(&event) {
                    Mail::Unfinished => {
                        unfinished.insert((from, boot), event);
                        continue;
                    }
                    _ if (from, boot) == (self.store.me, self.store.boot) => {}
                    Mail::Message(message) => machine.receive(now, from, boot, &message),
                    Mail::Missed => machine.missed(now, from),
                }
                unfinished.remove(&(from, boot));
                token.advance(&event);
            }
            cursors::save(&mut self.store, cursors::CLAIMS, &[], token);
        }
        if has_mail || machine.poll_at() <= now {
            self.step_claims(now);
        }
    }

    /// Lets a full node prune the pieces of unfinished messages, whose rest may not come before that. A restart then asks for a snapshot.
    pub(super) fn pass_unfinished_claims(&mut self) {
        let ClaimsHost { unfinished, token, .. } = &mut self.claims;
        if !unfinished.is_empty() && !self.store.has_room(Class::Key) {
            std::mem::take(unfinished).values().for_each(|event| token.advance(event));
            cursors::save(&mut self.store, cursors::CLAIMS, &[], token);
        }
    }

    /// Tells the machine what fits on this disk, and on the teammates'.
    fn note_room_for_claims(&mut self) {
        let machine = &mut self.claims.machine;
        machine.note_room(self.store.largest_claims_message());
        let batches = machine.capacities().map(|(_, capacity)| largest_batch(capacity));
        let batch = batches.fold(largest_batch(machine.capacity()), u64::min);
        machine.note_batch(if self.store.lacks_room_for_rounds() { 0 } else { batch });
    }

    pub(super) fn step_claims(&mut self, now: Time) {
        self.note_room_for_claims();
        self.claims.machine.tick(now);
        while let Some(output) = self.claims.machine.poll() {
            match output {
                Output::Save(key, value) => {
                    self.store.save_claims(&key, value.as_deref());
                    if Claims::outlasts_damage(&key) {
                        self.store.repeat(Section::Claims, &key);
                    }
                }
                Output::Ending(task) => self.sync_ending(now, task),
                Output::Dropped(task) => tracing::warn!(
                    task,
                    "a saved completion or release is dropped: this disk has missed a run of its node that may have taken the task up again"
                ),
                Output::Broadcast(message) => {
                    let no = self.store.own_run(self.schema.claims);
                    pieces::cut(message.into()).for_each(|piece| self.store.append(no, &piece));
                    self.commits.within(now, Duration::ZERO);
                }
                Output::Granting(call, fence) => self.commits.hand_over_after(now, call, fence),
                Output::Answer(call, outcome) => self.answer_claim(now, call, outcome),
                Output::Changed(task) => self.show_task(now, task),
            }
        }
        self.doubt_own_tasks(now);
        self.warn_of_less_cover();
        self.follow_roster();
        self.follow_settings(now);
        let budgets =
            self.claims.machine.capacities().filter_map(|(node, capacity)| Some((node, capacity.budget?)));
        self.store.set_budgets(budgets);
        self.store.set_outgrown(self.knows_of_growth());
        self.store.set_team_known(!self.may_lack_nodes());
    }

    fn warn_of_less_cover(&mut self) {
        let now = self.disk_faults();
        let before = std::mem::replace(&mut self.claims.disk_faults, now);
        if now < before {
            tracing::warn!(
                before,
                now,
                "the team has changed, and its claims survive fewer lost disks for good"
            );
        }
    }

    /// Renews the stamp ahead of the commit that tells of a new roster, so that no backup can forget that unnoticed.
    pub(super) fn stamp_roster(&mut self) {
        let newest = self.claims.machine.newest_roster();
        if std::mem::replace(&mut self.claims.stamped, newest) != newest {
            self.store.renew_stamp();
        }
    }

    fn show_task(&mut self, now: Time, task: TaskView) {
        if task.state == TaskState::Closed {
            self.claims.held.retain(|name, _| !name.starts_with(&task.task));
        }
        if let Some(task) = self.shown(task) {
            match task.state == TaskState::Held(self.store.me) {
                true => self.claims.held.insert(task.task.clone(), task.clone()),
                false => self.claims.held.remove(&task.task),
            };
            self.commits.tell_after(now, Notice::Task(task));
        }
    }

    /// Once the team is known to have grown, tells watchers that this node's tasks are unconfirmed.
    fn doubt_own_tasks(&mut self, now: Time) {
        if self.outgrown_by().is_some() && !std::mem::replace(&mut self.claims.is_outgrown, true) {
            let held = std::mem::take(&mut self.claims.held);
            held.into_values().for_each(|task| self.show_task(now, task));
        }
    }

    /// The team's newcomers, if they are more than the team that this node was opened with has, or others.
    ///
    /// The driver should then finish the commits, and open the node again with all of them. Until it does, the node
    /// ignores the new ones.
    pub fn outgrown_by(&self) -> Option<&[Newcomer]> {
        let (team, roster) = (&self.schema.team, self.roster());
        let listed = &team.nodes[team.founders().len()..];
        let names = roster.newcomers.iter().map(|newcomer| &newcomer.name);
        let chosen = (!names.eq(listed.iter().take(roster.newcomers.len()))).then_some(&roster.newcomers[..]);
        chosen.or(self.introductions.heard.as_deref())
    }

    pub(super) fn knows_of_growth(&self) -> bool {
        self.claims.machine.places() > self.schema.team.nodes.len() || self.introductions.heard.is_some()
    }

    /// Whether the team may have added nodes that this boot does not know.
    pub fn may_lack_nodes(&self) -> bool {
        !self.claims.machine.has_caught_up() || self.knows_of_growth()
    }

    /// Takes an operator's word that no other robot runs this node, or else that the team is to go on after too many lost
    /// disks. Returns whether the claims were waiting for either.
    pub fn resume_claims(&mut self, now: Time) -> bool {
        let machine = &mut self.claims.machine;
        let was_waiting = machine.rule_out_copy() || machine.overlook_lost_disks();
        self.step_claims(now);
        was_waiting
    }

    /// Takes an operator's word that this disk has had no fault since the node last voted. Returns whether its vote was waiting for that.
    pub fn vouch_for_disk(&mut self, now: Time) -> bool {
        let was_waiting = self.claims.machine.vouch_for_disk();
        self.step_claims(now);
        was_waiting
    }

    /// What lets the boot that takes up a growth go on voting, which might otherwise take the newcomers' answers.
    pub fn handover(&self) -> Option<Handover> {
        self.claims.machine.handover()
    }

    /// Takes the last boot's [`handover`](Self::handover).
    pub fn take_over(&mut self, now: Time, handover: Handover) {
        self.claims.machine.take_over(handover);
        self.step_claims(now);
    }

    /// Whether calls about tasks wait for [`resume_claims`](Self::resume_claims), because another robot may be running this node.
    pub fn may_be_copy(&self) -> bool {
        self.claims.machine.may_be_copy()
    }

    /// Whether this machine's next boot could not be told from a copy's, even if no serial number is counterfeit.
    pub fn is_anonymous(&self) -> bool {
        self.claims.machine.is_anonymous()
    }

    /// Whether claims wait for that because most voters have lost their disks, and may have forgotten added nodes.
    pub fn has_lost_majority(&self) -> bool {
        self.claims.machine.awaits_lost_majority()
    }

    /// The voters, as far as this node knows.
    pub fn roster(&self) -> &Roster {
        self.claims.machine.roster()
    }

    /// How many lost disks the claims survive under the present roster.
    pub fn disk_faults(&self) -> usize {
        self.claims.machine.disk_faults()
    }

    /// The nodes that the team has retired.
    pub fn retired(&self) -> NodeSet {
        self.claims.machine.retired() & self.schema.team.everyone()
    }

    /// Each node's present role, as far as this one knows.
    pub fn roles(&self) -> Roles {
        self.store.roles()
    }

    /// Has an observer decline the `all` records that its first neighbours hold. Call it before the first frame.
    pub fn start_at_present(&mut self) -> Result<(), Refusal> {
        let role = self.store.role();
        if role != Role::Observer {
            return Err(Refusal::Invalid(format!(
                "only an observer can start at the present, and this node is a {role}"
            )));
        }
        self.bulk.start_at_present();
        Ok(())
    }

    /// Tells the store who is retired and who has which role, and so whose acknowledgements count.
    pub(super) fn follow_roster(&mut self) {
        let (team, machine) = (&self.schema.team, &self.claims.machine);
        let (mut roles, known) = (machine.roster().roles, NodeSet::all(machine.roster().size));
        (team.everyone() - known).iter().for_each(|node| roles.set(node, team.roles.of(node)));
        let roster = rille_store::RosterView {
            number: machine.roster().number,
            roles,
            // The rosters of version 0.6.0 do not list the demoted.
            demoted: (machine.roster().demoted | team.roles.keepers()) & roles.guests(),
            present_guests: if machine.has_caught_up() { known - machine.keepers() } else { NodeSet::EMPTY },
            may_be_forgotten: machine.may_lack_rosters(),
        };
        self.store.retired = self.retired();
        self.store.set_roster(roster);
    }

    pub(super) fn pending_claims(&self) -> Vec<Pending> {
        let mut pending = self.claims.machine.pending();
        for call in &mut pending {
            call.waiting_for &= self.schema.team.everyone();
            if self.store.lacks_room_for_rounds() {
                (call.reason, call.waiting_for) = ("this node's disk is full".into(), NodeSet::EMPTY);
            }
            call.is_saved &= call.request.task().is_some_and(|task| self.is_ending_synced(task));
        }
        pending.extend(self.claims.withheld.iter().filter_map(|call| self.claims.open.get(call)).map(
            |call| Pending {
                request: call.request.clone(),
                reason: "the answer names a newcomer, which this node has yet to take up".into(),
                waiting_for: NodeSet::EMPTY,
                is_saved: false,
            },
        ));
        pending
    }

    fn knows(&self, node: Option<NodeId>) -> bool {
        node.is_none_or(|node| node.index() < self.schema.team.nodes.len())
    }
}

fn named_in(task: &TaskView) -> Option<NodeId> {
    match task.state {
        TaskState::Held(node) | TaskState::Completed(node) => Some(node),
        TaskState::Free | TaskState::Unconfirmed | TaskState::Closed => None,
    }
}

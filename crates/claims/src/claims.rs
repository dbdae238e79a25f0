//! The state machine that the host drives.

use std::collections::{BTreeMap, VecDeque};

use rille_types::{BootId, NodeId, NodeSet, Role, Time};

use crate::barrier::Barriers;
use crate::calls::Calls;
use crate::capacity::Capacities;
use crate::confirmers::Confirmers;
use crate::copies::Generations;
use crate::endings::Endings;
use crate::intents::Intents;
use crate::job::{Goal, Job};
use crate::notes::Apart;
use crate::notices::Notices;
use crate::own_grants::OwnGrants;
use crate::peers::Peers;
use crate::recovery::Past;
use crate::renewals::SharedFences;
use crate::retirements::Retirements;
use crate::roll_call::Witness;
use crate::roster::Roster;
use crate::succession::Succession;
use crate::tasks::Tasks;
#[cfg(test)]
use crate::tests::Mistake;
use crate::turns::LANE_BYTES;
use crate::wire::{Message, Position};
use crate::withdrawals::Withdrawals;
use crate::{Config, DiskState, Output, Request, TaskState, TaskView};

/// One node's part in the team's claims.
///
/// Inputs only take note. [`tick`](Self::tick) acts on all of them together, with at most one broadcast, so the host
/// should hand over everything that it has before it ticks and polls.
#[derive(Clone, Debug, Hash)]
pub struct Claims {
    pub(crate) config: Config,
    pub(crate) now: Time,
    /// An input has come since the last tick.
    pub(crate) woken: bool,
    /// Enough voters have answered this boot. Never saved: an old disk looks intact.
    pub(crate) recovered: bool,
    /// This boot has recovered and found no successor chosen. So no earlier boot has voted under a later roster, and
    /// there is nothing to recover on entering one.
    pub(crate) recovered_while_open: bool,
    /// It has since started to confirm all tasks that may be its node's.
    has_reviewed_tasks: bool,
    pub(crate) past: Past,
    /// The last boot or an operator has said that the disk lacks nothing, so there is nothing to recover.
    pub(crate) is_vouched_for: bool,
    /// A teammate or the host has shown that the disk lacks some of its node's past, and it has not recovered since.
    pub(crate) is_found_behind: bool,
    pub(crate) confirmers: Confirmers,
    pub(crate) generations: Generations,
    /// The barrier that follows this boot's new fingerprint, its becoming a confirmer, or the news of a grant from another's round. No task is confirmed before it has passed.
    pub(crate) fingerprint_barrier: u32,
    /// Present if a copy of this node may have been granted tasks.
    pub(crate) own_grants: Option<OwnGrants>,
    pub(crate) shared_fences: SharedFences,
    pub(crate) capacities: Capacities,
    /// The newcomers whose addition this node has confirmed while nobody could say that they have never run.
    pub(crate) unwitnessed: NodeSet,
    /// The boots that have yet to be told of an operator's word about lost disks.
    pub(crate) excused: Vec<(NodeId, BootId)>,
    pub(crate) has_ruled_out_copy: bool,
    /// The host has heard a running copy of this node.
    hears_copy: bool,
    pub(crate) roster: Roster,
    pub(crate) succession: Succession,
    pub(crate) notices: Notices,
    pub(crate) retired: NodeSet,
    pub(crate) tasks: Tasks,
    pub(crate) peers: Peers,
    pub(crate) barriers: Barriers,
    pub(crate) intents: Intents,
    pub(crate) retirements: Retirements,
    pub(crate) witness: Witness,
    pub(crate) calls: Calls,
    pub(crate) endings: Endings,
    pub(crate) withdrawals: Withdrawals,
    pub(crate) apart: Apart,
    /// Removes entries once what replaces them has been saved, such as the roster that closes their names.
    pub(crate) forgotten: Vec<Output>,
    /// This node's last message.
    pub(crate) sent: Option<Position>,
    /// The same as the disk had it.
    pub(crate) sent_before: Option<Position>,
    pub(crate) snapshot_wanted: bool,
    /// The bytes of messages after which one is sent unasked.
    pub(crate) until_snapshot: u64,
    pub(crate) next_snapshot: Time,
    /// The size of the last snapshot that was due, and of the messages that wait for the radio.
    pub(crate) snapshot_bytes: u64,
    pub(crate) unsent_bytes: u64,
    /// The largest message that the host's disk can take.
    pub(crate) largest_message: u64,
    /// How many bytes of rounds each lane may have open.
    pub(crate) batch_bytes: usize,
    pub(crate) views_before: BTreeMap<String, TaskView>,
    pub(crate) outputs: VecDeque<Output>,
    #[cfg(test)]
    pub(crate) mistake: Option<Mistake>,
}

impl Claims {
    /// Starts a boot from the saved state, which may be old or empty. State that cannot be read counts as a lost disk.
    pub fn new<'a>(config: Config, saved: impl Iterator<Item = (&'a [u8], &'a [u8])>, now: Time) -> Self {
        let saved: Vec<_> = saved.collect();
        let mut claims = Self::empty(config.clone(), now);
        if !saved.iter().all(|(key, value)| claims.restore(key, value).is_some()) {
            claims = Self::empty(Config { disk: DiskState::Behind, ..config }, now);
            claims.outputs.extend(saved.iter().map(|(key, _)| Output::Save(key.to_vec(), None)));
        }
        claims.sent_before = claims.sent;
        claims.peers.enter(&claims.roster);
        claims.notices.enter(claims.roster.number);
        claims.retired = claims.retirements.decide(&claims.roster);
        claims.forget_closed(&claims.roster.closed.clone());
        claims.examine_disk();
        claims.begin_renewals();
        claims.watch_grants();
        claims.resume_endings();
        claims.peers.learn_boot(claims.config.me, claims.config.boot);
        claims
    }

    fn empty(config: Config, now: Time) -> Self {
        Self {
            now,
            woken: true,
            recovered: false,
            recovered_while_open: false,
            has_reviewed_tasks: false,
            past: Past::default(),
            is_vouched_for: false,
            is_found_behind: false,
            confirmers: Confirmers::default(),
            generations: Generations::default(),
            fingerprint_barrier: 0,
            own_grants: None,
            shared_fences: SharedFences::default(),
            capacities: Capacities::default(),
            unwitnessed: NodeSet::EMPTY,
            excused: Vec::new(),
            has_ruled_out_copy: false,
            hears_copy: false,
            roster: Roster::first(&config),
            succession: Succession::default(),
            notices: Notices::default(),
            retired: NodeSet::EMPTY,
            tasks: Tasks::default(),
            peers: Peers::new(&config),
            barriers: Barriers::default(),
            intents: Intents::default(),
            retirements: Retirements::default(),
            witness: Witness::default(),
            calls: Calls::default(),
            endings: Endings::default(),
            withdrawals: Withdrawals::default(),
            apart: Apart::new(),
            forgotten: Vec::new(),
            sent: None,
            sent_before: None,
            snapshot_wanted: false,
            until_snapshot: 0,
            next_snapshot: Time::ZERO,
            snapshot_bytes: u64::MAX,
            unsent_bytes: 0,
            largest_message: u64::MAX,
            batch_bytes: LANE_BYTES,
            views_before: BTreeMap::new(),
            outputs: VecDeque::new(),
            config,
            #[cfg(test)]
            mistake: None,
        }
    }

    /// Starts the call with number `call`.
    pub fn request(&mut self, now: Time, call: u64, request: Request) {
        self.wake(now);
        self.open_call(call, request);
    }

    /// Takes a broadcast of `from`, which may be an earlier boot of this node.
    ///
    /// A node's broadcasts come once and in order, across its boots too, while its disk and this node's last.
    /// What it sent in a past that its disk has lost may come at any time, in order within each boot.
    /// A message that cannot be read is dropped, and leaves a gap like a lost one.
    pub fn receive(&mut self, now: Time, from: NodeId, boot: BootId, message: &[u8]) {
        let message = Message::parse(message, &self.config, &self.roster);
        if let Some(message) = message.filter(|_| from.is_valid()) {
            self.wake(now);
            self.hear(from, boot, message);
        }
    }

    /// Some broadcasts of `from` will never come: they were pruned, or lost with a disk.
    pub fn missed(&mut self, now: Time, from: NodeId) {
        if from.is_valid() && from != self.config.me {
            self.wake(now);
            self.peers.report_gap(from);
        }
    }

    /// The host has proof that another robot runs a copy of this node. That lasts, since a copy can drive out of range.
    pub fn hear_copy(&mut self, now: Time) {
        if !std::mem::replace(&mut self.hears_copy, true) {
            self.wake(now);
        }
    }

    /// Acts on the inputs so far, and on timers.
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        if self.poll_at() > now {
            return;
        }
        self.woken = false;
        let was_recovered = self.recovered;
        self.review_missed();
        self.advance_recovery();
        self.end_needless_doubt();
        self.follow_fingerprint();
        self.advance_retirements();
        self.confirm_own_tasks();
        let acks_needed = self.roster.majority() - usize::from(self.votes());
        if self.barriers.advance(acks_needed, &self.peers) {
            self.calls.stir_all();
        }
        self.finish_takeover();
        self.complete_shared_fences();
        self.accept_intents();
        self.advance_calls();
        self.advance_succession();
        // A team of one passes its barriers alone, so no message will wake it.
        self.woken |= acks_needed == 0 && self.barriers.is_due();
        self.speak(self.recovered != was_recovered && self.role() == Role::Voter);
        self.end_recovery();
        self.outputs.extend(self.calls.answers.drain(..));
        self.show_changes();
    }

    /// When [`tick`](Self::tick) is next due.
    pub fn poll_at(&self) -> Time {
        if self.woken {
            return self.now;
        }
        let call = self.calls.timers.first().map_or(Time::NEVER, |(at, _)| *at);
        let deadline = self.calls.deadlines.first().map_or(Time::NEVER, |(at, _)| *at);
        call.min(deadline).min(self.snapshot_at())
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        while self.woken {
            self.tick(self.now);
        }
        self.outputs.pop_front()
    }

    /// Whether this machine's next boot could not be told from a copy's, even if no serial number is counterfeit.
    pub fn is_anonymous(&self) -> bool {
        self.config.fingerprint.is_anonymous()
    }

    /// Whether enough voters have answered this boot.
    pub fn recovered(&self) -> bool {
        self.recovered
    }

    /// Whether this boot's own votes count.
    pub fn votes(&self) -> bool {
        #[cfg(test)]
        if self.mistake == Some(Mistake::MemberVotes) {
            return self.recovered;
        }
        self.recovered && self.role() == Role::Voter
    }

    /// This node's role. A newcomer goes by its directory until it has heard of its addition.
    pub(crate) fn role(&self) -> Role {
        let me = self.config.me;
        if self.roster.declares(me) { self.roster.roles } else { self.config.roles }.of(me)
    }

    /// Whether this boot has learned every roster that was chosen before it began.
    pub fn has_caught_up(&self) -> bool {
        self.recovered_while_open
    }

    /// Whether this disk is new or behind, and has yet to learn the rosters that were chosen before that.
    pub fn may_lack_rosters(&self) -> bool {
        !self.has_caught_up() && (self.past.is_lost() || self.past == Past::First)
    }

    /// The boot of a node's last message that has been read in its chain.
    pub fn last_boot_of(&self, node: NodeId) -> Option<BootId> {
        let head = self.peers.heads().find(|(other, _)| *other == node);
        head.map(|(_, head)| head.position.boot).or((node == self.config.me).then_some(self.config.boot))
    }

    /// The nodes that are known to be retired.
    pub fn retired(&self) -> NodeSet {
        self.retired
    }

    /// The team as this node knows it.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The places in use, with those of a next roster that has been chosen.
    pub fn places(&self) -> usize {
        self.successor().map_or(self.roster.size, |next| next.size)
    }

    /// The number of this node's roster, or of a next one that has been chosen.
    pub fn newest_roster(&self) -> u32 {
        self.successor().map_or(self.roster.number, |next| next.number)
    }

    /// The number of the revision in that roster.
    pub fn newest_revision(&self) -> u32 {
        self.successor().map_or(self.roster.revision.number, |next| next.revision.number)
    }

    /// Whether it [may lack rosters](Self::may_lack_rosters) that this node has known. A whole log of its last boot lacks none.
    pub fn may_have_forgotten_rosters(&self) -> bool {
        self.may_lack_rosters() && self.past != Past::LostInLastBoot
    }

    /// Whether all other voters have answered this boot, or `None` if there are none.
    pub fn have_all_voters_answered(&self) -> Option<bool> {
        (!self.teammates().is_empty()).then(|| self.peers.repliers().0.covers(self.teammates()))
    }

    /// The nodes that are waited for, under this roster or under a next one that has been chosen.
    pub fn keepers(&self) -> NodeSet {
        self.successor().iter().fold(self.roster.roles.keepers(), |nodes, next| nodes | next.roles.keepers())
    }

    /// The disk faults that the team survives.
    pub fn disk_faults(&self) -> usize {
        self.roster.faults(&self.config)
    }

    /// The voters that this node does not count, because their team files have another `disk_faults`.
    pub fn at_odds(&self) -> NodeSet {
        self.peers.at_odds()
    }

    /// Two copies of a node would each take the other's tasks for their own, so neither votes or answers.
    pub(crate) fn has_copy(&self) -> bool {
        self.has_running_copy() || !self.differences().is_empty()
    }

    pub(crate) fn has_running_copy(&self) -> bool {
        self.hears_copy || self.peers.has_copy()
    }

    pub(crate) fn wake(&mut self, now: Time) {
        (self.now, self.woken) = (now, true);
    }

    /// Whether this node may make calls, and vote if that is its role. A relay does as an observer would, until its saved endings are done.
    pub(crate) fn takes_part(&self) -> bool {
        let Roster { roles, retired, .. } = self.roster;
        let is_winding_up = !self.endings.is_empty() || !self.withdrawals.open.is_empty();
        let able = if is_winding_up { NodeSet::ANYBODY } else { roles.readers() };
        ((self.roster.everyone() & able) - retired).contains(self.config.me) && !self.has_copy()
    }

    fn advance_retirements(&mut self) {
        self.advance_roll_calls();
        self.propose_retirements();
        let retired = self.retirements.decide(&self.roster);
        if retired != self.retired {
            for view in self.tasks() {
                self.views_before.entry(view.task.clone()).or_insert(view);
            }
            self.retired = retired;
            self.calls.stir_all();
        }
        self.answer_retirements();
    }

    /// Starts fresh rounds for tasks that seem to be this node's, so that watchers find out without asking.
    fn confirm_own_tasks(&mut self) {
        let is_able = self.recovered && self.role() != Role::Relay;
        let just_recovered = !std::mem::replace(&mut self.has_reviewed_tasks, is_able);
        let tasks: Vec<&String> = match (is_able, just_recovered) {
            (false, _) => return,
            (true, true) => self.tasks.iter().map(|(task, _)| task).collect(),
            (true, false) => self.views_before.keys().collect(),
        };
        for task in tasks {
            // A claim that a crash has cut off may have been granted, which `held` must then show.
            let is_cut_off =
                || self.tasks.get(task).open_ballot().is_some_and(|it| it.node == self.config.me);
            let may_be_mine = self.view(task).state == TaskState::Unconfirmed
                || self.is_unsettled(task, &self.tasks.get(task))
                || just_recovered && (is_cut_off() || self.shared_fences.of(task) > 0);
            if may_be_mine && !self.calls.jobs.contains_key(task) {
                self.calls.push(task.clone(), Job::new(Goal::Confirm, None));
            }
        }
    }
}

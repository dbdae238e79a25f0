//! The program that runs beside each node. It uses the node's public calls only, and tells the checker all that
//! it sends and gets.

mod calls;
mod joiner;
mod memory;
mod mirror;
mod stranger;
mod subscriber;
mod waits;
mod wants;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_check::{Digest, Observation, Outcome, Phase, Request};
use rille_core::{Batch, CallId, Conflict, Keys, Node, Notice, Read, Receipt, Refusal, Token, Values, Write};
use rille_scenario::{PlannedClaim, PlannedWrite, Quirk, Scenario, TaskKeeper};
use rille_types::{NodeId, NodeSet, Policy, Team, Time, TypeId, prefix_in, prefix_key};

pub use self::calls::Calls;
use self::joiner::Joiner;
use self::memory::Memory;
use self::mirror::Mirror;
use self::stranger::Stranger;
use self::subscriber::Subscriber;
use self::waits::Waits;
use self::wants::Wants;
use crate::recorder::{self, Path, Recorder};

const LONGEST_GAP_BETWEEN_READS: Duration = Duration::from_secs(2);
const MOST_CONCURRENT_BATCHES: usize = 3;
/// The daemon adds this part of the time that a write has waited in its client, whose clock may have been slewed.
const WAIT_DIVISOR: u32 = 8;

/// A running node at one instant, as its application sees it.
pub struct Context<'a> {
    pub node: Calls<'a>,
    pub me: NodeId,
    pub team: &'a Team,
    /// The true time, which is for the plan and the checker, never for the node.
    pub now: Time,
    /// The node's monotonic clock.
    pub local: Time,
    pub wall_ms: u64,
    /// Whether the scenario gives the node cause to say that its disk is full.
    pub may_be_full: bool,
    /// The same for saying that its disk fails to read.
    pub may_fail_reads: bool,
    /// The same for saying that it has no room to list values.
    pub is_cramped: bool,
    /// Whether an operator has asked for a revision that the node does not run on.
    pub may_lack_revision: bool,
    pub recorder: &'a mut Recorder,
}

impl Context<'_> {
    fn observe(&mut self, observation: Observation) {
        self.recorder.observe(self.now, observation);
    }

    fn fail(&mut self, what: String) {
        self.recorder.fail(self.now, self.me, what);
    }

    /// Any call may be refused for want of room. No other refusal of it is expected.
    fn refused(&mut self, call: &str, refusal: &Refusal) {
        if !(matches!(refusal, Refusal::DiskFull(_)) && self.may_be_full) {
            self.fail(format!("refused {call}: {refusal}"));
        }
    }
}

/// The version of each origin's value of each key.
pub type Versions = BTreeMap<(TypeId, String, NodeId), u64>;

type Plan<T> = Peekable<Box<dyn Iterator<Item = T> + Send>>;

pub struct Application {
    /// A relay has none, so this one makes no call.
    is_absent: bool,
    /// On a node that is a relay for some of the time, it only subscribes and reads.
    only_subscribes: bool,
    writes: Plan<PlannedWrite>,
    claims: Plan<PlannedClaim>,
    /// For each type, whether the scenario limits its size.
    limited: Vec<bool>,
    batch_every: Option<Duration>,
    /// The bulk records for the next batches.
    gathered: Vec<PlannedWrite>,
    /// The writes that wait for the node to start, each with when it was called and the checker's number for it.
    waiting: Vec<(Time, u64, Write)>,
    /// The keys that it has deleted.
    deleted: BTreeSet<(TypeId, String)>,
    /// The last of them to be saved. Without that receipt, the checker could not tell two deletions of a key apart.
    last_deleted: Option<(TypeId, String)>,
    open_deletions: BTreeSet<u64>,
    /// What it is to do at the next chance.
    pub quirks: Vec<Quirk>,
    /// A planted bug.
    withholds_floors: bool,
    joiner: Joiner,
    /// It starts afresh after a fault of the disk, which may take values that it has.
    pub mirror: Option<Mirror>,
    stranger: Stranger,
    pub tasks: TaskKeeper,
    /// The last answer to `held` that the checker has been shown in this boot.
    listed: Option<Option<Vec<String>>>,
    has_had_disk_fault: bool,
    /// Whether status has said that the node votes, since its last disk fault. That ends any doubt of its settings.
    has_voted: bool,
    memory: Memory,
    subscriber: Subscriber,
    /// The open calls, with the checker's numbers for them.
    open_writes: BTreeMap<CallId, (TypeId, Vec<u64>)>,
    open_claims: BTreeMap<CallId, (u64, Request)>,
    pub waits: Waits,
    wants: Wants,
    next_read: Time,
    /// While it is not awake, it makes no claim calls.
    pub awake: bool,
    /// While this is above zero, it leaves its subscription unread.
    pub stalls: u32,
    rng: Pcg64Mcg,
}

impl Application {
    /// Its subscription starts after `token`.
    pub fn new(scenario: &Scenario, me: NodeId, token: Token) -> Self {
        let writes: Box<dyn Iterator<Item = _> + Send> = Box::new(scenario.writes(me));
        let claims: Box<dyn Iterator<Item = _> + Send> = Box::new(scenario.claims(me));
        let named_cursor = scenario.nodes[me.index()].cursor;
        Self {
            is_absent: scenario.always(|roles| NodeSet::ANYBODY - roles.readers()).contains(me),
            only_subscribes: !scenario.readers().contains(me),
            writes: writes.peekable(),
            claims: claims.peekable(),
            limited: scenario.team.type_ids().map(|kind| scenario.sets_max_bytes(kind)).collect(),
            batch_every: scenario.nodes[me.index()].batch_every,
            gathered: Vec::new(),
            waiting: Vec::new(),
            deleted: BTreeSet::new(),
            last_deleted: None,
            open_deletions: BTreeSet::new(),
            mirror: None,
            quirks: Vec::new(),
            withholds_floors: false,
            joiner: Joiner::default(),
            stranger: Stranger::default(),
            tasks: TaskKeeper::new(scenario, me),
            listed: None,
            has_had_disk_fault: false,
            has_voted: false,
            subscriber: Subscriber::new(named_cursor, &token),
            memory: Memory::new(scenario.team.types.len(), token),
            open_writes: BTreeMap::new(),
            open_claims: BTreeMap::new(),
            waits: Waits::new(scenario),
            wants: Wants::new(scenario, me),
            next_read: Time::ZERO,
            awake: true,
            stalls: 0,
            rng: scenario.rng("application", me.0.into()),
        }
    }

    /// A boot has started.
    pub fn connect(&mut self, cx: &mut Context) {
        if self.is_absent {
            return;
        }
        // What was planned while there was no node to call is not made up for.
        while self.writes.next_if(|write| write.at < cx.now).is_some() {}
        if self.withholds_floors {
            self.memory.lose_floors();
        }
        self.joiner.connect(cx);
        self.mirror.iter_mut().for_each(|mirror| mirror.connect(cx));
        self.show_quirks(cx);
        self.subscriber.connect(&mut self.memory, cx);
        self.waits.connect(cx);
        for (called, call, write) in std::mem::take(&mut self.waiting) {
            cx.recorder.count(Path::WriteWaitedForNode);
            cx.observe(Observation::WriteHandedOver(call));
            let (kind, waited) = (write.kind, cx.now - called);
            let mut batch = Batch::new(cx.team, vec![write]);
            batch.age = waited + waited / WAIT_DIVISOR;
            cx.node.find_bases(cx.local, &mut batch);
            let outcome = cx.node.write_batch(cx.local, cx.wall_ms, batch);
            self.follow_write(kind, vec![call], outcome, cx);
        }
    }

    /// Calls the writes that are due while the node is stopped, and returns when the next is. Each type has a thread of
    /// its own, which its first write blocks.
    pub fn write_to_stopped_node(&mut self, me: NodeId, now: Time, recorder: &mut Recorder) -> Time {
        while let Some(planned) = self.writes.next_if(|write| write.at <= now) {
            if self.waiting.iter().all(|(.., write)| write.kind != planned.kind) {
                let (call, write) = self.announce(planned, me, now, recorder);
                self.waiting.push((now, call, write));
            }
        }
        self.writes.peek().map_or(Time::NEVER, |write| write.at)
    }

    /// The host has lost power, and with it the calls that were waiting.
    pub fn lose_power(&mut self) {
        self.waiting.clear();
    }

    /// A boot has ended, and its open calls with it.
    pub fn disconnect(&mut self, recorder: &mut Recorder) {
        recorder.add(Path::BatchCutOff, self.open_batches() as u64);
        recorder.add(Path::WriteCutOff, std::mem::take(&mut self.open_writes).len() as u64);
        recorder.add(Path::ClaimCutOff, std::mem::take(&mut self.open_claims).len() as u64);
        self.waits.disconnect();
        self.wants.disconnect();
        self.tasks.disconnected();
        self.listed = None;
        self.gathered.clear();
        self.subscriber.disconnect();
        self.joiner.disconnect();
        self.mirror.iter_mut().for_each(Mirror::disconnect);
        self.stranger.disconnect();
    }

    pub fn withhold_token(&mut self) {
        self.subscriber.withholds_token = true;
    }

    pub fn withhold_floors(&mut self) {
        self.withholds_floors = true;
    }

    fn open_batches(&self) -> usize {
        self.open_writes.values().filter(|(_, calls)| calls.len() > 1).count()
    }

    /// Whether a crash that is due should take the commit that is ending. With batches, it waits for one.
    pub fn is_time_to_crash(&mut self) -> bool {
        self.batch_every.is_none() || self.open_batches() > 0 && self.rng.random()
    }

    /// Starts afresh, beside a node with an empty disk.
    pub fn wipe(&mut self) {
        if self.is_absent {
            return;
        }
        (self.has_had_disk_fault, self.has_voted) = (true, false);
        self.memory = Memory::new(self.limited.len(), Token::default());
        self.subscriber.wipe();
        self.joiner = Joiner::default();
        self.quirks.extend(self.mirror.take().map(|_| Quirk::Mirror));
        self.waits.wipe();
        if !self.only_subscribes {
            self.tasks.wiped();
        }
    }

    /// The node's disk has lost some of what it had saved.
    pub fn disk_went_back(&mut self) {
        (self.has_had_disk_fault, self.has_voted) = (true, false);
        self.subscriber.forget_acknowledgements();
        self.quirks.extend(self.mirror.take().map(|_| Quirk::Mirror));
    }

    /// When [`act`](Self::act) next has something to do. That may be in the past.
    pub fn poll_at(&mut self) -> Time {
        if self.is_absent {
            return Time::NEVER;
        } else if self.only_subscribes {
            return self.subscriber.poll_at().min(self.next_read);
        }
        let write = self.writes.peek().map_or(Time::NEVER, |write| write.at);
        let claim = self.claims.peek().map_or(Time::NEVER, |claim| claim.at);
        let tasks = if self.awake { self.tasks.poll_at() } else { Time::NEVER };
        let quirks = if self.quirks.is_empty() { Time::NEVER } else { Time::ZERO };
        write
            .min(self.batches_due())
            .min(quirks)
            .min(claim)
            .min(tasks)
            .min(self.next_read)
            .min(self.wants.poll_at())
            .min(self.subscriber.poll_at())
    }

    fn batches_due(&self) -> Time {
        self.gathered.first().zip(self.batch_every).map_or(Time::NEVER, |(first, gap)| first.at + gap)
    }

    fn show_quirks(&mut self, cx: &mut Context) {
        for quirk in std::mem::take(&mut self.quirks) {
            match quirk {
                _ if self.only_subscribes => {}
                Quirk::SubscribeNow => self.joiner.join(cx),
                Quirk::ForeignToken => self.stranger.present_token(&self.memory, &mut self.rng, cx),
                Quirk::AbsurdFloor => self.stranger.present_floors(&self.memory, &mut self.rng, cx),
                Quirk::TeamStatus => {
                    cx.recorder.add(Path::BulletinRead, cx.node.bulletins(cx.local).figures.len() as u64 - 1)
                }
                Quirk::Delete => self.delete_new_key(cx),
                Quirk::DeletePrefix => self.delete_prefix(cx),
                Quirk::DeleteAgain => {
                    self.last_deleted.take().into_iter().for_each(|(kind, key)| self.delete(kind, key, cx))
                }
                Quirk::WaitAgain => self.waits.wait_again(&mut self.rng, cx),
                Quirk::Mirror => {
                    self.mirror.insert(Mirror::new(Pcg64Mcg::from_rng(&mut self.rng))).connect(cx)
                }
                Quirk::LoseFloors => {
                    self.memory.lose_floors();
                    cx.recorder.count(Path::FloorsLost);
                    cx.observe(Observation::FloorsLost(cx.me));
                }
            }
            self.subscriber.readable = true;
        }
    }

    /// Makes the calls that are due.
    pub fn act(&mut self, cx: &mut Context) {
        self.show_quirks(cx);
        while let Some(write) = self.writes.next_if(|write| write.at <= cx.now) {
            if self.batch_every.is_some() && cx.team.types[write.kind.index()].limits.is_none() {
                self.gathered.push(write);
            } else {
                self.write(&[write], cx);
            }
        }
        if self.batches_due() <= cx.now {
            let gathered = std::mem::take(&mut self.gathered);
            let batches = self.rng.random_range(1..=MOST_CONCURRENT_BATCHES);
            gathered.chunks(gathered.len().div_ceil(batches)).for_each(|batch| self.write(batch, cx));
        }
        while let Some(claim) = self.claims.next_if(|claim| claim.at <= cx.now) {
            self.tasks.claim(claim);
        }
        while self.awake
            && let Some(request) = self.tasks.poll(cx.now)
        {
            self.claim(request, cx);
        }
        if self.next_read <= cx.now {
            self.next_read = cx.now + LONGEST_GAP_BETWEEN_READS.mul_f64(self.rng.random());
            self.read(cx);
            self.has_voted = self.has_voted || cx.node.status(cx.local).voting;
        }
        self.subscriber.readable |= self.wants.act(&self.memory, cx);
        self.subscriber.acknowledge(&self.memory, cx);
    }

    /// Takes the node's news, and reads the subscription. Returns whether there was anything.
    pub fn listen(&mut self, cx: &mut Context) -> bool {
        let mut heard = false;
        while let Some(notice) = cx.node.poll_notice() {
            self.notice(notice, cx);
            heard = true;
        }
        if self.subscriber.readable && self.stalls == 0 {
            self.subscriber.drain(&mut self.memory, cx);
            self.wants.drain(&mut self.memory, cx);
            self.joiner.drain(cx);
            self.mirror.iter_mut().for_each(|mirror| mirror.drain(cx));
            self.stranger.drain(cx);
            heard = true;
        }
        heard
    }

    fn notice(&mut self, notice: Notice, cx: &mut Context) {
        match notice {
            Notice::Replicated(call) => self.waits.ended(call, true, cx),
            Notice::Expired(call) | Notice::Unconfirmed(call) => self.waits.ended(call, false, cx),
            Notice::Retired(call) => self.waits.give_up(call),
            Notice::Saved(call, receipts) => self.saved(call, receipts, cx),
            Notice::Refused(call, refusal) => match self.open_writes.remove(&call) {
                Some((kind, calls)) => self.follow_write(kind, calls, Err(refusal), cx),
                None => cx.fail(format!("refused the write {call:?}, which is not open")),
            },
            Notice::Claim(call, outcome) => self.answered(call, outcome, cx),
            Notice::CursorSaved(call) => self.subscriber.cursor_saved(call),
            Notice::Readable(_) => self.subscriber.readable = true,
            Notice::Task(_) => {}
        }
    }

    fn announce(
        &self,
        planned: PlannedWrite,
        me: NodeId,
        now: Time,
        recorder: &mut Recorder,
    ) -> (u64, Write) {
        let after = self.memory.highest(planned.kind, &planned.key);
        let (call, write) = announce(planned, me, Phase::Run, now, recorder);
        (call, Write { after, ..write })
    }

    fn write(&mut self, batch: &[PlannedWrite], cx: &mut Context) {
        let announced =
            batch.iter().map(|planned| self.announce(planned.clone(), cx.me, cx.now, cx.recorder));
        let (calls, writes): (Vec<_>, Vec<_>) = announced.unzip();
        if calls.len() > 1 {
            cx.observe(Observation::Batch(calls.clone()));
        }
        let outcome = cx.node.write(cx.local, cx.wall_ms, writes);
        self.follow_write(batch[0].kind, calls, outcome, cx);
    }

    fn delete_new_key(&mut self, cx: &mut Context) {
        let Some(kind) = lasting_latest(cx.team).choose(&mut self.rng) else { return };
        let key = self.memory.draw_key(kind, &mut self.rng).map(str::to_owned);
        let Some(key) = key.filter(|key| self.deleted.insert((kind, key.clone()))) else { return };
        self.delete(kind, key, cx);
    }

    /// Mostly a long prefix, so that values are left beside it.
    fn delete_prefix(&mut self, cx: &mut Context) {
        let Some(kind) = lasting_latest(cx.team).choose(&mut self.rng) else { return };
        let key = self.memory.draw_key(kind, &mut self.rng).unwrap_or_default();
        let len = self.rng.random_range(0..=key.len()).max(self.rng.random_range(0..=key.len()));
        let key = prefix_key(&key[..len]);
        if self.deleted.insert((kind, key.clone())) {
            cx.recorder.count(Path::PrefixDeleted);
            self.delete(kind, key, cx);
        }
    }

    fn delete(&mut self, kind: TypeId, key: String, cx: &mut Context) {
        let (call, node, payload) = (cx.recorder.new_call(), cx.me, Digest::DELETION);
        self.open_deletions.insert(call);
        cx.observe(Observation::WriteCalled {
            call,
            node,
            kind,
            key: key.clone(),
            payload,
            phase: Phase::Run,
        });
        let after = self.memory.highest(kind, &key);
        let outcome = match prefix_in(&key) {
            Some(prefix) => cx.node.delete_prefix(cx.local, cx.wall_ms, kind, prefix, after),
            None => cx.node.delete(cx.local, cx.wall_ms, kind, &key, after),
        };
        self.follow_write(kind, vec![call], outcome, cx);
    }

    fn follow_write(
        &mut self,
        kind: TypeId,
        calls: Vec<u64>,
        outcome: Result<CallId, Refusal>,
        cx: &mut Context,
    ) {
        let refusal = match outcome {
            Ok(id) => return drop(self.open_writes.insert(id, (kind, calls))),
            Err(refusal) => refusal,
        };
        let kind = kind.index();
        let has_sign_of_fault = self.has_had_disk_fault || self.stranger.has_misled;
        let may_lack_revision = cx.may_lack_revision || has_sign_of_fault && !self.has_voted;
        let fair = match refusal {
            Refusal::TooLarge(_) if self.limited[kind] => Some(Path::WriteRefusedForSize),
            Refusal::CatchingUp(_) if may_lack_revision && (self.limited[kind] || cx.may_be_full) => {
                Some(Path::WriteRefusedForSize)
            }
            Refusal::OverRate(_) => Some(Path::WriteRefusedForRate),
            Refusal::DiskFull(_) if cx.may_be_full => Some(Path::WriteRefusedForRoom),
            _ => None,
        };
        if matches!(refusal, Refusal::DiskFull(_)) {
            cx.observe(Observation::NoRoom(cx.me));
        }
        fair.into_iter().for_each(|path| cx.recorder.count(path));
        for call in calls {
            if matches!(refusal, Refusal::OverRate(_)) {
                cx.observe(Observation::OverRate(call));
            }
            cx.observe(Observation::WriteRefused {
                call,
                reason: refusal.to_string(),
                expected: fair.is_some(),
            });
        }
    }

    fn saved(&mut self, id: CallId, receipts: Vec<Receipt>, cx: &mut Context) {
        let Some((_, calls)) =
            self.open_writes.remove(&id).filter(|(_, calls)| calls.len() == receipts.len())
        else {
            return cx.fail(format!("the receipts for {id:?} match no open write"));
        };
        cx.recorder.add(Path::BatchSaved, u64::from(calls.len() > 1));
        calls.into_iter().zip(receipts).for_each(|(call, receipt)| self.take_receipt(call, receipt, cx));
    }

    fn take_receipt(&mut self, call: u64, receipt: Receipt, cx: &mut Context) {
        cx.observe(Observation::WriteSaved {
            call,
            id: recorder::record_id(receipt.id),
            version: receipt.version,
        });
        if self.open_deletions.remove(&call) {
            let name = (receipt.id.kind, receipt.key.clone());
            match prefix_in(&receipt.key) {
                Some(_) => _ = self.deleted.remove(&name),
                None => self.last_deleted = Some(name),
            }
        }
        let definition = &cx.team.types[receipt.id.kind.index()];
        if definition.policy != Policy::All {
            self.memory.see(receipt.id, &receipt.key, receipt.version, false);
        }
        self.waits.saved(receipt, &mut self.rng, cx);
    }

    fn read(&mut self, cx: &mut Context) {
        let has_values = |kind: &TypeId| cx.team.types[kind.index()].policy != Policy::All;
        let Some(kind) = cx.team.type_ids().filter(has_values).choose(&mut self.rng) else { return };
        let Some(key) = self.memory.draw_key(kind, &mut self.rng).map(str::to_owned) else { return };
        let (each_origin, floors) = (self.rng.random(), self.memory.read_floors(kind, &key));
        let read = Read { kind, keys: Keys::One(key.clone()), each_origin, floors };
        match cx.node.read(cx.local, &read) {
            Ok(mut values) => {
                cx.recorder.add(Path::ReadNotInStep, u64::from(!values.in_step));
                self.memory.see_values(&values);
                let conflict = observed_conflicts(&mut values).next();
                cx.recorder.add(Path::ConflictRead, u64::from(conflict.is_some()));
                let (in_step, records) = (values.in_step, observed(values).collect());
                cx.observe(Observation::Read {
                    node: cx.me,
                    called: cx.now,
                    kind,
                    key,
                    each_origin,
                    records,
                    conflict,
                    in_step,
                });
            }
            Err(Refusal::CatchingUp(cause))
                if cx.may_fail_reads && cause.contains("fails to read")
                    || cx.is_cramped && cause.contains("no room to list") =>
            {
                cx.recorder.count(Path::ReadPutOffByDisk)
            }
            Err(Refusal::CatchingUp(_)) => {
                cx.recorder.count(Path::ReadWhileCatchingUp);
                let for_floors = cx.node.read(cx.local, &Read { floors: Vec::new(), ..read }).is_ok();
                cx.observe(Observation::CatchingUp { node: cx.me, kind, for_floors });
            }
            Err(refusal) => cx.refused("a read", &refusal),
        }
    }

    fn claim(&mut self, request: Request, cx: &mut Context) {
        let call = cx.recorder.new_call();
        cx.observe(Observation::ClaimCalled { call, node: cx.me, request: request.clone() });
        match cx.node.claim(cx.local, request.clone()) {
            Ok(id) => drop(self.open_claims.insert(id, (call, request))),
            // Claims go on even when the disk is full.
            Err(refusal) => cx.fail(format!("refused {request:?}: {refusal}")),
        }
    }

    /// Asks for `held`, and shows the checker each answer that is new, or follows one about a task.
    pub fn list_tasks(&mut self, cx: &mut Context) {
        if self.is_absent || self.only_subscribes {
            return;
        }
        let tasks = match cx.node.held() {
            Ok(tasks) => Some(tasks.into_iter().map(|it| it.task).collect()),
            Err(Refusal::CatchingUp(_)) => None,
            // The checker judges that answer to the other calls about tasks.
            Err(Refusal::Retired) => return,
            Err(refusal) => return cx.refused("`held`", &refusal),
        };
        if self.listed.as_ref() != Some(&tasks) {
            self.listed = Some(tasks.clone());
            cx.observe(Observation::Held(cx.me, tasks));
        }
    }

    fn answered(&mut self, id: CallId, outcome: Outcome, cx: &mut Context) {
        let Some((call, request)) = self.open_claims.remove(&id) else {
            return cx.fail(format!("answered the claim call {id:?}, which is not open"));
        };
        match (&request, &outcome) {
            (_, Outcome::Granted { .. }) => cx.recorder.count(Path::ClaimGranted),
            (_, Outcome::Refused { .. }) => cx.recorder.count(Path::ClaimRefused),
            (_, Outcome::AlreadyCompleted { .. }) => cx.recorder.count(Path::ClaimOfCompletedTask),
            (_, Outcome::GivenUp) => cx.recorder.count(Path::ClaimGivenUp),
            (_, Outcome::Picked { task, .. }) if *task != request.tasks()[0] => {
                cx.recorder.count(Path::FallbackGranted)
            }
            (_, Outcome::Mine(tasks)) if self.tasks.is_wiped() => {
                cx.recorder.add(Path::TaskRegainedAfterWipe, tasks.len() as u64)
            }
            (Request::Retire(_), Outcome::Done) => cx.recorder.count(Path::NodeRetired),
            (_, Outcome::Closed) => cx.recorder.count(Path::CallOnClosedTask),
            (Request::Change(change), Outcome::Done) if change.close.is_some() => {
                cx.recorder.count(Path::TasksClosed)
            }
            (Request::Change(_), Outcome::Done) => cx.recorder.count(Path::TeamChanged),
            (_, Outcome::Revoked { .. }) => cx.recorder.count(Path::TaskTakenAway),
            _ => {}
        }
        self.tasks.answered(cx.now, &request, &outcome);
        self.listed = None;
        cx.observe(Observation::ClaimAnswered { call, outcome });
    }
}

fn lasting_latest(team: &Team) -> impl Iterator<Item = TypeId> {
    let kinds = team.type_ids().zip(&team.types);
    kinds.filter(|(_, def)| def.policy == Policy::Latest && def.limits.is_none()).map(|(kind, _)| kind)
}

fn observed(Values { records, deletions, .. }: Values) -> impl Iterator<Item = rille_check::Record> {
    records.into_iter().map(recorder::record).chain(deletions.into_iter().map(recorder::deletion))
}

fn observed_conflicts(values: &mut Values) -> impl Iterator<Item = rille_check::Record> {
    values.conflicts.drain(..).map(|conflict| match conflict {
        Conflict::Record(record) => recorder::record(record),
        Conflict::Deletion(deletion) | Conflict::PrefixDeletion(_, deletion) => recorder::deletion(deletion),
    })
}

/// Every origin's lasting `latest` values on a node, as far as it answers.
#[derive(Default)]
pub struct Holdings {
    pub records: Vec<rille_check::Record>,
    pub conflicts: Vec<rille_check::Record>,
    /// Why it does not.
    pub refused: Option<Refusal>,
}

pub fn holdings(node: &mut Node, team: &Team, local: Time) -> Holdings {
    let mut held = Holdings::default();
    for kind in lasting_latest(team) {
        let mut page = Some(None);
        while let Some(from) = page.take() {
            let keys = Keys::Prefix { prefix: String::new(), from };
            match node.read(local, &Read { kind, keys, each_origin: true, floors: Vec::new() }) {
                Ok(mut values) => {
                    page = values.next.clone().map(Some);
                    held.conflicts.extend(observed_conflicts(&mut values));
                    held.records.extend(observed(values));
                }
                Err(refusal) => held.refused = Some(refusal),
            }
        }
    }
    held
}

/// Makes the write that `planned` stands for, and tells the checker that it is about to be called.
pub fn announce(
    planned: PlannedWrite,
    node: NodeId,
    phase: Phase,
    now: Time,
    recorder: &mut Recorder,
) -> (u64, Write) {
    let (call, write) = (recorder.new_call(), write_of(planned));
    let (key, payload) = (write.key.clone(), Digest::of(&write.payload));
    recorder.observe(now, Observation::WriteCalled { call, node, kind: write.kind, key, payload, phase });
    (call, write)
}

/// The write that `planned` stands for.
pub fn write_of(planned: PlannedWrite) -> Write {
    Write { kind: planned.kind, payload: planned.payload(), key: planned.key, after: 0 }
}

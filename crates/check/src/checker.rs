//! Hands each observation to the promises and figures that it bears on.

use std::collections::BTreeMap;

use rille_types::{NodeId, NodeSet, Policy, Time, TypeId};

use crate::facts::Facts;
use crate::figures::{self, Air, Shares, Tally, Usage};
use crate::history::{Call, Entry, Match};
use crate::promises::needless::{self, Refusals};
use crate::promises::over_rate::Rates;
use crate::promises::p2_logged::Logged;
use crate::promises::p2_skipped::Skips;
use crate::promises::p3_breaks::Breaks;
use crate::promises::p3_order::{Order, Start};
use crate::promises::p4_holdings::Holdings;
use crate::promises::p4_last_write::{Answer, LastWrites};
use crate::promises::p4_latest::{Latest, Read};
use crate::promises::p6_deadline::Deadline;
use crate::promises::p7_claims::Claims;
use crate::promises::p7_held::Lists;
use crate::promises::retention::Archives;
use crate::promises::starvation::Starvation;
use crate::promises::wants::Wants;
use crate::promises::{
    hops, p1_batches, p1_damage, p1_saved, p2_replicated, p4_in_step, p4_prefixes, p5_expiry,
};
use crate::report::Timeline;
use crate::violation::Violations;
use crate::world::Moment;
use crate::{
    ExpiryCheck, LatestFigures, NodeChange, Observation, Phase, Promise, Record, RecordId, Report, Request,
    Setup, TypeBytes,
};

/// Watches one team's run.
pub struct Checker {
    facts: Facts,
    violations: Violations,
    order: Order,
    breaks: Breaks,
    /// The subscriptions that started during the run.
    joiners: Order,
    skips: Skips,
    logged: Logged,
    archives: Archives,
    /// When a wait said that one of some nodes has a value, which none of their applications had seen yet.
    values_unread: Vec<(Time, RecordId, Entry, NodeSet)>,
    /// When a wait said that one of some nodes has an `all` record, which none of their applications had yet.
    held_unread: Vec<(Time, RecordId, NodeSet)>,
    /// Of the delivery or read that comes next.
    expiry_check: Option<ExpiryCheck>,
    latest: Latest,
    prefixes: p4_prefixes::ShownPrefixes,
    holdings: Holdings,
    last_writes: LastWrites,
    starvation: Starvation,
    wants: Wants,
    deadline: Deadline,
    claims: Claims,
    lists: Lists,
    refusals: Refusals,
    rates: Rates,
    shares: Shares,
    /// For each radio.
    air: Vec<Air>,
    usage: Usage,
    bytes: BTreeMap<String, TypeBytes>,
}

impl Checker {
    /// Starts at [`Time::ZERO`].
    pub fn new(setup: Setup) -> Self {
        let facts = Facts::new(setup);
        Self {
            violations: Violations::new(&facts.setup),
            breaks: Breaks::default(),
            order: Order::new(&facts, Start::Beginning),
            joiners: Order::new(&facts, Start::Never),
            starvation: Starvation::default(),
            wants: Wants::new(&facts),
            skips: Skips::default(),
            logged: Logged::default(),
            archives: Archives::default(),
            values_unread: Vec::new(),
            held_unread: Vec::new(),
            expiry_check: None,
            latest: Latest::default(),
            prefixes: Default::default(),
            holdings: Holdings::default(),
            last_writes: LastWrites::default(),
            deadline: Deadline::default(),
            claims: Claims::default(),
            lists: Lists::default(),
            refusals: Refusals::default(),
            rates: Rates::default(),
            shares: Shares::new(&facts),
            air: (0..=facts.setup.further_radios.len()).map(|_| Air::default()).collect(),
            usage: Usage::default(),
            bytes: BTreeMap::new(),
            facts,
        }
    }

    /// Takes one fact. Causes must come before their effects; times may otherwise be slightly out of order.
    pub fn observe(&mut self, at: Time, observation: Observation) {
        self.judge_unread_values(at);
        self.facts.world.advance(at);
        match observation {
            Observation::WriteCalled { call, node, kind, key, payload, phase } => {
                let call = self.facts.history.call(at, call, (node, kind, key), payload, phase);
                self.write_called(&call);
            }
            Observation::WriteHandedOver(call) => {
                self.facts.history.hand_over(call);
                if let Some(call) = self.facts.history.get(call) {
                    self.rates.handed_over(&self.facts, at, call);
                }
            }
            Observation::Batch(calls) => self.facts.history.join(&calls),
            Observation::WriteSaved { call, id, version } => self.write_saved(at, call, id, version),
            Observation::NoRoom(node) => self.refusals.no_room(&self.facts, &mut self.violations, at, node),
            Observation::OverRate(call) => self.over_rate(at, call),
            Observation::WriteRefused { call, reason, expected } => {
                self.write_refused(at, call, &reason, expected)
            }
            Observation::WriteCutOff { call } => self.facts.history.cut_off(call),
            Observation::Replicated(id) => {
                if let Some(entry) = self.facts.history.find(id) {
                    p2_replicated::replicated(&self.facts, &mut self.violations, at, &entry);
                    if self.is_latest(id.kind) {
                        self.latest.deletions.note_replicated(&self.facts, &entry);
                    }
                    self.held(at, id, &entry, p2_replicated::counted(&self.facts, &entry, at));
                    let with_earlier = p2_replicated::vouches_for_earlier(&self.facts, &entry);
                    self.facts.history.mark_replicated(&entry, with_earlier);
                }
            }
            Observation::Received(id, node) => {
                if let Some(entry) = self.facts.history.find(id) {
                    p2_replicated::received(&self.facts, &mut self.violations, at, &entry, node);
                    self.held(at, id, &entry, NodeSet::of(node));
                }
            }
            Observation::Readable(id, node) => {
                self.values_unread.retain(|(_, value, _, nodes)| *value != id || !nodes.contains(node));
            }
            Observation::Expired(id) => self.expired(at, id, None),
            Observation::NotReceived(id, node) => self.expired(at, id, Some(node)),
            Observation::Delivered { node, record } => {
                if let Some(entry) = self.handed_over(at, node, &record) {
                    self.wants.seen(at, node, &record, None);
                    self.archives.delivered(&self.facts, node, &entry, &record);
                    self.logged.delivered(&self.facts, at, node, &entry, &record);
                    self.skips.delivered(&self.facts, &mut self.violations, at, (node, record.id), &entry);
                    self.breaks.delivered(&self.facts, &mut self.violations, at, (node, record.id), &entry);
                    self.delivered(at, node, &entry, record.version);
                }
                self.expiry_check = None;
            }
            Observation::Checked(check) => self.expiry_check = Some(check),
            Observation::AfterBreak(node, id) => self.breaks.after_break.push((node, id)),
            Observation::Late(node, id) => self.breaks.late.push((node, id)),
            Observation::Lives(node, id, left) => self.logged.lives(node, id, left),
            Observation::Rewound(node) => self.breaks.rewind(node),
            Observation::Repeated { node, record } => {
                if let Some(entry) = self.handed_over(at, node, &record) {
                    self.breaks.delivered(&self.facts, &mut self.violations, at, (node, record.id), &entry);
                    if !self.order.has_passed(&self.facts, node, &entry) {
                        self.delivered(at, node, &entry, record.version);
                    }
                }
            }
            Observation::Gap { node, place } => {
                if !self.is_latest(place.kind) {
                    self.breaks.gap(&self.facts, node, place);
                    self.order.gap(&self.facts, &mut self.violations, at, node, place);
                }
            }
            Observation::Joined(node) => self.joiners.join(&self.facts, at, node, &self.order),
            Observation::JoinerGot { node, record } => {
                if let Some(entry) = self.handed_over(at, node, &record) {
                    self.joiners.delivered(&self.facts, &mut self.violations, at, node, &entry);
                }
            }
            Observation::JoinerGap { node, place } => {
                self.joiners.gap(&self.facts, &mut self.violations, at, node, place);
            }
            Observation::FloorsLost(node) => self.latest.lose_floors(at, node),
            Observation::FalseAlarm(node) => {
                self.facts.history.alarmed.insert(node);
                self.observe(at, Observation::Misled(node));
            }
            Observation::Misled(node) => {
                self.refusals.misled(node);
                self.latest.mislead(node);
                self.breaks.misled.insert(node);
            }
            Observation::Read { node, called, kind, key, each_origin, records, conflict, in_step } => {
                self.read(
                    at,
                    &Read { node, called, kind, key: &key, each_origin, in_step },
                    &records,
                    conflict,
                );
                self.expiry_check = None;
            }
            Observation::Wanted { want, called, record } => self.wanted(at, want, called, &record),
            Observation::Holds { node, records, conflicts } => self.holds(at, node, records, &conflicts),
            Observation::Logged(node, disk) => {
                self.archives.demand(&self.facts, &mut self.violations, at, node, &disk);
                self.logged.demand(&self.facts, &mut self.violations, at, node, &disk)
            }
            Observation::CaughtUp(node) => {
                self.order.demand_caught_up(&self.facts, &mut self.violations, at, node);
                self.latest.demand_caught_up(&self.facts, &mut self.violations, at, node);
            }
            Observation::CatchingUp { node, kind, for_floors } => {
                self.refusals.catching_up(&self.facts, &mut self.violations, at, (node, kind), for_floors);
            }
            Observation::ClaimCalled { call, node, request } => {
                match &request {
                    Request::Retire(dead) => self.facts.world.ask_to_retire(at, node, *dead),
                    Request::Change(change) => self.facts.world.keepers.asked(at, change),
                    _ => {}
                }
                self.claims.called(at, call, node, request);
            }
            Observation::ClaimAnswered { call, outcome } => {
                if let Some(change) = self.claims.change_of(call) {
                    let Facts { setup, world, .. } = &mut self.facts;
                    for node in change.add.iter().filter_map(|node| setup.team.node_id(&node.name)) {
                        world.added[node.index()] = at.min(world.added[node.index()]);
                    }
                    if outcome == crate::Outcome::Done {
                        world.keepers.changed(change);
                    }
                }
                if let Some(dead) = self.claims.answered(&self.facts, &mut self.violations, at, call, outcome)
                {
                    self.node_changed(at, dead, NodeChange::Retire);
                }
            }
            Observation::ClaimCutOff { call } => self.claims.cut_off(at, call),
            Observation::Held(node, tasks) => {
                let (known, violations) = ((&self.facts, &self.claims), &mut self.violations);
                match tasks {
                    Some(tasks) => self.lists.given(known, violations, (at, node), &tasks),
                    None => self.lists.refused(known, violations, (at, node), self.refusals.is_misled(node)),
                }
            }
            Observation::Node(node, change) => self.node_changed(at, node, change),
            Observation::TeamGrew(node, size) => self.facts.world.growths.push((at, node, size)),
            Observation::Keepers(node, keepers) => self.facts.world.keepers.heard(at, node, keepers),
            Observation::Links(links) => self.facts.world.set_links(at, links),
            Observation::Frame(frame) => self.air[frame.radio].frame(&self.facts, at, &frame),
            Observation::QueueDrop(radio) => self.air[radio].queue_drop(),
            Observation::Counters(node, counters) => {
                self.air.iter_mut().for_each(|air| air.counters(&self.facts, at, &counters));
                self.usage.add_device_bytes(self.facts.name(node), counters.device_bytes);
            }
            Observation::Coded(kind, bytes) => {
                self.bytes.entry(self.facts.def(kind).name.clone()).or_default().add(bytes)
            }
            Observation::Process(_, process) => self.usage.add_process(&process),
            Observation::Failure(node, evidence) => {
                self.violations.add(Promise::Service, at, node, || evidence)
            }
        }
    }

    /// `named`: the node that the wait was for, if it was for one.
    fn expired(&mut self, at: Time, id: RecordId, named: Option<NodeId>) {
        let Some(entry) = self.facts.history.find(id) else { return };
        let acquaintances =
            self.facts.world.acquaintances(&self.facts.setup.team, entry.origin, entry.write.called);
        // A record that is lost may return with a backup, so only a gap is held against later deliveries.
        let is_skipped = named.is_some_and(|node| {
            !p1_saved::left_origin(&self.facts, &entry)
                && self.order.may_be_pruned(&self.facts, at, node, &entry)
                && self.skips.denied(&self.facts, at, (node, id), &entry)
        });
        if !is_skipped {
            p2_replicated::expired(&self.facts, &mut self.violations, at, &entry);
            needless::expired(&self.facts, &mut self.violations, at, &entry, acquaintances);
        }
    }

    /// A wait has said that one of `nodes` has a record.
    fn held(&mut self, at: Time, id: RecordId, entry: &Entry, nodes: NodeSet) {
        if self.is_latest(id.kind) {
            if !p2_replicated::may_hold_value(&self.facts, &self.latest, entry, nodes) {
                self.values_unread.push((at, id, *entry, nodes));
            }
        } else if !self.is_urgent(id.kind)
            && (nodes & (entry.write.given - NodeSet::of(id.origin))).is_empty()
        {
            self.held_unread.push((at, id, nodes));
        }
    }

    /// A node may keep a value that it holds from its subscribers until its next commit is over.
    fn judge_unread_values(&mut self, now: Time) {
        let sync = self.facts.setup.slowest_sync;
        for (at, _, entry, nodes) in self.values_unread.extract_if(.., |(at, ..)| *at + sync < now) {
            p2_replicated::value_held(&self.facts, &self.latest, &mut self.violations, at, &entry, nodes);
        }
    }

    fn is_latest(&self, kind: TypeId) -> bool {
        self.facts.def(kind).policy == Policy::Latest
    }

    fn is_urgent(&self, kind: TypeId) -> bool {
        self.facts.expiry(kind).is_some()
    }

    fn write_called(&mut self, call: &Call) {
        if self.is_latest(call.kind) {
            self.latest.called(&self.facts, call);
        }
        self.rates.called(&self.facts, call);
        let shared = self.facts.def(call.kind).policy != Policy::None;
        if shared && self.is_urgent(call.kind) && call.write.phase == Phase::Run {
            self.deadline.called(&self.facts, &mut self.violations, call);
        }
    }

    fn write_saved(&mut self, at: Time, name: u64, id: RecordId, version: u64) {
        let Some(call) = self.facts.history.close(name) else { return };
        self.deadline.saved(at, &call);
        match self.facts.history.save(at, &call, id, version) {
            Ok(found) => {
                let entry = self.admit(at, found);
                if self.is_latest(call.kind) {
                    self.latest.deletions.note(&self.facts, at, entry.origin, &entry, version);
                    self.latest.deletions.note_saved(&self.facts, &entry);
                    let called = (entry.write.called, entry.origin);
                    self.prefixes.judge(&self.facts, &mut self.violations, called, (&entry, version));
                    self.latest.saved(&self.facts, &mut self.violations, at, &call, &entry);
                    self.last_writes.shown(&self.facts, at, call.origin, &entry);
                } else {
                    self.order.saved(&self.facts, &mut self.violations, at, &entry);
                }
            }
            Err(objection) => self.object_to_call(Promise::Integrity, at, &call, objection),
        }
    }

    fn over_rate(&mut self, at: Time, name: u64) {
        let Some(call) = self.facts.history.get(name).cloned() else { return };
        if !self.rates.may_refuse(&self.facts, at, &call) {
            let objection = "it was refused as over the rate, within its `max_rate` and with air to spare";
            self.object_to_call(Promise::Service, at, &call, objection);
        }
    }

    fn write_refused(&mut self, at: Time, name: u64, reason: &str, expected: bool) {
        let Some(call) = self.facts.history.close(name) else { return };
        self.deadline.refused(&call);
        self.rates.refused(&call);
        if call.has_turned_up() {
            self.object_to_call(Promise::Integrity, at, &call, "it was refused, and delivered all the same");
        }
        if !expected {
            self.object_to_call(Promise::Service, at, &call, &format!("it was refused: {reason}"));
        }
    }

    #[track_caller]
    fn object_to_call(&mut self, promise: Promise, at: Time, call: &Call, objection: &str) {
        self.violations.add(promise, at, call.origin, || {
            format!("{}: {objection}", self.facts.describe_call(call.origin, call.kind, call.write.called))
        });
    }

    /// From the first sight of its identity, a write is owed.
    fn admit(&mut self, at: Time, Match { entry, first_sight }: Match) -> Entry {
        let Some(call) = first_sight else { return entry };
        if self.is_latest(entry.kind) {
            self.latest.first_sight(at, &entry);
        }
        if self.is_urgent(entry.kind) {
            self.deadline.first_sight(call, &entry);
        } else if !self.is_latest(entry.kind) {
            self.order.first_sight(&self.facts, &mut self.violations, at, &entry);
        }
        if !self.is_urgent(entry.kind) {
            self.starvation.written(&self.facts, &entry);
        }
        self.shares.written(&self.facts, &entry);
        entry
    }

    /// The checks for any record that an application gets. Returns its write if it has one.
    fn handed_over(&mut self, at: Time, node: NodeId, record: &Record) -> Option<Entry> {
        let entry = self.reported(at, node, record)?;
        if self.is_latest(entry.kind) {
            self.latest.deletions.note(&self.facts, at, node, &entry, record.version);
            self.prefixes.handed_over(
                &self.facts,
                &mut self.violations,
                (at, node),
                (&entry, record.version),
            );
            self.last_writes.shown(&self.facts, at, node, &entry);
        }
        Some(entry)
    }

    /// The same for a record that the application is only told of, and keeps no floor of.
    fn reported(&mut self, at: Time, node: NodeId, record: &Record) -> Option<Entry> {
        let RecordId { kind, origin, boot, seq } = record.id;
        let objection = match self.facts.history.identify(record) {
            Ok(_) if origin != node && self.facts.def(kind).policy == Policy::None => {
                "its type is never sent"
            }
            Ok(found) => {
                let entry = self.admit(at, found);
                p5_expiry::handed_over(
                    &self.facts,
                    &mut self.violations,
                    (at, self.expiry_check),
                    node,
                    &entry,
                );
                hops::handed_over(&self.facts, &mut self.violations, at, node, &entry);
                return Some(entry);
            }
            Err(objection) => objection,
        };
        self.violations.add(Promise::Integrity, at, node, || {
            let name = self.facts.setup.team.types.get(kind.index()).map_or("record", |def| &def.name);
            format!("got {}'s {name} (boot {boot}, sequence {seq}), but {objection}", self.facts.name(origin))
        });
        None
    }

    fn delivered(&mut self, at: Time, node: NodeId, entry: &Entry, version: u64) {
        if self.is_latest(entry.kind) {
            self.latest.delivered(&self.facts, &mut self.violations, at, node, (entry, version));
        } else {
            self.order.delivered(&self.facts, &mut self.violations, at, node, entry);
        }
        if self.is_urgent(entry.kind) {
            self.deadline.delivered(&self.facts, at, node, entry);
        } else {
            self.shares.delivered(&self.facts, at, node, entry);
            self.starvation.delivered(&self.facts, &mut self.violations, at, node, entry);
        }
        self.refusals.delivered(&self.facts, at, entry);
        self.facts.history.mark_given(entry, node);
        let cast = &self.facts.setup.cast;
        if self.facts.may_prune(entry.kind) && !(cast.keepers | cast.guests).contains(node) {
            self.facts.world.keepers.read(at, node, entry);
        }
    }

    fn read(&mut self, at: Time, read: &Read, records: &[Record], conflict: Option<Record>) {
        self.refusals.caught_up(at, read.node, read.kind);
        let mut values = Vec::new();
        for record in records {
            if record.id.kind != read.kind
                || record.key != read.key && !p4_prefixes::is_over(&record.key, read.key)
            {
                let evidence =
                    || format!("read the key {:?} and got {:?}, or another type", read.key, record.key);
                self.violations.add(Promise::Integrity, at, read.node, evidence);
            } else if let Some(entry) = self.handed_over(at, read.node, record) {
                values.push((entry, record.version));
            }
        }
        if self.is_latest(read.kind) {
            // Every deleted prefix of the key is given. As of its own deletions, only one that decides the answer counts.
            let history = &self.facts.history;
            let rank = |(entry, version): &(Entry, u64)| (*version, entry.origin);
            let highest = values.iter().filter(|(it, _)| history.is_deletion(it)).map(rank).max();
            let decides = read.each_origin || values.iter().all(|(it, _)| history.is_deletion(it));
            values.retain(|it| {
                !history.prefix_slots.contains(&(it.0.write.slot as usize))
                    || decides && Some(rank(it)) == highest
            });
            p4_in_step::read(&self.facts, &self.latest.deletions, &mut self.violations, at, read, &values);
            self.latest.read(&self.facts, &mut self.violations, at, read, &values);
            let conflict = conflict.and_then(|record| self.reported(at, read.node, &record));
            if let Some(answer) = Answer::new(&self.facts, (read.kind, read.key), &values, conflict) {
                self.last_writes.read(
                    &self.facts,
                    &mut self.violations,
                    (read.called, at),
                    read.node,
                    &answer,
                );
            }
        }
    }

    fn holds(&mut self, at: Time, node: NodeId, mut records: Vec<Record>, conflicts: &[Record]) {
        // A slot may have both a deletion and a later value, and the later entry counts.
        records.sort_by_key(|record| record.version);
        let values: Vec<_> =
            records.iter().filter_map(|it| Some((self.handed_over(at, node, it)?, it.version))).collect();
        let conflicts: Vec<_> = conflicts.iter().filter_map(|it| self.reported(at, node, it)).collect();
        self.last_writes.holds(&self.facts, node, &values, &conflicts);
        self.holdings
            .replace(node, values.iter().map(|(it, version)| (it.write.slot as usize, *version)).collect());
    }

    /// A wanted value passes P4 as a read does. It also comes while the node is catching up.
    fn wanted(&mut self, at: Time, want: usize, called: Time, record: &Record) {
        let (node, kind) = (self.facts.setup.wants[want].node, record.id.kind);
        if rille_types::prefix_in(&record.key).is_some() {
            self.handed_over(at, node, record);
            return;
        }
        self.wants.given(&self.facts, &mut self.violations, at, want, record);
        if let Some(entry) = self.handed_over(at, node, record).filter(|_| self.is_latest(kind)) {
            let read = Read { node, called, kind, key: &record.key, each_origin: false, in_step: false };
            self.latest.read(&self.facts, &mut self.violations, at, &read, &[(entry, record.version)]);
        }
    }

    fn node_changed(&mut self, at: Time, node: NodeId, change: NodeChange) {
        self.archives.node_changed(node, change);
        self.logged.node_changed(&self.facts, at, node, change);
        if matches!(change, NodeChange::PowerOff | NodeChange::Stop | NodeChange::Retire) {
            self.facts.history.power_off(node);
            self.last_writes.power_off(&self.facts, node);
            self.claims.cut_off_all(at, node);
            self.lists.end_refusal(&self.facts, &mut self.violations, at, node);
            self.breaks.power_off(node);
            self.refusals.power_off(&self.facts, at, node);
        }
        match change {
            NodeChange::Wipe | NodeChange::NewLog => {
                self.disk_fault(at, node, change);
                self.order.restart(node, Start::Beginning);
                self.joiners.restart(node, Start::Never);
                self.latest.forget(node);
            }
            NodeChange::Rollback(_) | NodeChange::Restore(_) | NodeChange::Damage => {
                self.disk_fault(at, node, change);
            }
            NodeChange::Retire => {
                self.claims.retire(node);
            }
            NodeChange::PowerOn => {
                self.facts.history.power_on(node);
                self.latest.resume(node);
            }
            NodeChange::PowerOff | NodeChange::Stop | NodeChange::Pause | NodeChange::Resume => {}
        }
        self.facts.world.change(at, node, change);
    }

    fn disk_fault(&mut self, at: Time, node: NodeId, fault: NodeChange) {
        let Facts { setup, history, world } = &mut self.facts;
        history.conditions.disk_fault(setup, world, at, node, fault);
        history.lose_disk(node);
        self.skips.lose_disk(node);
        self.refusals.disk_fault(node, fault);
        self.breaks.disk_fault(&self.facts, node, fault);
        self.last_writes.disk_fault(node);
    }

    /// Whether all that is owed has arrived and every call is answered. Cheap enough to ask every 100 ms.
    pub fn is_settled(&mut self, now: Time) -> bool {
        self.facts.world.advance(now);
        self.facts.history.open.is_empty()
            && self.claims.is_settled()
            && self.refusals.is_settled()
            && self.order.is_settled(&self.facts, now)
            && self.joiners.is_settled(&self.facts, now)
            && self.latest.is_settled(&self.facts, now)
            && p1_damage::is_settled(&self.facts)
            && p1_batches::is_settled(&self.facts, &self.latest.deletions)
    }

    /// Whether the nodes held the same `latest` values, the highest, when each was [last asked](Observation::Holds).
    pub fn holdings_agree(&self) -> bool {
        self.holdings.agree(&self.facts, &self.latest) && self.last_writes.is_settled(&self.facts)
    }

    /// How many violations have been found so far.
    pub fn violation_count(&self) -> u64 {
        self.violations.counts.values().sum()
    }

    /// The delivered share so far, for showing progress.
    pub fn delivered_share(&self) -> f64 {
        self.shares.delivered_share()
    }

    /// Ends the run. If that is before the end of the duration, nothing counts as still owed.
    pub fn finish(mut self, end: Time) -> Report {
        self.judge_unread_values(end);
        self.facts.world.advance(end);
        let mut latest = LatestFigures::default();
        if !self.facts.setup.settle.is_zero() && end >= self.facts.end_of_traffic() {
            self.order.demand_all(&self.facts, &mut self.violations, end);
            self.joiners.demand_all(&self.facts, &mut self.violations, end);
            latest = self.latest.demand_all(&self.facts, &mut self.violations, end);
            self.holdings.demand_all(&self.facts, &self.latest, &mut self.violations, end);
            self.last_writes.demand_all(&self.facts, &mut self.violations, end);
            p1_damage::demand_all(&self.facts, &mut self.violations, end);
            p1_batches::demand_all(&self.facts, &self.latest.deletions, &mut self.violations, end);
            for &(at, id, nodes) in &self.held_unread {
                p2_replicated::demand_held(&self.facts, &mut self.violations, at, id, nodes);
            }
            self.claims.demand_all(&mut self.violations, end);
            self.refusals.demand_all(&self.facts, &mut self.violations, end);
            for call in std::mem::take(&mut self.facts.history.open).values() {
                self.object_to_call(Promise::Service, end, call, "it was never answered");
            }
        }
        for node in self.facts.setup.team.everyone().iter() {
            self.lists.end_refusal(&self.facts, &mut self.violations, end, node);
        }
        let wants = self.wants.finish(&self.facts, &mut self.violations, end);
        let Self { facts, mut violations, deadline, claims, shares, air, usage, bytes, .. } = self;
        claims.judge_refusals(&facts, &mut violations);
        needless::slow_claims(&facts, &mut violations, &claims.calls, end);
        let urgent = deadline.finish(&facts, &mut violations, end);
        violations.listed.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let (team, types) = shares.finish(&facts, end, violations.counts.values().sum());
        let claims = figures::count_claims(&facts, &claims.calls, end);
        let mut air = air.into_iter().enumerate().map(|(radio, air)| air.finish(&facts, radio, end));
        let further = &facts.setup.further_radios;
        let tally = Tally {
            teams: vec![team],
            types,
            urgent,
            latest,
            claims,
            wants,
            air: air.next().expect("a team has a radio"),
            radios: further.iter().cloned().zip(air).collect(),
            usable_s: (!further.is_empty()).then(|| figures::usable_s(&facts, end, Moment::has_usable_link)),
            usage,
            bytes,
        };
        let timeline = Timeline::new(&facts);
        Report::new(facts.setup.name, violations.listed, violations.counts, tally, Some(timeline))
    }
}

//! What applications wrote, and which write each receipt and delivery belongs to.
//!
//! A write starts as a [`Call`]. It enters its [`Stream`] when its identity is first seen, in its receipt or
//! in a delivery. So streams are in the origin's order even if calls overlap, and a write that a crash cut
//! off is owed to nobody until it turns up.
//!
//! No two writes of a stream may have the same key and payload, but for a deletion after one that has its receipt. That is how a record without a receipt, or a copy of
//! a `latest` value under another identity, is tied to its write.

mod conditions;
mod stream;

use std::collections::BTreeMap;

pub use conditions::Conditions;
use rille_types::{BootId, NodeId, NodeSet, Policy, Team, Time, TypeId};
use rustc_hash::FxHashMap;
pub use stream::{Entry, Rank, Run, Stream, Write};

use crate::promises::p4_prefixes;
use crate::{Digest, Phase, Record, RecordId};

/// How many versions an epoch has. Those of later epochs belong to a team that has had a disk fault.
pub const EPOCH: u64 = rille_types::VERSIONS_PER_EPOCH;

/// A call to `write` that has no receipt.
#[derive(Clone)]
pub struct Call {
    /// Counts the team's calls.
    pub number: u64,
    pub origin: NodeId,
    pub kind: TypeId,
    /// The record to be, without sequence and version.
    pub write: Write,
    /// The number of the first call of its batch, if it is part of one.
    pub batch: Option<u64>,
    /// How many disks its node had lost when it started.
    life: u32,
    /// The identity under which an application has been given it already.
    turned_up: Option<RecordId>,
}

/// One origin's values of one `latest` key.
pub struct Slot {
    pub origin: NodeId,
    pub kind: TypeId,
    pub key: String,
}

/// What a receipt or a delivery refers to.
pub struct Match {
    pub entry: Entry,
    /// The number of its call, if this is the first sight of its identity.
    pub first_sight: Option<u64>,
}

/// Every write of a run.
pub struct History {
    /// The nodes that have had a false alarm of a restore.
    pub alarmed: NodeSet,
    policies: Vec<Policy>,
    /// For each type.
    is_urgent: Vec<bool>,
    pub streams: Vec<Stream>,
    pub slots: Vec<Slot>,
    /// Those whose keys stand for prefixes.
    pub prefix_slots: Vec<usize>,
    /// For each stream.
    slot_numbers: Vec<FxHashMap<String, u32>>,
    calls_made: u64,
    /// The calls whose caller still waits, by the driver's name for them.
    pub open: BTreeMap<u64, Call>,
    /// The calls that were cut off, with those names.
    cut_off: Vec<(u64, Call)>,
    /// How many disks each node has lost.
    lives: Vec<u32>,
    /// The same when it last started.
    lives_at_start: Vec<u32>,
    founders: usize,
    clocks_are_right: bool,
    /// The life in which each boot began. Damage starts a new life in the middle of a boot.
    boots: FxHashMap<(NodeId, BootId), u32>,
    /// Further identities of `latest` values, each with the first identity and its own version.
    copies: FxHashMap<RecordId, (RecordId, u64)>,
    pub conditions: Conditions,
}

impl History {
    pub fn new(team: &Team, clocks_are_right: bool) -> Self {
        let stream = |origin| team.type_ids().map(move |kind| Stream { origin, kind, runs: Vec::new() });
        let streams: Vec<_> = team.everyone().iter().flat_map(stream).collect();
        Self {
            policies: team.types.iter().map(|def| def.policy).collect(),
            is_urgent: team.types.iter().map(|def| def.limits.is_some()).collect(),
            slot_numbers: vec![FxHashMap::default(); streams.len()],
            streams,
            slots: Vec::new(),
            prefix_slots: Vec::new(),
            calls_made: 0,
            open: BTreeMap::new(),
            cut_off: Vec::new(),
            alarmed: NodeSet::EMPTY,
            lives: vec![0; team.nodes.len()],
            lives_at_start: vec![0; team.nodes.len()],
            founders: team.founders().len(),
            clocks_are_right,
            boots: FxHashMap::default(),
            copies: FxHashMap::default(),
            conditions: Conditions::default(),
        }
    }

    /// A stream's place in [`streams`](Self::streams).
    pub fn stream_index(&self, origin: NodeId, kind: TypeId) -> usize {
        origin.index() * self.policies.len() + kind.index()
    }

    pub fn stream(&self, origin: NodeId, kind: TypeId) -> &Stream {
        &self.streams[self.stream_index(origin, kind)]
    }

    /// The slots of `key`, one for each origin that has written it.
    pub fn slots_of(&self, kind: TypeId, key: &str) -> impl Iterator<Item = usize> {
        let numbers = move |origin| self.slot_numbers[self.stream_index(origin, kind)].get(key);
        NodeSet::all(self.lives.len()).iter().filter_map(numbers).map(|&slot| slot as usize)
    }

    /// Whether a write of a `latest` type deletes its key.
    pub fn is_deletion(&self, Entry { write, .. }: &Entry) -> bool {
        write.bytes == 0 && write.content == content(&self.slots[write.slot as usize].key, Digest::DELETION)
    }

    /// The writes of a slot, in no promised order.
    pub fn writes_of(&self, slot: usize) -> impl Iterator<Item = Entry> {
        let Slot { origin, kind, .. } = self.slots[slot];
        self.stream(origin, kind).entries().filter(move |entry| entry.write.slot as usize == slot)
    }

    /// One of them, with all that has been learned of it.
    pub fn write_of(&self, slot: usize, run: usize, seq: u64) -> Entry {
        let stream = self.stream(self.slots[slot].origin, self.slots[slot].kind);
        stream.entry(run, &stream.runs[run].writes[stream.runs[run].count_before(seq)])
    }

    fn slot(&mut self, origin: NodeId, kind: TypeId, key: String) -> u32 {
        let index = self.stream_index(origin, kind);
        *self.slot_numbers[index].entry(key).or_insert_with_key(|key| {
            self.prefix_slots.extend(rille_types::prefix_in(key).map(|_| self.slots.len()));
            self.slots.push(Slot { origin, kind, key: key.clone() });
            self.slots.len() as u32 - 1
        })
    }

    /// Opens the call `name`, and returns a copy.
    pub fn call(
        &mut self,
        at: Time,
        name: u64,
        (origin, kind, key): (NodeId, TypeId, String),
        payload: Digest,
        phase: Phase,
    ) -> Call {
        let write = Write {
            seq: 0,
            version: 0,
            called: at,
            content: content(&key, payload),
            bytes: payload.bytes,
            slot: if self.policies[kind.index()] == Policy::Latest {
                self.slot(origin, kind, key)
            } else {
                0
            },
            given: NodeSet::EMPTY,
            saving_ms: u16::MAX,
            phase,
            replicated: false,
        };
        self.calls_made += 1;
        let (number, life) = (self.calls_made, self.lives_at_start[origin.index()]);
        let call = Call { number, origin, kind, write, batch: None, life, turned_up: None };
        self.cut_off(name);
        self.open.insert(name, call.clone());
        call
    }

    /// Makes one batch of these open calls.
    pub fn join(&mut self, names: &[u64]) {
        let mut first = None;
        for name in names {
            if let Some(call) = self.open.get_mut(name) {
                call.batch = Some(*first.get_or_insert(call.number));
            }
        }
    }

    /// The call `name`, until it is answered.
    pub fn get(&self, name: u64) -> Option<&Call> {
        let cut_off = || self.cut_off.iter().rfind(|(other, _)| *other == name).map(|(_, call)| call);
        self.open.get(&name).or_else(cut_off)
    }

    /// Notes that a call has waited for its node, which may have lost a disk meanwhile.
    pub fn hand_over(&mut self, name: u64) {
        let cut_off = self.cut_off.iter_mut().rfind(|(other, _)| *other == name).map(|(_, call)| call);
        if let Some(call) = self.open.get_mut(&name).or(cut_off) {
            call.life = self.lives_at_start[call.origin.index()];
        }
    }

    /// The calls that were cut off, and have had no receipt since.
    pub fn unanswered(&self) -> impl Iterator<Item = &Call> {
        self.cut_off.iter().map(|(_, call)| call)
    }

    pub fn cut_off(&mut self, name: u64) {
        self.cut_off.extend(self.open.remove_entry(&name));
    }

    pub fn power_off(&mut self, node: NodeId) {
        self.cut_off.extend(self.open.extract_if(.., |_, call| call.origin == node));
    }

    pub fn power_on(&mut self, node: NodeId) {
        self.lives_at_start[node.index()] = self.life(node);
    }

    pub fn lose_disk(&mut self, node: NodeId) {
        self.lives[node.index()] += 1;
    }

    /// Ends the call `name`, which has been answered.
    pub fn close(&mut self, name: u64) -> Option<Call> {
        self.open.remove(&name).or_else(|| {
            let index = self.cut_off.iter().rposition(|(other, _)| *other == name)?;
            Some(self.cut_off.remove(index).1)
        })
    }

    /// Takes the receipt of `call`. The error says what is wrong with it.
    pub fn save(&mut self, at: Time, call: &Call, id: RecordId, version: u64) -> Result<Match, &'static str> {
        if (id.origin, id.kind) != (call.origin, call.kind) {
            return Err("its receipt names another node or type");
        }
        let first = call.turned_up.unwrap_or(id);
        let delivered = self.find(first).map(|entry| entry.write.version);
        if call.turned_up != Some(id) && self.find(id).is_some() {
            return Err("its identity had been used before");
        } else if let Some(delivered) = delivered.filter(|_| first != id) {
            // A copy has overtaken the receipt.
            if !self.may_copy(id, version, delivered) {
                return Err("it was delivered under another identity too");
            }
            self.copies.extend([(first, (first, delivered)), (id, (first, version))]);
        } else if delivered.is_some_and(|delivered| delivered != version) {
            return Err("it was delivered with another version than that of its receipt");
        }
        let first_sight = delivered.is_none().then(|| self.insert(call, id, version, true));
        let entry = self.find(id).expect("it was found or has just been inserted");
        self.update(&entry, |run, position| {
            run.writes[position].version = version;
            run.writes[position].set_saved(at);
        });
        Ok(Match { entry: self.find(id).expect("it was there a moment ago"), first_sight })
    }

    /// Finds the write that `record` came from. The error says why there is none.
    pub fn identify(&mut self, record: &Record) -> Result<Match, &'static str> {
        let (id, content) = (record.id, content(&record.key, record.payload));
        if id.origin.index() >= self.lives.len() || id.kind.index() >= self.policies.len() {
            return Err("the team has no such node or type");
        }
        if let Some(entry) = self.find(id) {
            let version = self.copies.get(&id).map_or(entry.write.version, |&(_, version)| version);
            return if entry.write.content != content {
                Err("its key or payload is not what was written")
            } else if record.version != version {
                Err("its version has changed")
            } else {
                Ok(Match { entry, first_sight: None })
            };
        }
        // A node may delete a key several times, and a copy of such a deletion is known by its version. The end of a hold
        // changes only the epoch of that. One that a lost disk has taken may have the same version, and the later is then meant.
        let twin_below = |modulus: u64| {
            let deletions =
                (record.payload == Digest::DELETION).then(|| self.stream(id.origin, id.kind).entries());
            let twins = deletions.into_iter().flatten().filter(|Entry { write, .. }| {
                write.content == content
                    && write.version <= record.version
                    && write.version % modulus == record.version % modulus
            });
            twins.max_by_key(|entry| entry.write.called)
        };
        let twin =
            twin_below(u64::MAX).or_else(|| twin_below(EPOCH).filter(|_| self.may_change_epoch(id.origin)));
        let is_its_call = |call: &&mut Call| {
            twin.is_none()
                && (call.origin, call.kind, call.write.content, call.turned_up)
                    == (id.origin, id.kind, content, None)
        };
        let mut calls = self.open.values_mut().chain(self.cut_off.iter_mut().map(|(_, call)| call));
        if let Some(call) = calls.find(is_its_call) {
            call.turned_up = Some(id);
            let call = call.clone();
            let first_sight = Some(self.insert(&call, id, record.version, false));
            return Ok(Match { entry: self.find(id).expect("it has just been inserted"), first_sight });
        }
        let stream = self.stream(id.origin, id.kind);
        let entry = twin
            .or_else(|| stream.entries().filter(|entry| entry.write.content == content).last())
            .ok_or("no application wrote it, or its write was refused")?;
        // Without a receipt, what was seen first may have been the copy.
        let least = if entry.write.saved() == Time::NEVER { record.version } else { u64::MAX };
        let is_rescued = record.version > entry.write.version && self.may_be_rescued(record);
        if !is_rescued && !self.may_copy(id, entry.write.version.min(least), record.version) {
            return Err("no application wrote it under that identity, and it cannot be a copy");
        }
        let was_sent = !NodeSet::of(id.origin).covers(entry.write.given);
        let is_raised =
            !is_rescued && record.version > entry.write.version && entry.write.saved() != Time::NEVER;
        // After a false alarm, only values that were held back are written again.
        let was_held_if_raised = self.is_urgent[id.kind.index()] || self.life(id.origin) == 0;
        let first = RecordId { boot: stream.runs[entry.run].boot, seq: entry.write.seq, ..id };
        // Any node may repeat a value under the version that its hold has given it.
        let is_repeat = || self.copies.values().any(|copy| *copy == (first, record.version));
        if was_held_if_raised && is_raised && was_sent && self.conditions.are_met() && !is_repeat() {
            return Err("it was written again under a higher version, after a teammate had got it");
        }
        self.copies.insert(id, (first, record.version));
        Ok(Match { entry, first_sight: None })
    }

    /// Any node may repeat a `latest` value as it is. Only an origin that has had to hold it may give it a higher version.
    fn may_copy(&self, id: RecordId, written: u64, copied: u64) -> bool {
        self.policies[id.kind.index()] == Policy::Latest
            && (copied == written || copied > written && self.may_change_epoch(id.origin))
    }

    /// With wrong clocks, an origin may raise a value to the last version of a millisecond, just below a teammate's deletion of its prefix.
    fn may_be_rescued(&self, Record { id, key, version, payload }: &Record) -> bool {
        let is_over = |slot: &Slot| {
            slot.kind == id.kind && slot.origin != id.origin && p4_prefixes::is_over(&slot.key, key)
        };
        !self.clocks_are_right
            && (version + 1).is_multiple_of(rille_types::VERSIONS_PER_MS)
            && *payload != Digest::DELETION
            && self.prefix_slots.iter().any(|slot| is_over(&self.slots[*slot]))
    }

    /// Whether some node has had cause to start an epoch.
    pub fn has_epochs(&self) -> bool {
        self.conditions.has_had_fault() || !self.alarmed.is_empty()
    }

    /// Whether a node has lost a disk or must think so, or is a newcomer to a team that has.
    fn may_change_epoch(&self, node: NodeId) -> bool {
        self.life(node) > 0
            || self.alarmed.contains(node)
            || node.index() >= self.founders && self.has_epochs()
    }

    /// How many disks `node` has lost.
    pub fn life(&self, node: NodeId) -> u32 {
        self.lives[node.index()]
    }

    /// Returns the number of the call.
    fn insert(&mut self, call: &Call, id: RecordId, version: u64, has_receipt: bool) -> u64 {
        // A copy says nothing of the boot that carries it.
        let may_be_copy = self.policies[id.kind.index()] == Policy::Latest && !has_receipt;
        let life = self.boots.get(&(id.origin, id.boot)).copied().unwrap_or(call.life);
        if !may_be_copy {
            self.boots.insert((id.origin, id.boot), life);
        }
        let index = self.stream_index(id.origin, id.kind);
        let stream = &mut self.streams[index];
        let run = stream.run_of(id.boot).unwrap_or_else(|| {
            let writes = Vec::new();
            stream.runs.push(Run {
                boot: id.boot,
                life,
                order: call.number,
                writes,
                replicated_through: None,
            });
            stream.runs.len() - 1
        });
        let run = &mut stream.runs[run];
        run.writes.insert(run.count_before(id.seq), Write { seq: id.seq, version, ..call.write });
        call.number
    }

    pub fn find(&self, id: RecordId) -> Option<Entry> {
        let id = self.copies.get(&id).map_or(id, |&(first, _)| first);
        let stream = self.stream(id.origin, id.kind);
        let index = stream.run_of(id.boot)?;
        let run = &stream.runs[index];
        Some(stream.entry(index, &run.writes[run.position(id.seq)?]))
    }

    /// Changes the write that `entry` is a copy of, and its run.
    fn update(&mut self, entry: &Entry, change: impl FnOnce(&mut Run, usize)) {
        let index = self.stream_index(entry.origin, entry.kind);
        let run = &mut self.streams[index].runs[entry.run];
        change(run, run.count_before(entry.write.seq));
    }

    pub fn mark_given(&mut self, entry: &Entry, node: NodeId) {
        self.update(entry, |run, position| run.writes[position].given.insert(node));
    }

    pub fn mark_replicated(&mut self, entry: &Entry, with_earlier: bool) {
        self.update(entry, |run, position| {
            run.writes[position].replicated = true;
            run.replicated_through = run.replicated_through.max(with_earlier.then_some(entry.write.seq));
        });
    }
}

impl Call {
    /// Whether an application has been given its record.
    pub fn has_turned_up(&self) -> bool {
        self.turned_up.is_some()
    }
}

fn content(key: &str, payload: Digest) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key.as_bytes(), payload.hash) ^ u64::from(payload.bytes)
}

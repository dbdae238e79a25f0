//! What applications wrote, and which write each receipt and delivery belongs to.
//!
//! A write starts as a [`Call`]. It enters its [`Stream`] when its identity is first seen, in its receipt or
//! in a delivery. So streams are in the origin's order even if calls overlap, and a write that a crash cut
//! off is owed to nobody until it turns up.

mod disks;
mod stream;

use std::collections::BTreeMap;

use disks::Disks;
use rille_types::{BootId, NodeId, NodeSet, Policy, Team, Time, TypeId};
use rustc_hash::FxHashMap;
pub use stream::{Entry, Rank, Run, Stream, Write};

use crate::{Digest, NodeChange, Phase, Record, RecordId};

/// A call to `write` that has no receipt.
#[derive(Clone)]
pub struct Call {
    /// Counts the team's calls.
    pub number: u64,
    pub origin: NodeId,
    pub kind: TypeId,
    /// The record to be, without sequence and version.
    pub write: Write,
    era: Era,
    /// The identity under which an application has been given it already.
    turned_up: Option<RecordId>,
}

/// How many power cuts and lost disks a node has behind it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Era {
    power_cuts: u32,
    life: u32,
    /// History and backlog may come from boots of their own, which end without a power cut.
    is_setup: bool,
}

/// One origin's values of one `latest` key.
pub struct Slot {
    pub origin: NodeId,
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
    policies: Vec<Policy>,
    pub streams: Vec<Stream>,
    pub slots: Vec<Slot>,
    /// For each stream.
    slot_numbers: Vec<FxHashMap<String, u32>>,
    calls_made: u64,
    /// The calls whose caller still waits, by the driver's name for them.
    pub open: BTreeMap<u64, Call>,
    /// The calls that were cut off, with those names.
    cut_off: Vec<(u64, Call)>,
    eras: Vec<Era>,
    disks: Vec<Disks>,
    /// The nodes whose `latest` values a teammate may send again, unchanged.
    pub retired: NodeSet,
    boots: FxHashMap<(NodeId, BootId), Era>,
    /// Second identities of `latest` values that were stamped again, with the first.
    restamped: FxHashMap<RecordId, RecordId>,
    /// For each slot and version that a value was stamped with, the origin's life in which that was first done.
    raised: FxHashMap<(u32, u64), u32>,
}

impl History {
    pub fn new(team: &Team) -> Self {
        let stream = |origin| team.type_ids().map(move |kind| Stream { origin, kind, runs: Vec::new() });
        let streams: Vec<_> = team.everyone().iter().flat_map(stream).collect();
        Self {
            policies: team.types.iter().map(|def| def.policy).collect(),
            slot_numbers: vec![FxHashMap::default(); streams.len()],
            streams,
            slots: Vec::new(),
            calls_made: 0,
            open: BTreeMap::new(),
            cut_off: Vec::new(),
            eras: vec![Era::default(); team.nodes.len()],
            disks: vec![Disks::new(); team.nodes.len()],
            retired: NodeSet::EMPTY,
            boots: FxHashMap::default(),
            restamped: FxHashMap::default(),
            raised: FxHashMap::default(),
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
    pub fn slots_of(&self, kind: TypeId, key: &str) -> impl Iterator<Item = u32> {
        let origins = NodeSet::all(self.eras.len()).iter();
        origins.filter_map(move |origin| self.slot_numbers[self.stream_index(origin, kind)].get(key).copied())
    }

    fn slot(&mut self, origin: NodeId, kind: TypeId, key: String) -> u32 {
        let index = self.stream_index(origin, kind);
        *self.slot_numbers[index].entry(key).or_insert_with_key(|key| {
            self.slots.push(Slot { origin, key: key.clone() });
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
        let era = Era { is_setup: phase != Phase::Run, ..self.eras[origin.index()] };
        let call = Call { number: self.calls_made, origin, kind, write, era, turned_up: None };
        self.cut_off(name);
        self.open.insert(name, call.clone());
        call
    }

    pub fn cut_off(&mut self, name: u64) {
        self.cut_off.extend(self.open.remove_entry(&name));
    }

    pub fn power_off(&mut self, node: NodeId) {
        self.cut_off.extend(self.open.extract_if(.., |_, call| call.origin == node));
        self.eras[node.index()].power_cuts += 1;
    }

    pub fn lose_disk(&mut self, at: Time, node: NodeId, loss: NodeChange) {
        self.disks[node.index()].lose(at, loss);
        self.eras[node.index()].life += 1;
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
        if call.turned_up != Some(id) {
            self.correct_guess(call, id)?;
        }
        let first_sight = self.find(id).is_none().then(|| self.insert(call, id, version));
        let may_rise = self.life(id.origin) > 0;
        let write = self.write_mut(id).expect("it was found or has just been inserted");
        if !is_same_or_raised(version, write.version, may_rise) {
            return Err("it was delivered with another version than that of its receipt");
        }
        (write.version, write.called, write.phase) = (version, call.write.called, call.write.phase);
        write.set_saved(at);
        Ok(Match { entry: self.find(id).expect("it was there a moment ago"), first_sight })
    }

    /// Equal records, such as empty ones, can be told apart only by their receipts. If deliveries were tied to
    /// the wrong calls, this swaps them.
    fn correct_guess(&mut self, call: &Call, id: RecordId) -> Result<(), &'static str> {
        let taken = self.find(id).map(|_| id);
        if taken.is_none() && call.turned_up.is_none() {
            return Ok(());
        }
        let may_restamp = self.may_restamp(id);
        let twin = self.unanswered(id, call.write.content).find(|other| other.turned_up == taken);
        match twin {
            Some(twin) => twin.turned_up = call.turned_up,
            None if taken.is_some() => return Err("its identity had been used before"),
            None if !may_restamp => return Err("it was delivered under another identity too"),
            None => {}
        }
        Ok(())
    }

    /// Finds the write that `record` came from. The error says why there is none.
    pub fn identify(&mut self, record: &Record) -> Result<Match, &'static str> {
        let (id, content) = (record.id, content(&record.key, record.payload));
        if id.origin.index() >= self.eras.len() || id.kind.index() >= self.policies.len() {
            return Err("the team has no such node or type");
        }
        let may_rise = self.life(id.origin) > 0;
        if let Some(entry) = self.find(id).or_else(|| self.find(*self.restamped.get(&id)?)) {
            return match entry.write {
                write if write.content != content => Err("its key or payload is not what was written"),
                write if !is_same_or_raised(write.version, record.version, may_rise) => {
                    Err("its version has changed")
                }
                _ => Ok(Match { entry, first_sight: None }),
            };
        }

        // A value that is sent again under its own version is not the record of some call that was cut off.
        let is_copy = |entry: &Entry| (entry.write.content, entry.write.version) == (content, record.version);
        let stream = self.stream(id.origin, id.kind);
        if self.may_restamp(id) && stream.entries().any(|entry| is_copy(&entry)) {
            // An equal value of a later disk may have been stamped with just that version.
            return self.restamped_from(record, content);
        } else if self.policies[id.kind.index()] == Policy::Latest
            && self.retired.contains(id.origin)
            && let Some(entry) = { stream.entries().find(is_copy) }
        {
            return Ok(self.note_restamped(id, entry));
        }

        // Among equal records, prefer the oldest call that was made in that boot's time.
        // Damage starts a new life in the middle of a boot, so only power cuts tell boots apart.
        let boot_cuts = self.boots.get(&(id.origin, id.boot)).map(|era| era.power_cuts);
        let is_taken = |cuts| {
            self.boots
                .iter()
                .any(|(&(node, _), era)| (node, era.power_cuts) == (id.origin, cuts) && !era.is_setup)
        };
        let now_cuts = self.eras[id.origin.index()].power_cuts;
        let misfit = |Era { power_cuts, .. }| match boot_cuts {
            Some(boot_cuts) => (power_cuts != boot_cuts, false),
            None => (is_taken(power_cuts), power_cuts != now_cuts),
        };
        let calls = self.open.values().chain(self.cut_off.iter().map(|(_, call)| call));
        let misfits: BTreeMap<_, _> = calls
            .filter(|call| call.write.content == content)
            .map(|call| (call.number, misfit(call.era)))
            .collect();
        // A call that was made in another boot's time explains less than a value that has been stamped again.
        if misfits.values().all(|(is_foreign, _)| *is_foreign)
            && let Ok(restamped) = self.restamped_from(record, content)
        {
            return Ok(restamped);
        }
        let candidates = self.unanswered(id, content).filter(|call| call.turned_up.is_none());
        if let Some(call) = candidates.min_by_key(|call| (misfits[&call.number], call.number)) {
            call.turned_up = Some(id);
            let call = call.clone();
            let first_sight = Some(self.insert(&call, id, record.version));
            return Ok(Match { entry: self.find(id).expect("it has just been inserted"), first_sight });
        }
        self.restamped_from(record, content)
    }

    /// Takes `record` for the newest equal value that had no higher version.
    ///
    /// A disk raises only its own values, so those and exact copies are preferred to what another disk wrote.
    fn restamped_from(&mut self, record: &Record, content: u64) -> Result<Match, &'static str> {
        let (id, stream) = (record.id, self.stream(record.id.origin, record.id.kind));
        let same_value =
            |entry: &Entry| entry.write.content == content && entry.write.version <= record.version;
        let life = self.boots.get(&(id.origin, id.boot)).map_or(self.life(id.origin), |era| era.life);
        let fit = |entry: &Entry| {
            let is_own = self.disks[id.origin.index()].are_same(entry.rank.life, life);
            (is_own || entry.write.version == record.version, entry.rank)
        };
        let original = self.may_restamp(id).then(|| stream.entries().filter(same_value).max_by_key(fit));
        let entry = original.flatten().ok_or("no application wrote it, or its write was refused")?;
        if record.version > entry.write.version {
            let first = self.raised.entry((entry.write.slot, record.version)).or_insert(life);
            *first = life.min(*first);
        }
        Ok(self.note_restamped(id, entry))
    }

    fn note_restamped(&mut self, id: RecordId, entry: Entry) -> Match {
        let boot = self.stream(id.origin, id.kind).runs[entry.run].boot;
        self.restamped.insert(id, RecordId { boot, seq: entry.write.seq, ..id });
        Match { entry, first_sight: None }
    }

    /// The life in which the origin stamped the value `entry` with `version`, unless it was written with that.
    pub fn raised_in(&self, entry: &Entry, version: u64) -> Option<u32> {
        (version > entry.write.version).then(|| self.raised.get(&(entry.write.slot, version)).copied())?
    }

    fn may_restamp(&self, id: RecordId) -> bool {
        self.policies[id.kind.index()] == Policy::Latest && self.life(id.origin) > 0
    }

    /// How many disks `node` has lost.
    pub fn life(&self, node: NodeId) -> u32 {
        self.eras[node.index()].life
    }

    /// The calls without an answer that wrote `content` to the stream of `id`.
    fn unanswered(&mut self, id: RecordId, content: u64) -> impl Iterator<Item = &mut Call> {
        let calls = self.open.values_mut().chain(self.cut_off.iter_mut().map(|(_, call)| call));
        calls
            .filter(move |call| (call.origin, call.kind, call.write.content) == (id.origin, id.kind, content))
    }

    /// Returns the number of the call.
    fn insert(&mut self, call: &Call, id: RecordId, version: u64) -> u64 {
        let index = self.stream_index(id.origin, id.kind);
        let stream = &mut self.streams[index];
        let era = self.boots.entry((id.origin, id.boot)).or_insert(call.era);
        era.is_setup &= call.era.is_setup;
        let life = era.life;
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
        let stream = self.stream(id.origin, id.kind);
        let index = stream.run_of(id.boot)?;
        let run = &stream.runs[index];
        Some(stream.entry(index, &run.writes[run.position(id.seq)?]))
    }

    fn write_mut(&mut self, id: RecordId) -> Option<&mut Write> {
        let index = self.stream_index(id.origin, id.kind);
        let run = self.streams[index].runs.iter_mut().rfind(|run| run.boot == id.boot)?;
        let position = run.position(id.seq)?;
        run.writes.get_mut(position)
    }

    /// `entry` with all that has been learned of its write since it was copied.
    pub fn refresh(&self, entry: &Entry) -> Entry {
        let run = &self.stream(entry.origin, entry.kind).runs[entry.run];
        Entry { write: run.writes[run.count_before(entry.write.seq)], ..*entry }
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

/// After a lost disk, an origin may stamp a record above those of its lost past.
fn is_same_or_raised(written: u64, delivered: u64, may_rise: bool) -> bool {
    delivered == written || may_rise && delivered > written
}

fn content(key: &str, payload: Digest) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key.as_bytes(), payload.hash) ^ u64::from(payload.bytes)
}

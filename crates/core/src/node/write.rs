//! Takes applications' writes: checks them, gives them identities, and feeds them to commits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rille_log::RunNo;
use rille_store::Store;
use rille_store::deltas::messages::is_message;
use rille_store::deltas::payload::{Coded, Payload};
use rille_store::record::{Content, MOST_OVERHEAD_BYTES};
use rille_store::values::clock::Stamp;
use rille_store::values::tombstone::{deleted_key, tombstone_key};
use rille_types::{MAX_KEY_BYTES, MAX_RECORD_BYTES, NodeId, Policy, REPLY, Time, TypeDef, TypeId};
use rille_urgent::{Coder, Urgent, ValueHold};
use rille_wire::Greeting;
use rille_wire::key::{MAX_PREFIX_BYTES, prefix_key, prefix_of};

use super::Node;
use crate::{Batch, CallId, MAX_VERSION, Notice, Receipt, Record, RecordId, Refusal, TypeBytes, Write};

/// The most of large writes that one commit takes: little while a pose may have to wait for it, and more otherwise.
const SHORT_COMMIT_BYTES: usize = 1 << 20;
const QUIET_COMMIT_BYTES: usize = 8 << 20;
/// A write this small joins the next commit whatever else is in it.
const SMALL_WRITE_BYTES: usize = 64 << 10;
/// The least that is left of a write for its last commit, so that a ruined block cannot take all of that.
const LAST_PIECE_BYTES: usize = 16 << 10;

pub struct Writer {
    queue: VecDeque<Accepted>,
    /// For each time-sensitive type that numbers its records, the last number.
    counts: Vec<u64>,
    /// For each type, without what time-sensitive records take on the air.
    pub type_bytes: Vec<TypeBytes>,
    /// The largest write that was refused for lack of room since the last pruning.
    pub refused_bytes: u64,
    /// The room that accepted values will take in the table, which they enter once they are saved.
    table_bytes: u64,
}

/// A write on its way to the disk.
pub struct Accepted {
    call: Option<CallId>,
    /// Whether it ends the hold of time-sensitive values. Its records are their copies.
    ends_hold: bool,
    /// Whether it is an application's write of one record.
    is_single: bool,
    receipts: Vec<Receipt>,
    /// Its time-sensitive records, each with its birth.
    urgent: Vec<(Record, Option<Coder>, Time)>,
    /// All its records as they lie in their runs, one after another.
    encoded: Vec<u8>,
    /// How many of those bytes have been staged.
    staged: usize,
    /// Whether it has met time-sensitive records. On a slow disk, its own commits can make a pause in those.
    needs_short_commits: bool,
    /// Where the others belong, in order.
    places: VecDeque<(RunNo, Range<u64>)>,
    /// The runs that hold its bytes from earlier commits.
    unfinished: BTreeSet<RunNo>,
    /// Its part of [`Writer::table_bytes`].
    table_bytes: u64,
}

impl Accepted {
    fn new(call: Option<CallId>) -> Self {
        let (receipts, urgent, encoded, places, unfinished) = Default::default();
        Self {
            call,
            ends_hold: false,
            is_single: false,
            receipts,
            urgent,
            encoded,
            staged: 0,
            needs_short_commits: false,
            places,
            unfinished,
            table_bytes: 0,
        }
    }

    /// Adds a record to this boot's run of its type. Returns its identity.
    fn add(
        &mut self,
        store: &mut Store,
        kind: TypeId,
        content: &Content,
        coded: Option<Coded>,
        message: Option<&[u8]>,
    ) -> RecordId {
        // Neighbours in one run share a place, because staging costs more for each place than for its bytes.
        let last = self.places.back_mut().filter(|(no, _)| store[*no].name.kind == kind);
        let no = last.as_ref().map_or_else(|| store.own_run(kind), |(no, _)| *no);
        let place = match message {
            Some(message) => store.reserve_message(no, content, message, &mut self.encoded),
            None => store.reserve_write(no, content, coded, &mut self.encoded),
        };
        let id = store[no].id_at(place.end);
        match last {
            Some((_, last)) => last.end = place.end,
            None => self.places.push_back((no, place)),
        }
        id
    }

    /// Stages what the next boot must know of its time-sensitive records, in the commit that completes it.
    pub fn note_urgent(&self, now: Time, store: &mut Store, urgent: &mut Urgent) {
        self.urgent.iter().for_each(|(record, ..)| urgent.note_written(now, store, record));
        if self.ends_hold {
            ValueHold::stage_end(store);
        }
    }

    pub fn coders(&self) -> impl Iterator<Item = Coder> {
        self.urgent.iter().filter_map(|(_, coder, _)| coder.clone())
    }

    fn kinds(&self) -> impl Iterator<Item = TypeId> {
        self.receipts.iter().map(|receipt| receipt.id.kind)
    }

    fn unstaged(&self) -> usize {
        self.encoded.len() - self.staged
    }

    /// Stages about `allowed` bytes. Returns how many it did. None of them counts until the last is staged.
    fn stage(&mut self, store: &mut Store, allowed: usize) -> usize {
        let is_last = self.unstaged() < allowed + LAST_PIECE_BYTES;
        let (start, end) = (self.staged, if is_last { self.encoded.len() } else { self.staged + allowed });
        if is_last {
            std::mem::take(&mut self.unfinished).into_iter().for_each(|no| store.finish(no));
        }
        while let Some((no, place)) = self.places.front_mut().filter(|_| self.staged < end) {
            let len = ((place.end - place.start) as usize).min(end - self.staged);
            let bytes = &self.encoded[self.staged..][..len];
            if is_last {
                store.put(*no, place.start, bytes);
            } else {
                store.put_unfinished(*no, place.start, bytes);
                self.unfinished.insert(*no);
            }
            place.start += len as u64;
            self.staged += len;
            self.places.pop_front_if(|(_, place)| place.is_empty());
        }
        end - start
    }
}

impl Writer {
    pub fn new(store: &Store, urgent: &Urgent) -> Self {
        Self {
            queue: VecDeque::new(),
            counts: store.schema.ids().map(|kind| urgent.boots.first_count(store, kind)).collect(),
            type_bytes: vec![TypeBytes::default(); store.schema.types.len()],
            refused_bytes: 0,
            table_bytes: 0,
        }
    }

    pub fn has_backlog(&self) -> bool {
        !self.queue.is_empty()
    }

    /// For each type, the place in the queue before which its writes keep a time-sensitive record of a small write waiting.
    /// Short commits would only make that later.
    fn pressed_kinds(&self) -> BTreeMap<TypeId, usize> {
        let mut pressed = BTreeMap::new();
        for (place, write) in self.queue.iter().enumerate().skip(1).rev() {
            let is_urgent = !write.urgent.is_empty() && write.encoded.len() <= SMALL_WRITE_BYTES;
            if is_urgent || !pressed.is_empty() && write.kinds().any(|kind| pressed.contains_key(&kind)) {
                write.kinds().for_each(|kind| _ = pressed.entry(kind).or_insert(place));
            }
        }
        pressed
    }

    /// Stages a commit's worth, each run in order. Returns the writes that this completes.
    pub fn stage(&mut self, store: &mut Store, is_urgent_active: bool) -> Vec<Accepted> {
        self.queue.iter_mut().for_each(|write| write.needs_short_commits |= is_urgent_active);
        let is_short = self.queue.iter().any(|write| write.needs_short_commits);
        let mut left = if is_short { SHORT_COMMIT_BYTES } else { QUIET_COMMIT_BYTES };
        let (mut held_up, mut complete) = (Vec::new(), Vec::new());
        let pressed = self.pressed_kinds();
        for (place, mut write) in std::mem::take(&mut self.queue).into_iter().enumerate() {
            if !write.kinds().any(|kind| held_up.contains(&kind)) {
                let is_pressed =
                    !pressed.is_empty() && write.kinds().any(|kind| pressed.get(&kind) > Some(&place));
                let allowed =
                    if write.unstaged() <= SMALL_WRITE_BYTES || is_pressed { write.unstaged() } else { left };
                left = left.saturating_sub(write.stage(store, allowed));
            }
            if write.places.is_empty() {
                // The log has its own copy now.
                complete.push(Accepted { encoded: Vec::new(), staged: 0, ..write });
            } else {
                held_up.extend(write.kinds());
                held_up.sort_unstable();
                held_up.dedup();
                self.queue.push_back(write);
            }
        }
        complete
    }
}

impl Node {
    /// Accepts all of `records` or none. Answered by [`Notice::Saved`](crate::Notice::Saved), or by
    /// [`Notice::Refused`](crate::Notice::Refused) if it had to wait for air or for room.
    pub fn write(&mut self, now: Time, wall_ms: u64, records: Vec<Write>) -> Result<CallId, Refusal> {
        let mut batch = Batch::new(&self.schema.team, records);
        self.find_bases(now, &mut batch);
        self.write_batch(now, wall_ms, batch)
    }

    /// Gives a batch the earlier versions that its records may be coded against, before it is compressed.
    pub fn find_bases(&mut self, now: Time, batch: &mut Batch) {
        batch.find_bases(&mut self.store);
        self.follow_store(now);
    }

    /// The same for records that may have been compressed already.
    pub fn write_batch(&mut self, now: Time, wall_ms: u64, batch: Batch) -> Result<CallId, Refusal> {
        batch.records().iter().try_for_each(|record| self.check_record(record))?;
        self.wait_or_admit(now, wall_ms, batch)
    }

    /// Deletes every origin's values of a key, up to the version `after` at least. Answered by
    /// [`Notice::Saved`](crate::Notice::Saved).
    pub fn delete(
        &mut self,
        now: Time,
        wall_ms: u64,
        kind: TypeId,
        key: &str,
        after: u64,
    ) -> Result<CallId, Refusal> {
        check_name("a key", key)?;
        self.write_tombstone(now, wall_ms, kind, key, after)
    }

    /// The same for all keys that begin with `prefix`, in one record. Its receipt has the key that [stands for those](prefix_key).
    pub fn delete_prefix(
        &mut self,
        now: Time,
        wall_ms: u64,
        kind: TypeId,
        prefix: &str,
        after: u64,
    ) -> Result<CallId, Refusal> {
        if prefix.len() > MAX_PREFIX_BYTES {
            return Err(Refusal::TooLarge(format!(
                "a prefix to delete may have {MAX_PREFIX_BYTES} bytes, and this has {}",
                prefix.len()
            )));
        }
        check_name("a prefix", prefix)?;
        self.write_tombstone(now, wall_ms, kind, &prefix_key(prefix), after)
    }

    fn write_tombstone(
        &mut self,
        now: Time,
        wall_ms: u64,
        kind: TypeId,
        key: &str,
        after: u64,
    ) -> Result<CallId, Refusal> {
        let write = Write { kind, key: String::new(), payload: Bytes::new(), after };
        self.check_record(&write)?;
        if !self.schema.is_bulk_latest(kind) {
            return Err(Refusal::Invalid(format!(
                "keys of {:?} cannot be deleted: that takes a `latest` type that is not time-sensitive",
                self.schema[kind].name
            )));
        }
        let key = tombstone_key(key);
        let payload = prefix_of(&key).map(|_| self.store.heard_of(kind, wall_ms)).unwrap_or_default();
        self.wait_or_admit(now, wall_ms, Batch::new(&self.schema.team, vec![Write { key, payload, ..write }]))
    }

    /// Refuses records that this node cannot store at present.
    pub(super) fn check_storable(&mut self, records: &[Write]) -> Result<(), Refusal> {
        if self.store.retired.contains(self.store.me) {
            return Err(Refusal::Retired);
        }
        self.check_room(records)
    }

    /// The definition of a type that an application has named.
    pub(super) fn type_def(&self, kind: TypeId) -> Result<&TypeDef, Refusal> {
        let def = self.schema.team.types.get(kind.index());
        def.ok_or_else(|| Refusal::Invalid(format!("the team file has no type number {}", kind.0)))
    }

    fn check_record(&self, Write { kind, key, payload, after }: &Write) -> Result<(), Refusal> {
        self.check_application()?;
        let def = self.type_def(*kind)?;
        // A command from before its type became read-only is owed its reply.
        if !(def.layout() == (Policy::All, true) && key.starts_with(REPLY)) {
            def.check_writable().map_err(|cause| self.refusal_by_setting(Refusal::Invalid(cause)))?;
        }
        check_name("a key", key)?;
        let limit = def.limits.map_or(MAX_RECORD_BYTES, |limits| limits.max_bytes);
        if payload.len() > limit {
            let (name, size) = (&def.name, payload.len());
            let hint = if def.limits.is_some() { "; raise its `max_bytes` in the team file" } else { "" };
            let refusal = Refusal::TooLarge(format!(
                "a {name:?} record may have {limit} bytes, and this has {size}{hint}"
            ));
            return Err(if def.limits.is_some() { self.refusal_by_setting(refusal) } else { refusal });
        }
        self.check_version(*after)
    }

    pub(super) fn check_version(&self, version: u64) -> Result<(), Refusal> {
        match version < MAX_VERSION * 2 {
            true => Ok(()),
            false => Err(Refusal::Invalid(format!("{version} is not a version that a node has given out"))),
        }
    }

    /// The bytes that may be accepted while `kept` stay free.
    pub(super) fn room_above(&self, kept: u64) -> u64 {
        let queued: usize = self.writer.queue.iter().map(Accepted::unstaged).sum();
        self.store.disk_room().saturating_sub(kept + queued as u64 + self.writer.table_bytes)
    }

    /// The most bytes that records take, and the room that there is for them.
    pub(super) fn need_and_room(&mut self, records: &[Write]) -> (u64, u64) {
        // A deletion that frees room may take some of the last, or a disk full of values would stay so.
        // So may its repetition, which cannot tell whether the first, or a teammate's, has got here.
        let frees_room = |Write { kind, key, .. }: &Write| {
            !self.store.values_of_deleted(*kind, key).is_empty()
                || deleted_key(key).is_some_and(|key| self.store.tombstone(*kind, key).is_some())
                || prefix_of(key).is_some_and(|prefix| self.store.has_any_under(*kind, prefix))
        };
        let kept = |record: &Write| match self.schema.is_urgent(record.kind) {
            true => self.store.room_kept_from_urgent(),
            false if frees_room(record) => self.store.room_kept_from_deletion(),
            false => self.store.room_kept_from_type(record.kind),
        };
        let bytes = most_bytes(records) as u64 + self.table_bytes(records);
        let kinds = records.chunk_by(|left, right| left.kind == right.kind).map(|alike| &alike[0]);
        let kept = kinds.map(kept).max().unwrap_or(0);
        if bytes > self.room_above(kept) {
            // The last look at the free space may be from before a long pause.
            self.store.refresh_room();
        }
        (bytes, self.room_above(kept))
    }

    fn check_room(&mut self, records: &[Write]) -> Result<(), Refusal> {
        let (bytes, room) = self.need_and_room(records);
        records.iter().try_for_each(|record| self.check_transit(record))?;
        if bytes <= room {
            return Ok(());
        }
        records.iter().for_each(|it| self.store.note_unwritten(it.kind, bytes));
        // History is not pruned for a write that would be refused even so.
        if bytes <= room + self.store.most_prunable() {
            self.writer.refused_bytes = self.writer.refused_bytes.max(bytes);
        }
        Err(Refusal::DiskFull(format!(
            "the write needs {bytes} bytes and the disk or its budget has {room} for its class. {}",
            self.why_full()
        )))
    }

    /// The most room that records take in the table.
    fn table_bytes(&self, records: &[Write]) -> u64 {
        let tabled = records.iter().filter(|record| self.schema.is_tabled(record.kind));
        let keys: BTreeSet<_> = tabled.map(|record| (record.kind, &*record.key)).collect();
        keys.into_iter().map(|(_, key)| Store::room_for_key(key)).sum()
    }

    /// Refuses a record that could never reach a teammate whose disk is full.
    pub(super) fn check_transit(&self, Write { kind, payload, .. }: &Write) -> Result<(), Refusal> {
        let largest = self.largest_shared_record();
        match self.schema.is_bulk(*kind) && payload.len() as u64 > largest {
            true => Err(self.refusal_by_setting(Refusal::DiskFull(format!(
                "a shared record may take {largest} bytes, and this has {}: a quarter of the `disk_budget` here and on each voter and member, or without \
                 one an eighth of the disk",
                payload.len()
            )))),
            false => Ok(()),
        }
    }

    pub(super) fn accept(&mut self, now: Time, wall_ms: u64, call: CallId, batch: Batch) {
        self.store.run_clock(now, wall_ms);
        let born = now - batch.age;
        let mut write = Accepted::new(Some(call));
        write.is_single = batch.records().len() == 1;
        write.receipts.reserve_exact(batch.records().len());
        write.encoded.reserve_exact(most_bytes(batch.records()));
        write.table_bytes = self.table_bytes(batch.records());
        self.writer.table_bytes += write.table_bytes;
        for (Write { kind, key, payload, after }, packed) in batch.into_stored() {
            let (def, store) = (&self.schema[kind], &mut self.store);
            let is_urgent = def.limits.is_some();
            let stamp = (is_urgent && def.policy != Policy::None).then(|| {
                let seen = self.urgent.board.versions_of_others(kind, &key, store.me);
                store.stamp_urgent(kind, &key, after.max(store.after_times_of(seen)), wall_ms)
            });
            let version = if self.schema.is_tabled(kind) {
                store.stamp(kind, &key, after, wall_ms)
            } else if def.policy == Policy::None {
                store.next_local_version(after, wall_ms)
            } else {
                stamp.map_or(0, |stamp| stamp.version)
            };
            let (bytes, before) = (&mut self.writer.type_bytes[kind.index()], write.encoded.len());
            bytes.written += payload.len() as u64;
            let urgent_payload = is_urgent.then(|| payload.clone());
            let repeats_key =
                write.receipts.last().is_some_and(|last| (last.id.kind, &last.key) == (kind, &key));
            let is_streamed = def.compress && def.policy == Policy::All && !is_urgent;
            let message = (is_streamed && is_message(payload.len(), repeats_key)).then(|| payload.clone());
            let (stored, coded) = packed.unzip();
            let content =
                Content { key, version, payload: stored.unwrap_or_else(|| Payload::plain(payload)) };
            let mut id = write.add(store, kind, &content, coded, message.as_deref());
            let size = (write.encoded.len() - before) as u64;
            if self.schema.is_bulk(kind) {
                bytes.sent += size;
            }
            if let Some(payload) = urgent_payload {
                let record = Record { id, key: content.key.clone(), version, payload, expires: None };
                id = self.add_urgent(now, &mut write, (record, size), stamp, born);
            }
            let key = deleted_key(&content.key).map(str::to_owned).unwrap_or(content.key);
            write.receipts.push(Receipt { id, key, version });
        }
        self.writer.queue.push_back(write);
        self.commits.within(now, Duration::ZERO);
    }

    /// Gives the record that was last added to a write, where it takes `size` bytes, its time-sensitive identity and its birth.
    fn add_urgent(
        &mut self,
        now: Time,
        write: &mut Accepted,
        (mut record, size): (Record, u64),
        stamp: Option<Stamp>,
        born: Time,
    ) -> RecordId {
        let (def, id) = (&self.schema[record.id.kind], &mut record.id);
        if def.policy != Policy::Latest {
            self.writer.counts[id.kind.index()] += 1;
            id.seq = self.writer.counts[id.kind.index()];
        } else {
            id.seq = record.version;
        }
        let (id, (no, place)) = (*id, write.places.back().expect("the record's place"));
        self.store.note_birth(now, id, (*no, place.end - size), born);
        record.expires = Some(self.urgent.expires(id.kind, born.0 as i64));
        let coder = stamp.map(|stamp| {
            let coder = self.urgent.coder(now, &mut self.store, &record, stamp.is_ahead);
            self.urgent.note_accepted((now, born), (&record, &coder), stamp, write.is_single);
            coder
        });
        write.urgent.push((record, coder, born));
        id
    }

    /// Takes a teammate's greeting. If that ends the hold of time-sensitive values, writes them again where it must.
    pub(super) fn take_greeting(&mut self, now: Time, from: NodeId, greeting: Greeting) {
        let unposted = self.commits.writes().chain(&self.writer.queue).flat_map(|write| &write.urgent);
        let unposted = unposted.map(|(record, ..)| record);
        let Some(mut values) = self.urgent.take_greeting(now, &mut self.store, (from, greeting), unposted)
        else {
            return;
        };
        let bytes: usize =
            values.iter().map(|it| it.key.len() + it.payload.len() + MOST_OVERHEAD_BYTES).sum();
        if bytes as u64 > self.room_above(self.store.room_kept_from_urgent()) {
            tracing::warn!(
                bytes,
                "no room to write time-sensitive values again, so this node's older ones may win"
            );
            values.clear();
        }
        let mut write = Accepted { ends_hold: true, ..Accepted::new(None) };
        for value in values {
            let (kind, born, before) = (value.id.kind, self.urgent.born_at(now, &value), write.encoded.len());
            let stamp =
                self.urgent.hold.restamp(&mut self.store, (kind, &value.key), value.version, Some(born));
            let Some(stamp @ Stamp { version, .. }) = stamp else { continue };
            let content =
                Content { key: value.key.clone(), version, payload: Payload::plain(value.payload.clone()) };
            let id = write.add(&mut self.store, kind, &content, None, None);
            let copy = (Record { id, version, ..value }, (write.encoded.len() - before) as u64);
            let id = self.add_urgent(now, &mut write, copy, Some(stamp), born);
            write.receipts.push(Receipt { id, key: content.key, version });
        }
        self.writer.queue.push_back(write);
        self.commits.within(now, Duration::ZERO);
    }

    pub(super) fn finish_write(
        &mut self,
        now: Time,
        Accepted { call, ends_hold, receipts, urgent, table_bytes, .. }: Accepted,
    ) {
        self.writer.table_bytes -= table_bytes;
        if ends_hold {
            let mut kinds: Vec<_> = receipts.iter().map(|receipt| receipt.id.kind).collect();
            kinds.dedup();
            self.urgent.end_hold(now, &kinds);
        }
        urgent.into_iter().for_each(|(record, coder, born)| self.urgent.publish(now, record, coder, born));
        self.notices.extend(call.map(|call| Notice::Saved(call, receipts)));
    }

    /// Writes a batch of records that have their versions already.
    pub(super) fn write_copies(&mut self, now: Time, kind: TypeId, records: &[Content]) {
        let mut write = Accepted::new(None);
        for content in records {
            self.store.begin_write(kind, &content.key, content.version);
            let id = write.add(&mut self.store, kind, content, None, None);
            write.receipts.push(Receipt { id, key: content.key.clone(), version: content.version });
        }
        self.writer.queue.push_back(write);
        self.commits.within(now, Duration::ZERO);
    }
}

/// The most that records take in their runs.
fn most_bytes(records: &[Write]) -> usize {
    records.iter().map(|record| record.key.len() + record.payload.len() + MOST_OVERHEAD_BYTES).sum()
}

/// Checks a key, or the name of a task or a cursor.
pub(super) fn check_name(what: &str, name: &str) -> Result<(), Refusal> {
    if name.len() > MAX_KEY_BYTES {
        return Err(Refusal::TooLarge(format!(
            "{what} may have {MAX_KEY_BYTES} bytes, and this has {}",
            name.len()
        )));
    }
    match name.contains('\0') {
        true => Err(Refusal::Invalid(format!("{what} may not contain a zero byte"))),
        false => Ok(()),
    }
}

//! Time-sensitive records. They travel apart from runs and live in memory, because none outlasts a restart:
//! a record of unknown age is expired.

mod board;
mod confirm;
mod feed;
mod relay;
mod repeat;
mod send;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rille_types::{BootId, NodeId, NodeSet, Policy, Time, TypeId, UrgentLimits};

pub use self::board::Board;
use self::confirm::Confirmations;
use self::feed::{Feed, Held};
use crate::bucket::Bucket;
use crate::codec::{Put, Take};
use crate::link::clock::DRIFT_DIVISOR;
use crate::link::{Links, Session};
use crate::schema::Schema;
use crate::store::{Store, table};
use crate::tempo::{Tempo, ms};
use crate::wire::{Envelope, Frontier, Part, SEAL_BYTES};
use crate::{Record, RecordId};

/// P6's limit.
const DEADLINE: Duration = ms(500);
/// A `latest` type that lives longer than this has the version of each value fsynced before it is shown.
const BRIEF: Duration = Duration::from_secs(10);
/// The room that a frame keeps for its preamble and acknowledgements beside one part.
const FRAME_RESERVE_BYTES: usize = 24;

pub struct Urgent {
    schema: Arc<Schema>,
    tempo: Tempo,
    /// When this boot began.
    born: Time,
    /// This boot's own feed first, then the others, in no order.
    feeds: Vec<Feed>,
    /// For each origin, the index of its youngest feed, which alone is acknowledged and relayed.
    youngest: Vec<Option<usize>>,
    pub board: Board,
    /// For each origin, the highest versions seen of the two boots with the highest, in falling order.
    highest: Vec<[(u64, BootId); 2]>,
    /// For each origin, the highest version of an earlier boot that a later boot has fallen below, and until when
    /// a neighbour that is told so has records to send again.
    outranked: Vec<(u64, Time)>,
    /// The highest version that a lost past of this node is known to have used.
    lost_version: u64,
    confirmations: Confirmations,
    /// Airtime for sending own parts again, and for relaying.
    repeats: Bucket,
    /// The whole team's airtime for parts that outlived an outage. Each origin pays as if all sent as much.
    backlog: Bucket,
    relays: Bucket,
    pub repeat_count: u64,
    /// How long a frame has lately taken to reach its listeners.
    latency: Duration,
    /// Records that are posted once the commit that is being staged is durable.
    staged: Vec<Record>,
}

/// What the end of a commit sets off here.
#[derive(Default)]
pub struct Staged {
    posts: Vec<Record>,
    saves: Vec<confirm::Save>,
}

impl Urgent {
    pub fn new(store: &Store, tempo: Tempo, now: Time) -> Self {
        let (schema, size) = (store.schema.clone(), store.schema.team.nodes.len());
        let mut own = Feed::new(store.me, store.boot, size);
        // A random start keeps a frontier in an earlier boot's feed from passing for one in this.
        own.done.insert(0..1 + (store.boot.to_u64() & 0x1fff));
        let mut youngest = vec![None; size];
        youngest[store.me.index()] = Some(0);
        let mut urgent = Self {
            born: now,
            feeds: vec![own],
            youngest,
            board: Board::default(),
            highest: vec![[(0, store.boot); 2]; size],
            outranked: vec![(0, Time::ZERO); size],
            lost_version: 0,
            confirmations: Confirmations::default(),
            backlog: Bucket::new(0.8, 0.25, now),
            repeats: Bucket::new(0.3 / size as f64, 0.1f64.max(tempo.full_frame.as_secs_f64() * 4.0), now),
            relays: Bucket::new(0.3 / size as f64, tempo.full_frame.as_secs_f64() * 2.0, now),
            repeat_count: 0,
            latency: Duration::ZERO,
            staged: Vec::new(),
            schema,
            tempo,
        };
        urgent.load_floors(store, now);
        urgent
    }

    fn limits(&self, kind: TypeId) -> UrgentLimits {
        self.schema[kind].limits.expect("a time-sensitive type")
    }

    /// When a record born at `born` expires, allowing for a slow clock here.
    pub fn expires(&self, kind: TypeId, born: i64) -> Time {
        let expiry = i64::try_from(self.limits(kind).expiry.as_micros()).unwrap_or(i64::MAX);
        Time(born.saturating_add(expiry - expiry / DRIFT_DIVISOR).max(0) as u64)
    }

    /// Whether any time-sensitive record is young enough to need prompt acknowledgements.
    pub fn is_brisk(&self, now: Time) -> bool {
        self.feeds.iter().any(|feed| !feed.parts.is_empty() && now - feed.updated < Duration::from_secs(2))
    }

    /// Takes a durable record of this node's, written at `born`. A `latest` one gets its sequence here.
    pub fn publish(&mut self, now: Time, store: &mut Store, mut record: Record, born: Time) -> RecordId {
        if record.version <= self.lost_version {
            record.version = store.next_version(0);
            // Writes that are on their way to the disk must stay above it.
            self.lost_version = record.version;
            store.save_clock();
            save_last(store, record.id.kind, record.version);
        }
        let (kind, policy) = (record.id.kind, self.schema[record.id.kind].policy);
        let own = &mut self.feeds[0];
        if policy == Policy::Latest {
            record.id.seq = own.top();
        }
        if policy != Policy::None {
            let bytes = encode(&record, policy);
            let size = self.tempo.frame_bytes - SEAL_BYTES - FRAME_RESERVE_BYTES - Part::OVERHEAD;
            let count = bytes.len().div_ceil(size) as u64;
            for (index, slice) in (0..).zip(bytes.chunks(size)) {
                own.insert(Held {
                    seq: own.top(),
                    kind: Some(kind),
                    index,
                    count,
                    bytes: bytes.slice_ref(slice),
                    born: born.0 as i64,
                    expires: record.expires.unwrap_or(now),
                    arrived: now,
                    superseded: false,
                    saved: true,
                    aired: vec![Time::ZERO; own.acked.len()],
                });
            }
        }
        let id = record.id;
        self.post(now, record);
        id
    }

    fn post(&mut self, now: Time, record: Record) {
        let RecordId { kind, origin, .. } = record.id;
        let (policy, expiry) = (self.schema[kind].policy, self.limits(kind).expiry);
        if let Some((boot, first)) = self.board.post(now, record, policy, expiry)
            && let Some(feed) = self.feeds.iter_mut().find(|feed| (feed.origin, feed.boot) == (origin, boot))
            && policy == Policy::Latest
        {
            feed.supersede(first);
        }
    }

    /// Takes a part from a frame. Returns whether its sender should be told of a higher version in its past.
    pub fn receive(
        &mut self,
        now: Time,
        store: &mut Store,
        links: &Links,
        envelope: Envelope,
        part: &Part,
    ) -> bool {
        let session = links.session(envelope.sender);
        let (origin, boot) = part.relayed.unwrap_or((envelope.sender, envelope.boot));
        if origin == store.me || origin.index() >= self.youngest.len() || !session.kinds.is_known() {
            return false;
        }
        let index = self.feed_index(origin, boot);
        let mut held = self.hold(now, session, envelope, part);
        // Only a late frame or a loose anchor makes it look expired. If it were taken, no better copy would come.
        let is_doubtful = held.expires <= now
            && held
                .kind
                .is_some_and(|kind| self.expires(kind, now.0 as i64 - part.age_millis as i64 * 1000) > now);
        let earshot = links.earshot(envelope.sender);
        let is_latest = self.is_latest(&held);
        let feed = &mut self.feeds[index];
        let is_new = !feed.done.contains(&part.seq);
        let position = feed.position(part.seq);
        let known = feed.parts.get_mut(position).filter(|known| known.seq == part.seq).unwrap_or(&mut held);
        for node in earshot.iter() {
            known.aired[node.index()] = now;
            if is_latest {
                feed.relayed[node.index()] = now;
            }
        }
        if part.dead_from < part.seq {
            feed.done.insert(part.dead_from..part.seq);
        }
        let mut outranked = false;
        if is_new && !is_doubtful {
            feed.insert(held);
            if self.youngest[origin.index()]
                .is_none_or(|old| self.feeds[old].youngest < self.feeds[index].youngest)
            {
                self.youngest[origin.index()] = Some(index);
            }
            if let Some(record) = self.assemble(index, part.seq - part.index) {
                outranked = part.relayed.is_none() && record.version <= self.past_version(origin, boot);
                self.accept(now, store, index, record, part);
            }
        }
        self.post_in_order(now, index);
        outranked
    }

    fn feed_index(&mut self, origin: NodeId, boot: BootId) -> usize {
        self.feeds.iter().position(|feed| (feed.origin, feed.boot) == (origin, boot)).unwrap_or_else(|| {
            self.feeds.push(Feed::new(origin, boot, self.youngest.len()));
            self.feeds.len() - 1
        })
    }

    fn hold(&self, now: Time, session: &Session, envelope: Envelope, part: &Part) -> Held {
        let kind = session.kinds.ours(&self.schema, part.kind);
        let kind =
            kind.filter(|&kind| self.schema.is_urgent(kind) && self.schema[kind].policy != Policy::None);
        let born = session
            .anchor
            .earliest(envelope.stamp.0 as i64 - part.age_millis as i64 * 1000)
            .min(now.0 as i64);
        Held {
            seq: part.seq,
            kind,
            index: part.index,
            count: part.count,
            bytes: Bytes::copy_from_slice(part.bytes),
            born,
            expires: kind.map_or(now + BRIEF, |kind| self.expires(kind, born)),
            arrived: now,
            superseded: part.superseded,
            saved: false,
            aired: vec![Time::ZERO; self.youngest.len()],
        }
    }

    /// The record that starts with part `first`, if all of it is here.
    fn assemble(&self, feed: usize, first: u64) -> Option<Record> {
        let feed = &self.feeds[feed];
        let parts = feed.record_at(first)?;
        let kind = feed.parts[parts.start].kind?;
        let expires = feed.parts.range(parts.clone()).map(|part| part.expires).max();
        let bytes = feed.join(parts);
        let mut input = Take(&bytes);
        let seq = if self.schema[kind].policy == Policy::All {
            input.varint().filter(|seq| *seq > 0)?
        } else {
            first
        };
        let (version, key) = (input.varint()?, input.text()?.to_owned());
        let id = RecordId { kind, origin: feed.origin, boot: feed.boot, seq };
        Some(Record { id, key, version, payload: bytes.slice_ref(input.0), expires })
    }

    fn accept(&mut self, now: Time, store: &mut Store, feed: usize, record: Record, part: &Part) {
        let kind = record.id.kind;
        store.clock = store.clock.max(record.version);
        let (origin, boot) = (record.id.origin, record.id.boot);
        let past = self.past_version(origin, boot);
        if record.version <= past {
            let resent_until = record.expires.filter(|_| part.relayed.is_none()).unwrap_or(Time::ZERO);
            let outranked = &mut self.outranked[origin.index()];
            *outranked = (past, resent_until.max(outranked.1));
        }
        self.note_version(origin, boot, record.version);
        if self.schema[kind].policy == Policy::All {
            let (waiting, last) = (&mut self.feeds[feed].waiting, part.seq - part.index + part.count - 1);
            waiting.insert(waiting.partition_point(|(seq, _)| *seq < last), (last, record));
        } else if self.limits(kind).expiry > BRIEF {
            self.save_floor(store, &record);
            self.staged.push(record);
        } else {
            // Before a crash the application may have seen a newer value, unless this one was written since,
            // or its origin has just said that it is the newest.
            let written_since = record.expires >= Some(self.expires(kind, self.born.0 as i64));
            if written_since || part.relayed.is_none() && !part.superseded {
                self.post(now, record);
            }
        }
    }

    /// Posts the `all` records that nothing living precedes.
    fn post_in_order(&mut self, now: Time, feed: usize) {
        let frontier = self.feeds[feed].frontier();
        for (last, record) in std::mem::take(&mut self.feeds[feed].waiting) {
            let id = record.id;
            let before =
                self.board.newest.get(&(id.kind, id.origin)).filter(|(before, _)| before.boot == id.boot);
            let (past, resent_until) = self.outranked[id.origin.index()];
            if last < frontier
                || before.is_some_and(|&(before, version)| before.seq + 1 == id.seq && version > past)
            {
                // Its origin is about to send it again, behind the outranked records that it must not overtake.
                let overtakes =
                    before.is_some_and(|&(before, version)| before.seq < id.seq && version <= past);
                if !(overtakes && record.version > past && now < resent_until) {
                    self.post(now, record);
                }
            } else if record.expires > Some(now) {
                self.feeds[feed].waiting.push((last, record));
            }
        }
    }

    /// Takes the frontiers in a frame of `from`. It needs everything of the origins that it leaves out.
    pub fn acknowledge(&mut self, from: NodeId, frontiers: &[(NodeId, Frontier)]) {
        let mut listed = frontiers.iter().peekable();
        for (origin, index) in self.youngest.iter().enumerate() {
            let frontier = listed.next_if(|(node, _)| node.index() == origin);
            if let Some(feed) = index.map(|index| &mut self.feeds[index]) {
                feed.acked[from.index()] = frontier.map_or(0, |(_, frontier)| feed.resolve(*frontier));
            }
        }
    }

    /// Notes a version of `origin` that came in a record or from a client.
    pub fn note_version(&mut self, origin: NodeId, boot: BootId, version: u64) {
        let highest = &mut self.highest[origin.index()];
        let entry = &mut highest[usize::from(highest[0].1 != boot)];
        *entry = (version, boot).max(*entry);
        highest.sort_unstable_by(|a, b| b.cmp(a));
    }

    /// The highest version that another boot of `origin` than this gave.
    pub fn past_version(&self, origin: NodeId, boot: BootId) -> u64 {
        let highest = self.highest[origin.index()];
        highest[usize::from(highest[0].1 == boot)].0
    }

    /// Learns of a version that an earlier boot of this node gave. If the disk had lost it, living records that
    /// it outranks are sent again above it, or listeners would take them for old ones.
    pub fn outrank(&mut self, now: Time, store: &mut Store, version: u64) {
        store.clock = store.clock.max(version);
        if version <= self.lost_version {
            return;
        }
        self.lost_version = version;
        let is_own = |record: &&Record| (record.id.origin, record.id.boot) == (store.me, store.boot);
        let posts =
            self.board.posts_from(0).filter(|(_, post)| !post.superseded).map(|(_, post)| &post.record);
        let mut living: Vec<Record> =
            posts.filter(is_own).filter(|record| record.expires > Some(now)).cloned().collect();
        if living.iter().all(|record| record.version > version) {
            return;
        }
        self.feeds[0].parts.iter_mut().for_each(|part| part.superseded = true);
        living.sort_by_key(|record| (record.id.kind, record.id.seq));
        living.dedup_by_key(|record| record.id);
        for record in living {
            let born = record
                .expires
                .map_or(now, |expires| expires - (self.expires(record.id.kind, 0) - Time::ZERO));
            self.publish(now, store, Record { version: 0, ..record }, born);
        }
    }

    fn floor_key(store: &Store, kind: TypeId, key: &str, origin: NodeId) -> Vec<u8> {
        [&store.type_key(table::FLOOR, kind), &[origin.0][..], key.as_bytes()].concat()
    }

    fn save_floor(&self, store: &mut Store, record: &Record) {
        let key = Self::floor_key(store, record.id.kind, &record.key, record.id.origin);
        let floor =
            table::load(&store.log, &key).unwrap_or(0).max(self.board.floor(record)).max(record.version);
        table::save(&mut store.log, &key, &floor);
    }

    fn load_floors(&mut self, store: &Store, now: Time) {
        for (entry, value) in table::tagged(&store.log, table::FLOOR) {
            if let [high, low, origin, key @ ..] = entry
                && let Some(kind) = store.kind_of(u16::from_be_bytes([*high, *low]))
            {
                let (key, keep_until) =
                    (String::from_utf8_lossy(key).into(), now + self.limits(kind).expiry * 2);
                self.board.set_floor(kind, key, NodeId(*origin), table::decode(value), keep_until);
            }
        }
    }

    /// Whether something here waits for a commit.
    pub fn has_staged(&self) -> bool {
        !self.staged.is_empty() || !self.confirmations.staged.is_empty()
    }

    pub fn take_staged(&mut self) -> Staged {
        Staged {
            posts: std::mem::take(&mut self.staged),
            saves: std::mem::take(&mut self.confirmations.staged),
        }
    }

    pub fn settle(&mut self, now: Time, staged: Staged) {
        staged.posts.into_iter().for_each(|record| self.post(now, record));
        if self.confirmations.saved.is_empty() {
            self.confirmations.saved_at = now;
        }
        self.confirmations.saved.extend(staged.saves);
    }

    /// Drops what has expired.
    pub fn sweep(&mut self, now: Time, store: &mut Store) {
        let schema = &self.schema;
        self.board.sweep(now, |kind, key, origin| {
            if schema[kind].limits.is_some_and(|limits| limits.expiry > BRIEF) && origin != store.me {
                store.log.delete(&Self::floor_key(store, kind, key, origin));
            }
        });
        for feed in &mut self.feeds {
            feed.parts
                .retain(|part| part.expires > now && (!part.superseded || now < part.arrived + DEADLINE));
        }
        // An empty feed is kept a while, so that a late copy of one of its parts is known for what it is.
        let is_spent = |(index, feed): (usize, &Feed)| {
            feed.parts.is_empty()
                && now - feed.updated > BRIEF
                && self.youngest[feed.origin.index()] != Some(index)
        };
        if let Some(spent) = self.feeds.iter().enumerate().position(is_spent) {
            self.feeds.remove(spent);
            self.youngest.iter_mut().flatten().filter(|index| **index > spent).for_each(|index| *index -= 1);
        }
    }

    /// The bytes of living records that `node` has not acknowledged.
    pub fn owed(&self, now: Time, node: NodeId) -> u64 {
        let owed = |feed: &Feed| -> usize {
            let lacking = feed.parts.range(feed.position(feed.acked[node.index()])..);
            lacking.filter(|part| part.is_live(now)).map(|part| part.bytes.len()).sum()
        };
        self.current_feeds().filter(|(_, feed)| feed.origin != node).map(|(_, feed)| owed(feed) as u64).sum()
    }

    /// Each origin's youngest feed, if it has parts, in order of origin.
    fn current_feeds(&self) -> impl Iterator<Item = (usize, &Feed)> {
        self.youngest
            .iter()
            .flatten()
            .map(|&index| (index, &self.feeds[index]))
            .filter(|(_, feed)| !feed.parts.is_empty())
    }

    /// The nodes that a frame for `audience` is meant to reach.
    fn reach(&self, now: Time, links: &Links, audience: NodeSet) -> NodeSet {
        match self.schema.team.radio.broadcast {
            true => audience,
            false => audience
                .iter()
                .filter(|&node| {
                    links.heard.contains(node)
                        || links.is_calling(now, node) && !links.peer(node).other_roster
                })
                .collect(),
        }
    }
}

/// The number that precedes a boot's first record of a stream, given the version of the record before that.
/// A subscriber that has read that version can so tell whether it has missed anything since, on any disk.
pub fn seq_after(version: u64) -> u64 {
    version % 1_000_003
}

/// Notes the version of this node's newest record of a type, for the next boot's [`seq_after`].
pub fn save_last(store: &mut Store, kind: TypeId, version: u64) {
    let key = store.type_key(table::LAST, kind);
    table::save(&mut store.log, &key, &version);
}

fn encode(record: &Record, policy: Policy) -> Bytes {
    let mut out = Vec::with_capacity(record.key.len() + record.payload.len() + 16);
    if policy == Policy::All {
        out.put_varint(record.id.seq);
    }
    out.put_varint(record.version);
    out.put_sized(record.key.as_bytes());
    out.extend_from_slice(&record.payload);
    out.into()
}

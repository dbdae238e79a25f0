//! The time-sensitive parts of one type that one boot of one origin has made.
//!
//! A listener's *frontier* is the first part that it still needs, and its *islands* are what it has beyond. Each part
//! says which before it are dead, which lets the frontier pass what has expired or been superseded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rangemap::RangeSet;
use rille_link::{LinkId, Links, PerLink};
use rille_log::work::counted;
use rille_types::{BootId, NodeId, NodeSet, Policy, Time, TypeId};
use rille_wire::schema::Schema;
use rille_wire::{Coding, Record, RecordId, ShortKey};

use super::bases::Bases;
use super::holdings::{FeedAck, Focus, NEAR_TIME, Tellings};
use super::lineage::predecessor;
use super::orphans::Orphans;
use super::past::PATIENCE;
use super::sweep::Sweeper;
use super::{DEADLINE, EarlierBoots, LAST_CALL, coding};

/// A listener knows a part's age only within bounds. It gives the part up no sooner than when this share of its life
/// may still be left.
const EXPIRY_MARGIN_DIVISOR: u32 = 4;
/// A version that a relay has begun is given up when none of it has been sent for this long.
const RELAY_PATIENCE: Duration = Duration::from_secs(2);
/// The first stretch of survivors has this many parts, and none has more than this share of them.
const FIRST_STRETCH_PARTS: u64 = 4;
const STRETCH_DIVISOR: u64 = 4;
/// The parts of a [feed of copies](Feed::is_copied) count from here. No boot makes so many of its own.
pub const FIRST_COPIED_PART: u64 = 1 << 41;

pub struct Feed {
    pub kind: TypeId,
    pub origin: NodeId,
    pub boot: BootId,
    pub is_latest: bool,
    /// Whether this boot of this node writes it. One of its earlier boots is like a teammate's.
    pub is_own: bool,
    /// Whether it is of the youngest boot of its origin that has written to it, as far as this node knows.
    pub is_current: bool,
    /// Whether its boot itself has sent this node a part, and whether the last came from another node.
    pub has_spoken: bool,
    pub is_relayed: bool,
    /// Whether its records live long enough to outlast a power cut, and whether a later boot's feed has them all as survivors.
    /// It is then only acknowledged, since a neighbour may have more of it.
    pub is_lasting: bool,
    pub has_survived: bool,
    /// The boot of a stream's current feed, if that follows some of this one's records and lacks some of its survivors.
    pub heir: Option<BootId>,
    /// The nodes that [can fill none of its holes](super::inquiries), and whether those are given up.
    pub drained: NodeSet,
    pub has_ended: bool,
    /// The earlier boots whose survivors have come in it, or that its records name.
    pub follows: BTreeSet<BootId>,
    /// Whether any of its records has said that it may follow a disk fault.
    pub follows_fault: bool,
    /// Its type's limit of [hops](super::hops), and how many of them its newest part had left here.
    pub hops: Option<u8>,
    pub hops_left: u8,
    expiry_margin: Duration,
    /// In order. Superseded parts stay a moment, because they show how long a neighbour has gone without.
    pub parts: VecDeque<Held>,
    /// How long a listener may go on acknowledging a part by its low bits, and the oldest part that was here at two
    /// moments so far apart, with the time of the second.
    recent_time: Duration,
    were_oldest: ([u64; 2], Time),
    /// The parts that have arrived or are dead.
    done: RangeSet<u64>,
    bounds: FeedBounds,
    /// For each key of a `latest` type, its highest version and the first part of that.
    newest: BTreeMap<String, (u64, u64)>,
    sweeper: Sweeper<String>,
    pub bases: Bases,
    /// The first parts of the records that were logged just behind a hole.
    pub logged_early: BTreeSet<u64>,
    /// The first parts of the [restored copies](super::confirm) behind a hole, each with the time by which all before it is dead.
    pub dying_holes: BTreeMap<u64, Time>,
    /// The first part after the [survivors](super::survivors) that are here.
    pub survivors_end: u64,
    /// The first part after those that came in [symbols](super::parity).
    pub symbols_end: u64,
    /// The last time at which its boot is known to have run: the birth of its youngest part, or its start.
    pub youngest: i64,
    /// When its first part came, and its last.
    pub opened: Time,
    pub updated: Time,
    /// Until when another feed is likely to go on bringing the same values.
    pub yields_until: Time,
    /// For each node, what it last said that it has.
    pub acks: Vec<FeedAck>,
    /// Who knows what this node has.
    pub told: Tellings,
    pub focus: Focus,
    pub orphans: Orphans,
    /// The superseded parts of a stream that are kept as [old copies](super::old_copies).
    pub old_copies: RangeSet<u64>,
    /// For each link: what was sent on it until then had arrived or been lost when its node last spoke.
    pub covers: PerLink<Time>,
    /// For each link, when a part was last sent on it.
    pub sent: PerLink<Time>,
    /// For each [line](Held::line) and node, the version that was last relayed within its hearing.
    relayed: BTreeMap<(u64, NodeId), Relay>,
    /// The first parts of whole `all` records that have not been posted, with their identities and the boots that they name.
    pub waiting: BTreeMap<u64, (RecordId, Option<EarlierBoots>)>,
    /// The first parts of relayed values that may be shown only on their origin's word.
    pub unshown: Vec<u64>,
}

/// What every frame asks of every feed. It follows from the parts, which are seldom in the processor's cache.
#[derive(Debug, Default, PartialEq)]
struct FeedBounds {
    oldest: u64,
    frontier: u64,
    top: u64,
}

/// A version, by its first part, and when the first and the last of its parts were relayed.
#[derive(Clone, Copy)]
pub struct Relay {
    pub first: u64,
    pub began: Time,
    last: Time,
}

pub struct Held {
    pub seq: u64,
    pub index: u64,
    pub count: u64,
    /// The sequence (for `latest`, the version) and the boot of its record, which can so be found without decoding any. A listener
    /// knows them only in the first part of a whole record. The sequence is otherwise 0.
    pub record_seq: u64,
    pub record_boot: BootId,
    /// A form that stands alone.
    pub coding: Coding,
    pub bytes: Bytes,
    /// The plain record, if it may be sent as a delta: every node can then hold it as one part.
    pub record: Option<Bytes>,
    /// The earliest that it can have been written, in microseconds of our clock, and how much later that may have been.
    pub born: i64,
    pub doubt: Duration,
    /// From when its deadline counts: its birth, or that of the oldest version that was skipped for it.
    pub since: Time,
    pub expires: Time,
    pub arrived: Time,
    /// When a copy was first sent or heard.
    pub aired: Time,
    /// How many copies of it this node has sent or heard.
    pub copies: u8,
    /// The same for all versions of a key.
    pub line: u64,
    pub superseded: bool,
    /// Whether a copy of its record is in the log.
    pub saved: bool,
    /// For each link, when the last copy was sent on it.
    pub sent: PerLink<Time>,
}

impl Held {
    pub fn is_live(&self, now: Time) -> bool {
        !self.superseded && self.expires > now
    }

    /// The first part of its record.
    pub fn first(&self) -> u64 {
        self.seq - self.index
    }

    pub fn born_at(&self) -> Time {
        Time(self.born.max(0) as u64)
    }

    /// Whether it can still arrive in time.
    pub fn is_young(&self, now: Time) -> bool {
        now < self.born_at() + LAST_CALL
    }
}

impl Feed {
    pub fn new(schema: &Schema, kind: TypeId, origin: NodeId, boot: BootId, is_own: bool) -> Self {
        let (def, team_size) = (&schema[kind], schema.team.nodes.len());
        Self {
            kind,
            origin,
            boot,
            is_latest: def.policy == Policy::Latest,
            is_own,
            is_current: false,
            has_spoken: false,
            is_relayed: false,
            is_lasting: schema.is_lasting(kind),
            has_survived: false,
            heir: None,
            drained: NodeSet::EMPTY,
            has_ended: false,
            follows: BTreeSet::new(),
            follows_fault: false,
            hops: def.limits.and_then(|limits| limits.hops),
            hops_left: 0,
            expiry_margin: def.limits.map_or(Duration::ZERO, |limits| limits.expiry / EXPIRY_MARGIN_DIVISOR),
            parts: VecDeque::new(),
            recent_time: def.limits.map_or(NEAR_TIME, |limits| NEAR_TIME.min(limits.expiry + DEADLINE)),
            were_oldest: ([u64::MAX; 2], Time::ZERO),
            done: RangeSet::new(),
            bounds: FeedBounds::default(),
            newest: BTreeMap::new(),
            sweeper: Sweeper::default(),
            bases: Bases::default(),
            logged_early: BTreeSet::new(),
            dying_holes: BTreeMap::new(),
            survivors_end: 0,
            symbols_end: 0,
            youngest: i64::MIN,
            opened: Time::NEVER,
            updated: Time::ZERO,
            yields_until: Time::ZERO,
            acks: vec![FeedAck::default(); team_size],
            told: Tellings::default(),
            focus: Focus::default(),
            orphans: Orphans::default(),
            old_copies: RangeSet::new(),
            covers: PerLink::filled(&schema.team, Time::ZERO),
            sent: PerLink::filled(&schema.team, Time::ZERO),
            relayed: BTreeMap::new(),
            waiting: BTreeMap::new(),
            unshown: Vec::new(),
        }
    }

    /// Takes what this node's last boot had of it, without what that knew of teammates.
    pub fn take_parts_of(&mut self, mut old: Self) {
        old.parts.iter_mut().for_each(|part| part.sent.clone_from(&self.sent));
        let (acks, covers, sent) = (self.acks.clone(), self.covers.clone(), self.sent.clone());
        let (bases, told, relayed, unshown) = Default::default();
        // A revision may have changed the type's number and its `hops`.
        let (kind, hops) = (self.kind, self.hops);
        let hops_left = old.hops_left.min(hops.map_or(0, |hops| hops - 1));
        old.waiting.values_mut().for_each(|(id, _)| id.kind = kind);
        *self = Self { kind, hops, hops_left, acks, covers, sent, bases, told, relayed, unshown, ..old };
    }

    /// Looks at the newest parts, where nearly all changes are.
    pub fn check_invariants(&self) {
        assert!(self.hops.is_none_or(|hops| self.hops_left < hops), "a part has gained hops on its way");
        assert_eq!(self.bounds, self.find_bounds());
        let Some(last) = self.parts.back() else { return };
        assert!(
            self.parts.iter().nth_back(1).is_none_or(|before| before.seq < last.seq),
            "parts are out of order"
        );
        assert!(last.seq < self.top() && last.index < last.count, "part {} is not accounted for", last.seq);
        assert!(
            !matches!(last.coding, Coding::Base | Coding::Delta { .. }),
            "a held part does not stand alone"
        );
    }

    /// Whether it is acknowledged and sent. A stream's earlier boot is only if its origin may have lost it in a power cut.
    pub fn is_active(&self) -> bool {
        (self.is_current || self.is_latest || self.is_lasting) && !self.parts.is_empty()
    }

    /// Whether its boot is not the origin's, but stands for that of a node which has [logged](super::confirm) these values. It is never current.
    pub fn is_copied(&self) -> bool {
        self.top() >= FIRST_COPIED_PART
    }

    /// Whether a hole may stay for as long as its values live, and so must hide no later one. Only its writer can say that a hole is dead.
    pub fn has_lasting_holes(&self) -> bool {
        self.is_lasting && self.is_latest
    }

    /// Whether it is a lasting stream with a hole that nobody is filling.
    pub fn is_stuck(&self, now: Time) -> bool {
        self.is_lasting && !self.is_latest && self.frontier() < self.top() && now > self.updated + PATIENCE
    }

    /// Whether its origin has restarted, and so will not send it any more.
    pub fn is_outlived(&self, links: &Links) -> bool {
        !self.is_current || links.heard.contains(self.origin) && links.session(self.origin).boot != self.boot
    }

    /// Whether `node` takes its parts.
    pub fn is_for(&self, links: &Links, node: NodeId) -> bool {
        self.is_of_use_to(links, node) && self.is_within_hops(links, node)
    }

    /// The same at any distance. An origin takes back the lasting records of its earlier boots, which it may have lost: all
    /// values, and a stream that its survivors do not replace.
    pub fn is_of_use_to(&self, links: &Links, node: NodeId) -> bool {
        !self.has_survived
            && (node != self.origin
                || self.is_lasting
                    && self.heir != Some(links.session(node).boot)
                    && links.session(node).boot != self.boot)
    }

    /// What stands for its boot in a frontier.
    pub fn boot_bits(&self) -> u32 {
        self.boot.to_u64() as u32
    }

    /// One more than the newest part.
    pub fn top(&self) -> u64 {
        self.bounds.top
    }

    pub fn frontier(&self) -> u64 {
        self.bounds.frontier
    }

    fn find_bounds(&self) -> FeedBounds {
        let [frontier, top] =
            [self.done.get(&0), self.done.last()].map(|done| done.map_or(0, |done| done.end));
        FeedBounds { oldest: self.parts.front().map_or(top, |part| part.seq), frontier, top }
    }

    /// Notes that what this node has of it has changed.
    fn note_change(&mut self) {
        self.bounds = self.find_bounds();
        self.told.change();
    }

    pub fn islands(&self) -> impl Iterator<Item = &Range<u64>> {
        self.done.iter().filter(|range| range.start > 0)
    }

    /// The oldest part that is here, or that was so lately that a listener may still hold it.
    pub fn oldest_recent(&self) -> u64 {
        self.were_oldest.0.into_iter().fold(self.bounds.oldest, u64::min)
    }

    /// Whether a part has arrived or is dead.
    pub fn has(&self, seq: u64) -> bool {
        self.done.contains(&seq)
    }

    /// Whether a part is here.
    pub fn holds(&self, seq: u64) -> bool {
        self.parts.get(self.position(seq)).is_some_and(|part| part.seq == seq)
    }

    /// The index of the first part from `seq` on.
    pub fn position(&self, seq: u64) -> usize {
        match self.parts.back() {
            Some(last) if seq < self.top() && last.seq >= seq => {
                // The newest parts seldom have a hole among them.
                let guess = (self.parts.len() as u64 - 1).saturating_sub(last.seq - seq) as usize;
                if self.parts[guess].seq == seq {
                    guess
                } else {
                    self.parts.partition_point(|part| part.seq < seq)
                }
            }
            _ => self.parts.len(),
        }
    }

    fn get_mut(&mut self, seq: u64) -> Option<&mut Held> {
        let position = self.position(seq);
        self.parts.get_mut(position).filter(|part| part.seq == seq)
    }

    pub fn insert(&mut self, part: Held) {
        self.done.insert(part.seq..part.seq + 1);
        self.focus.note(part.seq);
        self.opened = self.opened.min(part.arrived);
        (self.youngest, self.updated) = (self.youngest.max(part.born), part.arrived);
        self.parts.insert(self.position(part.seq), part);
        self.note_change();
    }

    /// Notes that the newest record is a survivor. Those come once, and faster than sweeps should go.
    pub fn note_own_survivor(&mut self) {
        self.survivors_end = self.top();
        self.sweeper.ignore_growth();
    }

    /// Notes the identity of the whole record that starts with part `first`.
    pub fn identify(&mut self, first: u64, id: RecordId) {
        if let Some(part) = self.get_mut(first) {
            (part.record_boot, part.record_seq) = (id.boot, id.seq);
        }
    }

    /// Takes what another copy of a part shows of its age.
    pub fn tighten(&mut self, copy: &Held) {
        if let Some(part) = self.get_mut(copy.seq).filter(|part| part.born < copy.born) {
            (part.born, part.doubt, part.expires) = (copy.born, copy.doubt, copy.expires);
        }
    }

    /// Notes that nobody needs these parts any more.
    pub fn bury(&mut self, dead: Range<u64>) {
        if dead.is_empty() {
            return;
        }
        // `all` records die early when they are sent again behind survivors. The old copies have holes between
        // them that look filled, so they are neither posted nor relayed.
        if !self.is_latest {
            self.keep_old_copies(&dead);
            let held = self.position(dead.start)..self.position(dead.end);
            self.parts.range_mut(held).for_each(|part| part.superseded = true);
            self.waiting.extract_if(dead.clone(), |_, _| true).for_each(drop);
        }
        if self.done.get(&dead.start).is_none_or(|done| done.end < dead.end) {
            // A value that can no longer become whole is not relayed, and so must not keep a listener's frontier back.
            for index in self.position(dead.start).saturating_sub(1)..self.position(dead.end) {
                let first = self.parts[index].first();
                if self.is_latest
                    && first + self.parts[index].count > dead.start
                    && self.record_at(first).is_none()
                {
                    let start = self.position(first);
                    self.parts.range_mut(start..=index).for_each(|part| part.superseded = true);
                }
            }
            self.done.insert(dead);
            self.note_change();
        }
    }

    /// Those of some parts that have neither arrived nor died.
    pub fn holes<'a>(&'a self, parts: &'a Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.done.gaps(parts)
    }

    /// Notes that those of some parts that have not arrived are dead.
    pub fn fill_holes(&mut self, parts: Range<u64>) {
        for hole in self.holes(&parts).collect::<Vec<_>>() {
            self.bury(hole);
        }
    }

    /// The part from which on all have arrived or are dead, up to `seq`.
    pub fn known_from(&self, seq: u64) -> u64 {
        self.done.get(&seq).map_or(seq, |range| range.start)
    }

    pub fn note_sent(&mut self, seq: u64, links: &Links, listeners: NodeSet, now: Time) {
        listeners.iter().for_each(|node| self.sent[links.link_to(node)] = now);
        if let Some(part) = self.get_mut(seq) {
            (part.aired, part.copies) = (part.aired.min(now), part.copies.saturating_add(1));
            listeners.iter().for_each(|node| part.sent[links.link_to(node)] = now);
        }
    }

    /// Notes that a node other than its origin has sent a part.
    pub fn note_relayed(&mut self, seq: u64, listeners: NodeSet, now: Time) {
        if self.is_latest
            && let Some((line, first)) = self.get_mut(seq).map(|part| (part.line, part.first()))
        {
            for node in listeners.iter() {
                let before = self.relayed.get(&(line, node)).filter(|before| before.first == first);
                let began = before.map_or(now, |before| before.began);
                self.relayed.insert((line, node), Relay { first, began, last: now });
            }
        }
    }

    /// The version of a part's key that was last relayed to `node`.
    pub fn last_relayed(&self, part: &Held, node: NodeId) -> Option<Relay> {
        self.relayed.get(&(part.line, node)).copied()
    }

    /// Whether a part is of a version of several that is being relayed, and so is wanted even if it is superseded.
    pub fn is_begun(&self, part: &Held) -> bool {
        is_begun(&self.relayed, part)
    }

    /// The indices of the record that starts with part `first`, if all of it is here.
    pub fn record_at(&self, first: u64) -> Option<Range<usize>> {
        let start = self.position(first);
        let head = self.parts.get(start).filter(|part| part.seq == first && part.index == 0)?;
        let end = start.checked_add(usize::try_from(head.count).ok()?)?;
        self.parts.get(end - 1).filter(|last| last.seq == first + head.count - 1).map(|_| start..end)
    }

    /// Whether the record that starts with part `first` is here, and nothing has superseded it.
    pub fn sends(&self, first: u64) -> bool {
        self.record_at(first).is_some_and(|parts| !self.parts[parts.start].superseded)
    }

    /// The plain bytes of a whole record.
    pub fn open(&self, parts: Range<usize>) -> Option<Bytes> {
        let first = &self.parts[parts.start];
        let joined = || match parts.len() {
            1 => first.bytes.clone(),
            _ => self.parts.range(parts).flat_map(|part| part.bytes.iter().copied()).collect(),
        };
        first.record.clone().or_else(|| coding::open(first.coding, joined()))
    }

    /// Notes a whole `latest` record that starts with part `first`. It supersedes the version before, or is superseded.
    pub fn note_version(&mut self, record: &Record, first: u64) {
        let Some(newest) = self.newest.get_mut(&record.key) else {
            self.newest.insert(record.key.clone(), (record.version, first));
            return;
        };
        let ((_, older), newer) =
            ((record.version, first).min(*newest), (record.version, first).max(*newest));
        *newest = newer;
        if older != newer.1 {
            self.supersede(older, newer.1);
        }
    }

    /// The highest version of a key that is here, and its first part.
    pub fn newest(&self, key: &str) -> Option<(u64, u64)> {
        self.newest.get(key).copied()
    }

    /// The same, for a key as a probe names it.
    pub fn newest_named(&self, name: &ShortKey) -> Option<(u64, u64)> {
        match name {
            ShortKey::Whole(key) => self.newest(key),
            ShortKey::Hash(hash) => {
                self.newest(self.newest.keys().find(|key| ShortKey::hash_of(key) == Some(*hash))?)
            }
        }
    }

    /// The highest version of a key that is here, and when it expires.
    pub fn newest_until(&self, key: &str) -> Option<(u64, Time)> {
        let (version, first) = self.newest(key)?;
        Some((version, self.record_at(first).map_or(Time::ZERO, |parts| self.parts[parts.start].expires)))
    }

    /// Notes that another feed has this version of a key, which lives until about then.
    pub fn supersede_until(&mut self, now: Time, key: &str, heir: (u64, Time)) {
        if let Some((version, first)) = self.newest(key).filter(|_| self.newest_until(key) <= Some(heir)) {
            if version == heir.0 && self.sends(first) {
                self.yields_until = now + PATIENCE;
            }
            self.supersede(first, first);
        }
    }

    fn supersede(&mut self, first: u64, heir: u64) {
        let Some(parts) = self.record_at(first) else { return };
        let line = self.parts[parts.start].line;
        self.parts.range_mut(parts).for_each(|part| part.superseded = true);
        if let Some(parts) = self.record_at(heir) {
            self.parts.range_mut(parts).for_each(|part| part.line = line);
        }
    }

    /// Whether a part has expired, and no better bound on its age would make it worth having.
    pub fn is_past_hope(&self, now: Time, part: &Held) -> bool {
        now >= part.expires + part.doubt.saturating_sub(self.expiry_margin)
    }

    /// The whole record that ends just before part `first`.
    fn record_before(&self, first: u64) -> Option<RecordId> {
        let last =
            self.parts.get(self.position(first).checked_sub(1)?).filter(|last| last.seq + 1 == first)?;
        let head = &self.parts[self.record_at(last.first())?.start];
        (!head.superseded && head.record_seq > 0).then(|| self.id_of(head))
    }

    /// The whole record that starts with `head`.
    pub fn id_of(&self, head: &Held) -> RecordId {
        RecordId { kind: self.kind, origin: self.origin, boot: head.record_boot, seq: head.record_seq }
    }

    /// Takes the next whole `all` record that nothing precedes which may yet come, or that directly follows one which `is_posted`, and gives its first part.
    ///
    /// One that may only seem to have expired while it waited is forgotten, so that it is sent again.
    pub fn next_in_order(&mut self, now: Time, is_posted: impl Fn(RecordId) -> bool) -> Option<u64> {
        let (&first, (id, earlier)) = self.waiting.first_key_value()?;
        let is_next = || {
            predecessor(*id, earlier.as_ref())
                .into_iter()
                .chain(self.record_before(first))
                .chain([*id])
                .any(&is_posted)
        };
        if first >= self.frontier() && !is_next() && !(self.has_ended && self.is_stuck(now)) {
            return None;
        }
        self.waiting.pop_first();
        if let Some(parts) = self.record_at(first)
            && self
                .parts
                .range(parts.clone())
                .all(|part| part.expires <= now && !self.is_past_hope(now, part))
        {
            self.forget(parts);
            return None;
        }
        Some(first)
    }

    /// Forgets the values that have not been shown, so that they are sent again.
    pub fn forget_unshown(&mut self) {
        for first in std::mem::take(&mut self.unshown) {
            if let Some(parts) = self.record_at(first).filter(|parts| !self.parts[parts.start].superseded) {
                self.forget(parts);
            }
        }
    }

    /// Stops acknowledging the dropped parts of a value that its origin still asks about. They were dropped for a copy in the feed
    /// of another boot, which only seemed to be the later.
    pub fn want_again(&mut self, first: u64) {
        let count = self.get_mut(first).map_or(1, |head| head.count);
        let dropped = (first..first.saturating_add(count)).find(|seq| self.get_mut(*seq).is_none());
        if let Some(seq) = dropped.filter(|seq| self.is_latest && self.has(*seq)) {
            self.done.remove(seq..seq + 1);
            self.focus.note(seq);
            self.note_change();
        }
    }

    /// Stops acknowledging those of some parts that are not here.
    pub fn need_again(&mut self, parts: Range<u64>) {
        let held = self.parts.range(self.position(parts.start)..self.position(parts.end));
        let held: RangeSet<_> = held.map(|part| part.seq..part.seq + 1).collect();
        for missing in held.gaps(&parts) {
            self.focus.note(missing.start);
            self.done.remove(missing);
            self.note_change();
        }
    }

    fn forget(&mut self, parts: Range<usize>) {
        self.focus.note(self.parts[parts.start].seq);
        self.parts.drain(parts).for_each(|part| self.done.remove(part.seq..part.seq + 1));
        self.note_change();
    }

    /// Forgets the records whose first parts are `is_unwanted`.
    pub fn forget_records(&mut self, is_unwanted: impl Fn(&Held) -> bool) {
        let mut end = 0;
        self.parts.retain(|part| {
            if part.index == 0 && is_unwanted(part) {
                end = part.seq + part.count;
                self.done.remove(part.seq..end);
                self.waiting.remove(&part.seq);
            }
            part.seq >= end
        });
        self.parts.shrink_to_fit();
        self.note_change();
    }

    /// Drops the parts that have expired by anybody's clock, or were superseded a while ago.
    pub fn sweep(&mut self, now: Time) {
        let ([_, last], noted_at) = self.were_oldest;
        if now >= noted_at + self.recent_time {
            self.were_oldest = ([last, self.parts.front().map_or(self.top(), |part| part.seq)], now);
        }
        if let Some((end, _)) = self.dying_holes.extract_if(.., |_, dead_at| *dead_at <= now).last() {
            self.fill_holes(0..end);
        }
        self.relayed.retain(|_, relay| now < relay.last + RELAY_PATIENCE);
        self.parts.retain(|part| {
            now < part.expires + part.doubt
                && (!part.superseded
                    || now < part.arrived + DEADLINE
                    || is_begun(&self.relayed, part)
                    || self.old_copies.contains(&part.seq))
        });
        self.bounds = self.find_bounds();
        let oldest = self.parts.front().map_or(u64::MAX, |part| part.seq);
        self.waiting = self.waiting.split_off(&oldest);
        self.logged_early = self.logged_early.split_off(&oldest);
        self.unshown.retain(|first| *first >= oldest);
        if self.old_copies.first().is_some_and(|parts| parts.start < oldest) {
            self.old_copies.remove(0..oldest);
        }
        self.sweeper.retain(&mut self.newest, |_, (_, first)| *first >= oldest);
    }

    /// What the part at `index` tells of those before its record: that all before the first number are dead, and all
    /// from the second on.
    pub fn dead_around(&self, now: Time, index: usize) -> (u64, u64) {
        let part = &self.parts[index];
        let first = part.seq - part.index;
        // A young version of another key is left open, so that the listener goes on showing that it lacks that key.
        let is_open = |other: &&Held| match other.superseded {
            true if part.superseded && self.is_old_copy(other) => !self.is_past_hope(now, other),
            true => {
                self.is_latest && other.line != part.line && (other.is_young(now) || self.is_begun(other))
            }
            false => !self.is_past_hope(now, other),
        };
        let mut open = self.parts.range(..self.position(first)).filter(is_open).map(|other| other.seq);
        let (oldest, newest) = (open.clone().next(), open.next_back());
        let known_from = self.known_from(part.seq).min(first);
        (oldest.unwrap_or(first).min(self.frontier()), newest.map_or(0, |seq| seq + 1).max(known_from))
    }

    /// The parts that `node` has not acknowledged, with their indices.
    pub fn lacking(&self, node: NodeId) -> impl DoubleEndedIterator<Item = (usize, &Held)> {
        self.lacking_from(node, 0)
    }

    /// The same from part `start` on.
    pub fn lacking_from(&self, node: NodeId, start: u64) -> impl DoubleEndedIterator<Item = (usize, &Held)> {
        self.lacking_within(node, start, u64::MAX)
    }

    fn lacking_within(
        &self,
        node: NodeId,
        start: u64,
        end: u64,
    ) -> impl DoubleEndedIterator<Item = (usize, &Held)> {
        let ack = &self.acks[node.index()];
        let holes = (0..=ack.islands.len()).map(|place| ack.hole(place));
        let indices = holes
            .flat_map(move |hole| self.position(hole.start.max(start))..self.position(hole.end.min(end)));
        counted(indices).map(|index| (index, &self.parts[index]))
    }

    /// The end of the parts whose records `node` or its subscribers may have had, before a restart of its own or of their origin.
    pub fn had_end(&self, node: NodeId) -> u64 {
        self.survivors_end.max(self.acks[node.index()].met_top)
    }

    /// The parts from which on a stream may be owed to `node` in order. New records do not wait for those that it may have had.
    pub fn starts(&self, now: Time, node: NodeId) -> impl Iterator<Item = u64> + use<> {
        let new = Some(self.had_end(node)).filter(|end| self.acks[node.index()].frontier < *end);
        [new.and_then(|end| self.stretch_start(now, node, end)).unwrap_or(0)].into_iter().chain(new)
    }

    /// A node that has missed any of those has missed the last. So those go first, in stretches that double.
    fn stretch_start(&self, now: Time, node: NodeId, end: u64) -> Option<u64> {
        let (_, last) = self.lacking_within(node, 0, end).rfind(|(_, part)| part.is_live(now))?;
        let length = (end - last.seq).next_power_of_two().max(FIRST_STRETCH_PARTS);
        (length <= (end - self.parts.front()?.seq) / STRETCH_DIVISOR).then(|| end - length)
    }

    /// Whether a part may be sent on. Only a whole version shows which key it is of.
    pub fn can_pass_on(&self, part: &Held) -> bool {
        !self.is_latest || part.count == 1 || self.record_at(part.first()).is_some()
    }

    /// The living parts from `start` on that `node` has not acknowledged, and that this node can send it.
    pub fn owed(&self, now: Time, node: NodeId, start: u64) -> impl Iterator<Item = (usize, &Held)> {
        self.lacking_from(node, start).filter(move |(_, part)| part.is_live(now) && self.can_pass_on(part))
    }

    /// The parts that `node` has, but must get again to learn that a hole before them is dead.
    pub fn closing(&self, now: Time, node: NodeId) -> impl Iterator<Item = (usize, &Held)> {
        let ack = &self.acks[node.index()];
        ack.islands.iter().enumerate().filter_map(move |(place, island)| {
            let indices = self.position(island.start)..self.position(island.end);
            let (index, part) = counted(indices)
                .map(|index| (index, &self.parts[index]))
                .find(|(_, part)| part.is_live(now))?;
            // A hole in its own record is not dead.
            (part.first() >= island.start && self.dead_around(now, index).1 <= ack.hole(place).start)
                .then_some((index, part))
        })
    }

    /// Whether `node` has yet to acknowledge a part.
    pub fn is_needed(&self, seq: u64, node: NodeId) -> bool {
        !self.acks[node.index()].covers(seq..seq + 1)
    }

    /// Whether `node` is sure to have these parts, or to know that they are dead. Other feeds' islands may have been joined.
    pub fn is_acknowledged(&self, parts: Range<u64>, node: NodeId) -> bool {
        let ack = &self.acks[node.index()];
        parts.end <= ack.frontier || self.has_lasting_holes() && ack.covers(parts)
    }

    /// Whether the node of a `link` has given its acknowledgement since the last copy of `part` should have reached it.
    pub fn is_denied(&self, part: &Held, link: LinkId) -> bool {
        part.sent[link] < self.covers[link]
    }
}

fn is_begun(relayed: &BTreeMap<(u64, NodeId), Relay>, part: &Held) -> bool {
    let versions = (part.line, NodeId(0))..=(part.line, NodeId(u8::MAX));
    part.count > 1 && relayed.range(versions).any(|(_, relay)| relay.first == part.first())
}

//! The wants of this node's applications: their streams, and the one list that the team is told.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rille_bulk::encode_wants;
use rille_store::{PAGE_BYTES, PAGE_KEYS, Section};
use rille_types::{NodeId, Time, TypeId, Version};
use rille_wire::key::{first_key, prefix_of};

use super::Node;
use super::read::deletion;
use super::write::check_name;
use crate::{Deferred, Keys, Notice, Refusal, SubscriptionId, Values, Want, Wanted};

/// The most keys and prefixes that a node wants at once, and their most bytes with the names of their types.
const MOST_ENTRIES: usize = 256;
const MOST_BYTES: usize = 4096;
/// For this long after a start teammates go on with the last boot's list, while its clients connect again.
const REOPENING: Duration = Duration::from_secs(10);
/// A list that has only shrunk waits this long, since one fetch often follows another.
const LINGER: Duration = Duration::from_millis(500);
/// For this long after a want is opened, received bytes are saved at once. By then its list has reached the neighbours.
const FRESH: Duration = Duration::from_millis(250);
/// The gap between two lists is at least this many times the airtime of the first.
const AIR_PARTS: u32 = 20;
/// How far the saved number is ahead of the last list's.
const NUMBERS_AHEAD: u64 = 1024;
/// A clock beyond this is wrong, and its number might not fit in a frame.
const LAST_WALL_MS: u64 = 1 << 42;
/// Beyond so many changed keys that its client has yet to read, a stream forgets which they are, and reads all once more.
const MOST_CHANGED: usize = 16 * PAGE_KEYS;
/// How many keys one answer looks at, give or take a page.
const MOST_LOOKS: usize = 4 * PAGE_KEYS;

pub struct OpenWants {
    streams: BTreeMap<SubscriptionId, WantStream>,
    /// The checksum of their list, and that of an empty one.
    checksums: [u32; 2],
    /// From when the team is to be told of a change, and from when it may be.
    due: Time,
    rested_at: Time,
    /// When the last one was opened.
    opened_at: Time,
    /// That of this boot's last list.
    last_number: Option<u64>,
}

struct WantStream {
    kind: TypeId,
    wanted: Wanted,
    /// What has yet to be read for the first time, and the keys that have changed.
    unread: VecDeque<Keys>,
    changed: BTreeSet<String>,
    /// Whether those were too many.
    has_overflowed: bool,
    /// The keys whose values are damaged, or cannot be read just now.
    unreadable: BTreeSet<String>,
    /// For each key, the highest version and origin that its client has seen, and whether this stream has given that.
    seen: BTreeMap<String, (WantRank, bool)>,
    /// The deleted prefixes whose keys have yet to be taken out of that, each with its version and the key to go on from.
    deleted: VecDeque<(String, Version, String)>,
}

impl WantStream {
    fn note_changes(&mut self, keys: Vec<String>) {
        self.changed.extend(keys.into_iter().filter(|_| !self.has_overflowed));
        if self.changed.len() > MOST_CHANGED {
            (self.changed, self.has_overflowed) = (BTreeSet::new(), true);
        }
    }

    fn has_more(&self) -> bool {
        self.has_overflowed || self.changed.len() + self.unread.len() > 0
    }

    /// A pass over all keys ends before the next begins, or busy keys at its start would keep it from the others.
    fn next_keys(&mut self) -> Option<Keys> {
        if self.unread.is_empty() && std::mem::take(&mut self.has_overflowed) {
            self.unread = self.wanted.reads().collect();
        }
        self.unread.pop_front().or_else(|| self.changed.pop_first().map(Keys::One))
    }

    /// Forgets some keys that deletions in the table keep from being given again. It looks at more than one answer can add.
    fn forget_deleted(&mut self) {
        let mut left = 2 * PAGE_KEYS;
        while left > 0
            && let Some((prefix, version, from)) = self.deleted.pop_front()
        {
            let mut under = self.seen.range(from..).take_while(|(key, _)| key.starts_with(&prefix));
            let page =
                Vec::from_iter(under.by_ref().take(left).map(|(key, ((seen, _), _))| (key.clone(), *seen)));
            if let Some((next, _)) = under.next() {
                self.deleted.push_front((prefix.clone(), version, next.clone()));
            }
            left -= page.len().max(1);
            for (key, _) in page.into_iter().filter(|(_, seen)| *seen < version && version.reaches(*seen)) {
                self.seen.remove(&key);
            }
        }
    }
}

/// A version and its origin. A deletion has none, since it hides no value of its own version.
type WantRank = (Version, Option<NodeId>);

/// Whether a key is wanted, or stands for a prefix that has wanted keys.
fn bears_on(wanted: &Wanted, key: &str) -> bool {
    let is_under = |prefix| wanted.keys.iter().chain(&wanted.prefixes).any(|it| it.starts_with(prefix));
    wanted.covers(first_key(key)) || prefix_of(key).is_some_and(is_under)
}

impl OpenWants {
    pub fn new(now: Time) -> Self {
        let checksums = [crc32fast::hash(&encode_wants(&[])); 2];
        Self {
            streams: BTreeMap::new(),
            checksums,
            due: now + REOPENING,
            rested_at: now,
            opened_at: now,
            last_number: None,
        }
    }

    /// Whether a new want may wait for bytes that came by themselves, and whose place nobody will tell.
    pub fn is_fresh(&self, now: Time) -> bool {
        !self.streams.is_empty() && now < self.opened_at + FRESH
    }

    /// One entry for each type. Older wants come first.
    fn list(&self) -> Vec<Wanted> {
        let (mut list, mut listed) = (BTreeMap::new(), BTreeSet::new());
        for WantStream { kind, wanted, .. } in self.streams.values() {
            let entry =
                list.entry(kind).or_insert_with(|| Wanted { kind: wanted.kind.clone(), ..Wanted::default() });
            entry.keys.extend(wanted.keys.iter().filter(|key| listed.insert((kind, *key, false))).cloned());
            entry
                .prefixes
                .extend(wanted.prefixes.iter().filter(|it| listed.insert((kind, *it, true))).cloned());
        }
        list.into_values().collect()
    }
}

impl Node {
    /// Has the team send some values first, until [`end_want`](Self::end_want). [`next_wanted`](Self::next_wanted) gives them.
    pub fn want(&mut self, now: Time, want: Want) -> Result<SubscriptionId, Refusal> {
        let Want { kind, keys, prefixes, floors } = want;
        self.check_application()?;
        let name = self.type_def(kind)?.name.clone();
        if !self.schema.is_bulk_latest(kind) {
            return Err(Refusal::Invalid(format!(
                "values of {name:?} cannot be wanted: that takes a `latest` type that is not time-sensitive"
            )));
        } else if keys.is_empty() && prefixes.is_empty() {
            return Err(Refusal::Invalid("a want needs a key or a prefix".into()));
        } else if self.store.retired.contains(self.store.me) {
            return Err(Refusal::Retired);
        }
        keys.iter().try_for_each(|key| check_name("a key", key))?;
        prefixes.iter().try_for_each(|prefix| check_name("a prefix", prefix))?;
        self.take_floors(now, &floors)?;
        let mut seen = BTreeMap::new();
        for floor in floors.into_iter().filter(|floor| floor.kind == kind) {
            let rank = ((floor.version.into(), Some(floor.origin)), false);
            seen.entry(floor.key).and_modify(|seen| *seen = rank.max(*seen)).or_insert(rank);
        }
        let (id, wanted) = (SubscriptionId(self.next_call().0), Wanted { kind: name, keys, prefixes });
        let (unread, (changed, unreadable, deleted)) = (wanted.reads().collect(), Default::default());
        self.wants.streams.insert(
            id,
            WantStream { kind, wanted, unread, changed, has_overflowed: false, unreadable, seen, deleted },
        );

        let list = self.wants.list();
        let (entries, bytes) = (list.iter().flat_map(Wanted::reads).count(), encode_wants(&list));
        if entries > MOST_ENTRIES || bytes.len() > MOST_BYTES {
            self.wants.streams.remove(&id);
            return Err(Refusal::OverRate(format!(
                "a node may want {MOST_ENTRIES} keys and prefixes at once, in {MOST_BYTES} bytes, and this would make \
                 {entries} in {}: want a prefix, or end another want first",
                bytes.len()
            )));
        }
        (self.wants.checksums[0], self.wants.due) = (crc32fast::hash(&bytes), now);
        self.wants.opened_at = now;
        self.follow_wants(now);
        self.follow_store(now);
        Ok(id)
    }

    /// Ends a want.
    pub fn end_want(&mut self, now: Time, want: SubscriptionId) {
        if self.wants.streams.remove(&want).is_some() {
            let was_told = self.bulk.wants.lists.checksum(self.store.me) == Some(self.wants.checksums[0]);
            self.wants.checksums[0] = crc32fast::hash(&encode_wants(&self.wants.list()));
            self.wants.due = if was_told { now + LINGER } else { self.wants.due };
        }
    }

    /// The winning values and the deletions that a want has not given yet. Slow payloads are left in `deferred`.
    /// After a `None`, [`Notice::Readable`] says when to ask again.
    pub fn next_wanted(
        &mut self,
        now: Time,
        want: SubscriptionId,
        deferred: &mut Deferred,
    ) -> Option<Values> {
        let (stream, store) = (self.wants.streams.get_mut(&want)?, &mut self.store);
        if store.has_unread_values(stream.kind) || store.may_have_shown_unentered(stream.kind) {
            return None;
        }
        let (kind, in_step) = (stream.kind, self.bulk.is_in_step(now, store, stream.kind));
        let (mut records, mut deletions, mut bytes) = (Vec::new(), Vec::new(), 0);
        let is_full = |count: usize, bytes: usize| count >= PAGE_KEYS || bytes as u64 >= PAGE_BYTES;
        let mut looks = 0;
        while !is_full(records.len() + deletions.len(), bytes + deferred.bytes())
            && looks < MOST_LOOKS
            && let Some(keys) = stream.next_keys()
        {
            let (page, mut next) = store.page_with_early(stream.kind, keys.first(), |key| keys.covers(key));
            looks += page.len().max(1);
            for keyed in page.into_iter().filter(|keyed| stream.wanted.covers(&keyed.key)) {
                if is_full(0, bytes + deferred.bytes()) {
                    next = Some(keyed.key);
                    break;
                }
                let winner = keyed.values.iter().copied().max_by_key(|value| store.rank(*value));
                let Some(value) = winner.or(keyed.tombstone) else { continue };
                let id = store[value.run].id_at(value.end);
                let rank = (value.version, winner.map(|_| id.origin));
                // A floor does not say whether it is a deletion's.
                let deleted = keyed.tombstone.map(|it| (it.version, Some(store.rank(it).1)));
                let seen = stream.seen.get(&keyed.key).filter(|seen| Some(seen.0) != deleted);
                if seen.is_some_and(|seen| *seen > (rank, false) || !value.version.reaches(seen.0.0)) {
                    continue;
                } else if winner.is_none() {
                    deletions.push(deletion(store, &keyed.key, value));
                } else if let Some(content) = store.fetch(value) {
                    let record = deferred.record(id, content);
                    bytes += record.payload.len();
                    records.push(record);
                } else {
                    stream.unreadable.insert(keyed.key);
                    continue;
                }
                stream.seen.insert(keyed.key, (rank, true));
            }
            let on_page = |key: &str| keys.covers(key) && next.as_deref().is_none_or(|next| key < next);
            for (key, it) in store.prefix_deletions(kind, keys.first(), on_page) {
                if stream.seen.get(&key).is_none_or(|((seen, _), _)| *seen < it.version) {
                    deletions.push(deletion(store, &key, it));
                    let prefix = first_key(&key);
                    stream.deleted.push_back((prefix.into(), it.version, prefix.into()));
                    stream.seen.insert(key, ((it.version, None), true));
                }
            }
            keys.from(next).into_iter().for_each(|rest| stream.unread.push_front(rest));
        }
        stream.forget_deleted();
        self.notices.extend((looks >= MOST_LOOKS).then_some(Notice::Readable(want)));
        self.follow_store(now);
        let (is_any, level_with) = (records.len() + deletions.len() > 0, self.bulk.level.ages(now, kind));
        is_any.then_some(Values {
            records,
            deletions,
            conflicts: Vec::new(),
            next: None,
            in_step,
            level_with,
        })
    }

    /// Has the streams try again what they could not read.
    pub(super) fn retry_wants(&mut self) {
        for (id, stream) in &mut self.wants.streams {
            stream.changed.append(&mut stream.unreadable);
            if stream.has_more() {
                self.notices.push_back(Notice::Readable(*id));
            }
        }
    }

    /// Passes changed values on to the streams and to teammates' wants, and tells the team of a changed list.
    pub(super) fn follow_wants(&mut self, now: Time) {
        let [open, empty] = self.wants.checksums;
        let changes = self.store.early.take_changes(open != empty || self.bulk.wants.has_askers());
        for (id, stream) in &mut self.wants.streams {
            let was_dry = !stream.has_more();
            let wanted =
                changes.iter().filter(|(kind, key)| *kind == stream.kind && bears_on(&stream.wanted, key));
            let keys = Vec::from_iter(wanted.map(|(_, key)| first_key(key).to_owned()));
            stream.note_changes(keys);
            self.notices.extend((was_dry && stream.has_more()).then_some(Notice::Readable(*id)));
        }
        let is_asking = open != empty && !self.store.has_too_much_early();
        let told = self.bulk.wants.lists.checksum(self.store.me).unwrap_or(empty);
        if told != (if is_asking { open } else { empty }) && self.wants.due.max(self.wants.rested_at) <= now {
            let list = if is_asking { self.wants.list() } else { Vec::new() };
            let airtime = self.links.intervals.base_rate.bytes_time(encode_wants(&list).len());
            self.wants.rested_at = now + self.links.intervals.claims_gap.max(airtime * AIR_PARTS);
            let number = self.next_list_number(now);
            let (bulk, cx) = self.bulk(now);
            bulk.wants.publish(&cx, number, list);
        }
        let (bulk, cx) = self.bulk(now);
        bulk.tend_wants(&cx, &changes);
    }

    /// A number above those of this node's earlier lists, which absent teammates may still hold. The disk keeps one that is well
    /// ahead, and the wall clock stands in for a disk that is lost.
    fn next_list_number(&mut self, now: Time) -> u64 {
        let saved = self.store.load(Section::Wants, &[]).unwrap_or(0);
        let last = self.wants.last_number.unwrap_or(self.store.wall_ms().min(LAST_WALL_MS).max(saved));
        let number =
            *self.wants.last_number.insert(last.max(self.bulk.wants.lists.number(self.store.me)) + 1);
        if saved < number + NUMBERS_AHEAD / 2 {
            self.store.save(Section::Wants, &[], &(number + NUMBERS_AHEAD));
            self.commits.within(now, Duration::ZERO);
        }
        number
    }

    /// How many wanted values are here ahead of their turn.
    pub fn early_values(&self) -> usize {
        self.store.early.count()
    }

    /// What each node wants, as far as this one knows.
    pub(super) fn wanted(&self) -> Vec<(NodeId, Wanted)> {
        let others = self.bulk.wants.lists.open().filter(|(node, _)| self.store.teammates().contains(*node));
        let lists = [(self.store.me, self.wants.list())]
            .into_iter()
            .chain(others.map(|(node, it)| (node, it.into())));
        lists.flat_map(|(node, list)| list.into_iter().map(move |wanted| (node, wanted))).collect()
    }

    pub(super) fn wants_problem(&self) -> Option<String> {
        (!self.wants.streams.is_empty() && self.store.has_too_much_early()).then(|| {
            "Wants are paused: wanted keys have changed so often that their old values take a sixteenth of the disk's room. \
             They go on when the backlog before those has arrived."
                .into()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stream() -> WantStream {
        WantStream {
            kind: TypeId(0),
            wanted: Wanted { prefixes: vec![String::new()], ..Wanted::default() },
            unread: VecDeque::new(),
            changed: BTreeSet::new(),
            has_overflowed: false,
            unreadable: BTreeSet::new(),
            seen: BTreeMap::new(),
            deleted: VecDeque::new(),
        }
    }

    #[test]
    fn an_unread_want_keeps_few_changed_keys_and_then_reads_all() {
        let mut stream = stream();
        for number in 0..3 * MOST_CHANGED {
            stream.note_changes(vec![number.to_string()]);
            assert!(stream.changed.len() <= MOST_CHANGED && stream.has_more());
        }
        assert!(matches!([stream.next_keys(), stream.next_keys()], [Some(Keys::Prefix { .. }), None]));
    }

    #[test]
    fn a_want_forgets_the_keys_that_a_prefix_deletion_removes_a_few_at_a_time() {
        let removed = (0..5 * PAGE_KEYS).map(|number| (format!("day/{number}"), 1));
        let kept = [("dawn", 1), ("day/1/rewritten", 3), ("days", 1)];
        let keys = removed.chain(kept.map(|(key, version)| (key.to_owned(), version)));
        let mut stream = WantStream {
            seen: keys.map(|(key, version)| (key, ((Version::from(version), None), true))).collect(),
            deleted: [("day/".into(), 2.into(), "day/".into())].into(),
            ..stream()
        };
        stream.forget_deleted();
        assert!(stream.seen.len() > 3 * PAGE_KEYS);
        (0..2).for_each(|_| stream.forget_deleted());
        assert!(stream.deleted.is_empty());
        assert_eq!(Vec::from_iter(stream.seen.keys()), kept.map(|(key, _)| key));
    }
}

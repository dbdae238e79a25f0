//! The current value of each key and origin, for `latest` and `none` types.
//!
//! Only durable records enter the table, so a crash never takes back what a read has shown.

use rille_log::RunNo;
use rille_types::{NodeId, TypeId};

use super::Store;
use super::reader::{Reader, Step};
use super::record::{self, Content, Decoded};
use super::table::{self, Current};
use super::values::hidden::HIDDEN;

/// The keys in one page of a scan, and the bytes after which it ends early.
pub const PAGE_KEYS: usize = 1000;
pub const PAGE_BYTES: u64 = 1 << 20;
/// How many copies of a value are followed. Damage to the table can make their list a ring.
const MOST_SPARES: usize = 8;

/// The values of some keys, and the key at which the next page starts.
pub type Page = (Vec<(String, Vec<Current>)>, Option<String>);

impl Store {
    /// Applications' keys hold no zero byte, so this order is that of the keys.
    fn current_key(&self, kind: TypeId, key: &str, origin: NodeId) -> Vec<u8> {
        let [high, low] = self.type_numbers[kind.index()].to_be_bytes();
        [&[table::CURRENT, high, low], key.as_bytes(), &[0, origin.0]].concat()
    }

    /// A value that damage has taken for good gives way to any other, if teammates may hold one.
    pub fn current(&self, kind: TypeId, key: &str, origin: NodeId) -> Option<Current> {
        let current: Current = table::load(&self.log, &self.current_key(kind, key, origin))?;
        self.get(current.run)?;
        self.standing(current).or((!self.schema.is_bulk(kind)).then_some(current))
    }

    /// The table's keys and values from the key `first` on, with those that damage has taken.
    pub(super) fn entries(&self, kind: TypeId, first: &str) -> impl Iterator<Item = (&str, Current)> {
        let tag = self.type_key(table::CURRENT, kind);
        let entries = self.log.entries_from(&[&tag, first.as_bytes()].concat());
        entries.map_while(move |(entry, value)| {
            let rest = entry.strip_prefix(&tag[..])?;
            Some((str::from_utf8(&rest[..rest.len() - 2]).ok()?, table::decode(value)))
        })
    }

    /// Where a value in the table is now: at its place, or at a copy's if damage has taken that for good.
    pub(super) fn standing(&self, value: Current) -> Option<Current> {
        Some(value).filter(|value| !self.is_void(value)).or_else(|| self.spare(value))
    }

    /// Another place of a value that was sent more than once.
    pub(super) fn spare(&self, value: Current) -> Option<Current> {
        self.spares(value).find(|spare| self.get(spare.run).is_some() && !self.is_void(spare))
    }

    /// The places of a value's copies. Each names the next.
    fn spares(&self, value: Current) -> impl Iterator<Item = Current> {
        let next = |place: &Current| table::load(&self.log, &table::place_key(table::SPARE, *place));
        std::iter::successors(next(&value), next).take(MOST_SPARES)
    }

    fn add_spare(&mut self, first: Current, new: Current) {
        if self.spares(first).all(|spare| spare != new) {
            let last = self.spares(first).last().unwrap_or(first);
            table::save(&mut self.log, &table::place_key(table::SPARE, last), &new);
        }
    }

    fn is_void(&self, place: &Current) -> bool {
        self.log.voids(place.run).overlaps(&(place.start..place.end))
    }

    /// Every origin's value of the keys from `first` on, as long as they are `wanted`.
    pub fn page(&self, kind: TypeId, first: &str, wanted: impl Fn(&str) -> bool) -> Page {
        let (mut page, mut bytes) = (Vec::<(String, Vec<Current>)>::new(), 0);
        for (key, current) in self.entries(kind, first) {
            if key.starts_with(HIDDEN) && !first.starts_with(HIDDEN) {
                continue;
            } else if !wanted(key) {
                break;
            }
            // A value that damage has taken for good must not meet a floor, or hide another origin's.
            let Some(current) = self.get(current.run).and_then(|_| self.standing(current)) else { continue };
            let full = page.len() == PAGE_KEYS || bytes >= PAGE_BYTES;
            match page.last_mut() {
                Some((last, values)) if last == key => values.push(current),
                _ if full => return (page, Some(key.to_owned())),
                _ => page.push((key.to_owned(), vec![current])),
            }
            bytes += current.end - current.start;
        }
        (page, None)
    }

    /// Reads a current value, unless its bytes are damaged.
    pub fn fetch(&mut self, current: Current) -> Option<Content> {
        let bytes = self.read(current.run, current.start..current.end)?.into();
        match record::decode(&self[current.run].name, current.start, &bytes) {
            Decoded::Whole(content, _) => Some(content),
            _ => None,
        }
    }

    /// Enters a run's newly durable records in the table, as long as `admit` agrees. It is shown each record, its place
    /// and the value that it meets.
    pub fn apply_while(
        &mut self,
        no: RunNo,
        mut admit: impl FnMut(&mut Self, &Content, Current, Option<Current>) -> bool,
    ) {
        let name = self[no].name;
        let (mut reader, before) = (Reader::default(), self[no].applied);
        loop {
            let start = self[no].applied;
            self[no].applied = match reader.next(self, no, start) {
                Step::Record { content, end } => {
                    let new = Current { version: content.version, run: no, start, end };
                    let old = self.current(name.kind, &content.key, name.origin).filter(|old| *old != new);
                    self.raise_clock(new.version);
                    if !admit(self, &content, new, old) {
                        break;
                    }
                    tracing::trace!(?name, content.key, ?new, ?old, "value");
                    self.enter(&content, old, new);
                    end
                }
                Step::Gap { end } => end,
                Step::Wait { .. } => break,
            };
        }
        if self[no].applied != before {
            self.save_run(no);
        }
    }

    /// Enters a run's witnesses ahead of the values before them, which cannot be judged without.
    pub fn enter_witnesses(&mut self, no: RunNo) {
        let (name, mut reader, mut start) = (self[no].name, Reader::default(), self[no].applied);
        loop {
            start = match reader.next(self, no, start) {
                Step::Record { content, end } if content.key.starts_with(HIDDEN) => {
                    let new = Current { version: content.version, run: no, start, end };
                    let old = self.current(name.kind, &content.key, name.origin).filter(|old| *old != new);
                    self.enter(&content, old, new);
                    end
                }
                Step::Record { end, .. } | Step::Gap { end } => end,
                Step::Wait { .. } => return,
            };
        }
    }

    /// Whether `value` takes the place of another of its key and origin.
    pub fn outranks(&self, value: Current, other: Current) -> bool {
        let rank = |value: Current| (value.version, self[value.run].name.boot);
        rank(value) >= rank(other)
    }

    fn enter(&mut self, content: &Content, old: Option<Current>, new: Current) {
        if let Some(first) = old.filter(|old| self.may_be_copy(*old, content, new)) {
            // Neither may become void, because a peer may lack the other.
            self.add_spare(first, new);
        } else if let Some(old) = old.filter(|old| !self.outranks(new, *old)) {
            self.supersede(new, old);
        } else {
            let name = self[new.run].name;
            let entry = self.current_key(name.kind, &content.key, name.origin);
            table::save(&mut self.log, &entry, &new);
            // A superseded value is current again if it is read anew after damage has taken its successor.
            if old.is_none() && self.log.get(&table::place_key(table::STALE, new)).is_some() {
                self.log.delete(&table::place_key(table::STALE, new));
            }
            old.into_iter().for_each(|old| self.supersede(old, new));
        }
    }

    /// Whether `new` is a copy of `old`, or would lose to it only by its boot while damage hides whether it is.
    fn may_be_copy(&mut self, old: Current, content: &Content, new: Current) -> bool {
        old.version == new.version
            && self.fetch(old).map_or(!self.outranks(new, old), |first| first == *content)
    }

    /// Whether an origin has sent `value` a second time, as `content`.
    pub fn is_copy(&mut self, value: Current, content: &Content) -> bool {
        value.version == content.version && self.fetch(value).as_ref() == Some(content)
    }
}

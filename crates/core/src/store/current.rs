//! The current value of each key and origin, for `latest` and `none` types.
//!
//! Only durable records enter the table, so a crash never takes back what a read has shown.
//!
//! A superseded record becomes *void*: peers are told to skip it. That must not cost a replicated value, so a record
//! is voided only by a relay, which is a second disk for its successor, or by its origin before anybody has it or
//! after everybody has.

use rille_log::RunNo;
use rille_types::{NodeId, Policy, TypeId};

use super::Store;
use super::reader::{Reader, Step};
use super::record::{self, Content, Decoded};
use super::table::{self, Current};
use crate::wire::Ancestry;

/// The keys in one page of a scan, and the bytes after which it ends early.
const PAGE_KEYS: usize = 1000;
const PAGE_BYTES: u64 = 1 << 20;

/// The values of some keys, and the key at which the next page starts.
pub type Page = (Vec<(String, Vec<Current>)>, Option<String>);

impl Store {
    /// Keys hold no zero byte, so this order is that of the keys.
    fn current_key(&self, kind: TypeId, key: &str, origin: NodeId) -> Vec<u8> {
        let [high, low] = self.type_numbers[kind.index()].to_be_bytes();
        [&[table::CURRENT, high, low], key.as_bytes(), &[0, origin.0]].concat()
    }

    pub fn current(&self, kind: TypeId, key: &str, origin: NodeId) -> Option<Current> {
        let current: Current = table::load(&self.log, &self.current_key(kind, key, origin))?;
        self.get(current.run).map(|_| current)
    }

    /// Every origin's value of the keys from `first` on, as long as they are `wanted`.
    pub fn page(&self, kind: TypeId, first: &str, wanted: impl Fn(&str) -> bool) -> Page {
        let tag = self.type_key(table::CURRENT, kind);
        let (mut page, mut bytes) = (Vec::<(String, Vec<Current>)>::new(), 0);
        for (entry, value) in self.log.entries_from(&[&tag, first.as_bytes()].concat()) {
            let key =
                entry.strip_prefix(&tag[..]).and_then(|rest| str::from_utf8(&rest[..rest.len() - 2]).ok());
            let Some(key) = key.filter(|key| wanted(key)) else { break };
            let current: Current = table::decode(value);
            if self.get(current.run).is_none() {
                continue;
            }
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

    /// Enters a run's newly durable records in the table. Returns the values that this node must write again,
    /// because a record from a past that its disk lost has a higher version.
    pub fn apply(&mut self, no: RunNo) -> Vec<Content> {
        let mut overtaken = Vec::new();
        let own_past = self[no].name.origin == self.me && !self.is_current(no);
        if own_past && self.root_ancestry(no) == Ancestry::Unknown {
            return overtaken;
        }
        let (mut reader, before) = (Reader::default(), self[no].applied);
        loop {
            let start = self[no].applied;
            self[no].applied = match reader.next(self, no, start) {
                Step::Record { content, end } => {
                    let new = Current { version: content.version, run: no, start, end };
                    overtaken.extend(self.enter(&content.key, new, own_past));
                    end
                }
                Step::Gap { end } => end,
                Step::Wait { .. } => break,
            };
        }
        if self[no].applied != before {
            self.save_run(no);
        }
        overtaken
    }

    fn enter(&mut self, key: &str, new: Current, own_past: bool) -> Option<Content> {
        let name = self[new.run].name;
        if new.version > self.clock {
            self.clock = new.version;
            self.save_clock();
        }
        let old = self.current(name.kind, key, name.origin).filter(|old| *old != new);
        let rank = |value: Current| (value.version, self[value.run].name.boot);
        if old.is_some_and(|old| rank(old) > rank(new)) {
            self.supersede(new);
            return None;
        }
        let overtaken =
            old.filter(|old| own_past && self.written_after(*old, new)).and_then(|old| self.fetch(old));
        let entry = self.current_key(name.kind, key, name.origin);
        table::save(&mut self.log, &entry, &new);
        if let Some(old) = old {
            self.supersede(old);
        }
        overtaken
    }

    /// Whether this disk wrote `own` after it had lost the past that `found` comes from.
    fn written_after(&self, own: Current, found: Current) -> bool {
        self.is_of_this_disk(own.run, own.end) && !self.precedes((own.run, own.end), (found.run, found.start))
    }

    /// Whether a place in an own run lies on the chain that this disk is writing.
    pub fn is_of_this_disk(&self, no: RunNo, end: u64) -> bool {
        let head = table::load::<RunNo>(&self.log, &self.type_key(table::HEAD, self[no].name.kind));
        head.is_some_and(|head| self.get(head).is_some() && self.precedes((no, end), (head, u64::MAX)))
    }

    /// Whether a place, a run and an offset, comes no later than another on one chain.
    pub fn precedes(&self, (no, offset): (RunNo, u64), later: (RunNo, u64)) -> bool {
        std::iter::once(later).chain(self.ancestors(later.0)).any(|(run, len)| run == no && offset <= len)
    }

    fn supersede(&mut self, old: Current) {
        let run = &self[old.run];
        if self.schema[run.name.kind].policy != Policy::Latest {
            return;
        }
        let unsent = self.is_current(old.run) && old.start >= run.sent;
        if run.name.origin != self.me || unsent || self.acked_by_all(old.run) >= old.end {
            self.drop_superseded(old.run, old.start..old.end);
        } else {
            let key = [&[table::STALE][..], &old.run.to_be_bytes(), &old.start.to_be_bytes()].concat();
            table::save(&mut self.log, &key, &old.end);
        }
    }

    pub(super) fn drop_superseded(&mut self, no: RunNo, range: std::ops::Range<u64>) {
        // Damage may have made some of the bytes needed again.
        self.put_void(no, &range);
        self.log.void(no, range);
    }
}

//! Enters durable records in the table of current values (P4).
//!
//! Of two values of one key and origin, the higher *rank* is current: the version, and then the payload. The other is
//! [superseded](super::stale). A record of equal rank is a copy, and both stay, because a peer may lack either.

use std::cmp::Ordering;

use rille_log::RunNo;
use rille_types::{BootId, NodeId, TypeId, Version};
use rille_wire::intervals::Class;
use rille_wire::key::prefix_of;
use rille_wire::{Ancestry, RunName};

use super::EntryBudget;
use super::tombstone::{deleted_key, plain_key};
use super::versions::join;
use crate::Store;
use crate::record::{Content, is_obsolete};
use crate::runs::reader::{Reader, Step};
use crate::table::{self, Current};

/// What the table has of a new record's key.
#[derive(Default)]
struct KeyEntries {
    /// The entry of its key and origin.
    old: Option<Current>,
    /// For a value, its origin's tombstone.
    undone: Option<Current>,
    /// A tombstone that removes it.
    deleter: Option<Current>,
}

impl Store {
    /// Enters a run's newly durable records, as far as `budget` goes. This boot's own writes and copies have been limited by
    /// their commit, and must be read back at once. Returns the values that this node must write again, under these versions.
    pub fn apply(&mut self, no: RunNo, budget: &mut EntryBudget) -> Vec<Content> {
        let (mut reader, mut again, before) = (Reader::default(), Vec::new(), self[no].applied);
        let (mut is_read, is_own) = (false, self.is_current(no) || self[no].name.boot == self.proxy_boot());
        self.values.put_off.remove(&no);
        while !self.is_deferred(no) {
            let start = self[no].applied;
            let step = reader.next(self, no, start);
            let bytes = if let Step::Record { end, .. } = step { end - start } else { 0 };
            if !matches!(step, Step::Wait { .. }) && !is_own && !budget.spend(bytes) {
                self.values.put_off.insert(no);
                break;
            }
            let end = match step {
                Step::Record { content, .. } if self.is_closed_barrier(self[no].name.kind, &content) => break,
                Step::Record { content, end } if is_obsolete(&content.key) => end,
                Step::Record { content, end }
                    if !self.is_of_deleted_prefix(
                        &content,
                        Current { version: content.version.into(), run: no, start, end },
                    ) && self.must_wait_for_room(no, &content.key) =>
                {
                    break;
                }
                Step::Record { content, end }
                    if prefix_of(&content.key).is_some()
                        && !self.is_of_this_boot(no, end)
                        && self.prefix_must_wait(no, budget, &mut again) =>
                {
                    break;
                }
                Step::Record { content, .. } if self.waits_for_hold(no, &content) => break,
                Step::Record { content, .. } if self.defers_lost_past(no, content.version.into()) => break,
                Step::Record { content, end }
                    if !is_own && self.waits_for_lease(no, end, content.version.into()) =>
                {
                    break;
                }
                Step::Record { content, end } => {
                    let new = Current { version: content.version.into(), run: no, start, end };
                    if !self.try_enter(&content, new, &mut again) {
                        break;
                    }
                    end
                }
                Step::Gap { end } => {
                    if self.is_of_this_boot(no, end) {
                        self.versions.forget_pending(self[no].name.kind);
                    }
                    self.void_fragments(no, start..end);
                    end
                }
                Step::Wait { .. } => {
                    is_read = !self.has_unread_values(self[no].name.kind);
                    self.stop_waiting_for_room(no);
                    break;
                }
            };
            self.note_applied(no, end);
        }
        // These bytes are acknowledged before readers get them, or anything shows whether their deltas have bases.
        let is_late = !is_read && self[no].name.origin != self.me && self[no].applied < self[no].durable();
        self.note_unentered(no, if is_late { self[no].durable() } else { 0 });
        if self[no].applied != before {
            self.save_run(no);
            self.note_entered(no, before);
        }
        again
    }

    /// Whether a record deletes a prefix, or is removed by such a deletion. Neither waits for room.
    fn is_of_deleted_prefix(&self, Content { key, .. }: &Content, record: Current) -> bool {
        prefix_of(key).is_some() || self.prefix_deleter(self[record.run].name.kind, (key, record)).is_some()
    }

    /// Whether a record is a tombstone that would remove a held write by its provisional version.
    fn waits_for_hold(&self, no: RunNo, Content { key, version, .. }: &Content) -> bool {
        let kind = self[no].name.kind;
        let own = || {
            let entered =
                [plain_key(key), key].map(|key| self.current(kind, key, self.me).map(|value| value.version));
            self.versions.pending(kind, key).map(Version::from).or(entered.into_iter().max().flatten())
        };
        self.would_delete_held(no, key) && own() <= Some((*version).into())
    }

    /// Returns false if the record must wait.
    fn try_enter(&mut self, content: &Content, new: Current, again: &mut Vec<Content>) -> bool {
        let (RunName { kind, origin, .. }, key) = (self[new.run].name, &content.key);
        // One search of the table finds all of these.
        let (mut rivals, mut has_coarse) = (KeyEntries::default(), new.version.is_coarse());
        for (other, value) in self.entries_of_key(kind, plain_key(key)) {
            match self[value.run].name.origin == origin {
                true if other == key => rivals.old = Some(value),
                true => rivals.undone = Some(value),
                false => {}
            }
            rivals.deleter = rivals.deleter.or(self.deletes((other, value), (key, new)).then_some(value));
            has_coarse |= value.version.is_coarse();
        }
        rivals.deleter = self
            .prefix_deleter(kind, (key, new))
            .into_iter()
            .chain(rivals.deleter)
            .max_by_key(|it| self.rank(*it));
        has_coarse |= self.early.of_key(kind, plain_key(key)).any(|value| value.version.is_coarse());
        let must_wait = has_coarse && self.schema.is_bulk(kind) && self.waits_for_refining(key, new);
        if !must_wait {
            self.enter(content, new, rivals, again);
        }
        !must_wait
    }

    fn enter(
        &mut self,
        content: &Content,
        new: Current,
        KeyEntries { old, undone, deleter }: KeyEntries,
        again: &mut Vec<Content>,
    ) {
        let (RunName { kind, origin, .. }, key) = (self[new.run].name, &content.key);
        tracing::trace!(name = ?self[new.run].name, key, ?new, ?old, "value");
        if self.is_of_this_boot(new.run, new.end) {
            self.versions.entered(kind, key, content.version);
        } else if self.schema.is_bulk(kind) && self.versions.hear(origin, new.version) && origin == self.me {
            self.fall_behind();
        }
        if let Some(tombstone) = deleter {
            self.remove_older_own(key, new, again);
            self.rescue(key, new);
            return self.give_way(key, new, tombstone, again);
        }
        let order = old.map(|old| (old, self.compare(content, old)));
        if order.is_none_or(|(_, order)| order.is_none_or(Ordering::is_gt)) {
            self.set_current(kind, key, origin, Some((new, content.checksum())));
        }
        match order {
            Some((old, Some(Ordering::Greater))) => self.give_way(key, old, new, again),
            Some((old, Some(Ordering::Less))) => return self.give_way(key, new, old, again),
            Some((old, Some(Ordering::Equal))) if old != new && self.schema.is_bulk(kind) => {
                self.keep_copy(key, new)
            }
            _ => {}
        }
        if prefix_of(key).is_some() {
            // It may remove the values that wait for room, and open barriers.
            let proxies = self.runs_of(kind).filter(|(_, run)| run.ancestry == Ancestry::Proxy);
            let barred = proxies.filter(|(_, run)| run.applied < run.durable()).map(|(no, _)| no);
            self.values.put_off.extend(self.unentered(kind).chain(barred).collect::<Vec<_>>());
        }
        if let Some(deleted) = deleted_key(key) {
            if origin != self.me {
                // Teammates have dropped the bases.
                self.chains.end(kind, key);
            }
            let below = self.entries_of_key(kind, deleted).filter(|entry| self.deletes((key, new), *entry));
            for (key, value) in below.map(|(key, value)| (key.to_owned(), value)).collect::<Vec<_>>() {
                self.set_current(kind, &key, self[value.run].name.origin, None);
                self.give_way(&key, value, new, again);
            }
        } else if let Some(tombstone) = undone.filter(|_| old.is_none()) {
            // The key is back. If a value from a lost past has done that, the deletion has lost.
            again.extend(self.weigh_own_loss(key, tombstone, new));
        }
    }

    pub(super) fn give_way(&mut self, key: &str, loser: Current, winner: Current, again: &mut Vec<Content>) {
        again.extend(self.weigh_own_loss(key, loser, winner));
        let RunName { kind, origin, .. } = self[loser.run].name;
        if origin == self.me {
            self.note_original(key, loser, winner);
        }
        // Waits for a deleted value follow its tombstone, and their node need not know that one's successor.
        if self.schema.is_bulk(kind) && (origin != self[winner.run].name.origin || deleted_key(key).is_some())
        {
            self.note_skipped(loser.run, loser.end);
        }
        self.supersede(loser, winner);
    }

    /// How a record ranks against a value of its key and origin. `None` if damage hides that.
    fn compare(&mut self, content: &Content, value: Current) -> Option<Ordering> {
        let order = Version::from(content.version).cmp(&value.version);
        if order.is_ne() || prefix_of(&content.key).is_some() {
            return Some(order);
        } else if let Some(old) = self.fetch(value) {
            return Some(content.payload.cmp(&old.payload));
        }
        // A copy must not replace a value that only fails to read just now, or subscribers would get it again.
        let RunName { kind, origin, .. } = self[value.run].name;
        let mut entries = table::checked_values(&self.log, self.type_prefix(kind), &content.key);
        let (.., (_, checksum)) = entries.find(|(key, of, _)| (*key, *of) == (&content.key, origin))?;
        (self.is_intact(value) && checksum == content.checksum()).then_some(Ordering::Equal)
    }

    /// Looks for a write of this disk that loses to one from another disk of its node, which takes a silent restore or
    /// two faults. One that is surely the newer is returned to be written again. Any other is counted.
    fn weigh_own_loss(&mut self, key: &str, loser: Current, winner: Current) -> Option<Content> {
        let RunName { kind, origin, .. } = self[loser.run].name;
        if (origin, self[winner.run].name.origin) != (self.me, self.me)
            || !self.schema.is_bulk(kind)
            || loser.version.is_misranked(winner.version)
            || !self.has_overtaken(self.original(key, winner), (loser.run, loser.end))
            || self.versions.is_pending(kind, key)
        {
            return None;
        }
        // After damage, the winner may be a teammate's copy of a later write of this boot.
        let is_newer = self.is_of_this_boot(loser.run, loser.end) && !self.values.damage.has_hit_this_boot
            || self.is_fresher(loser, winner);
        let again = (is_newer && prefix_of(key).is_none()).then(|| self.fetch(loser)).flatten();
        if again.is_none() {
            tracing::warn!(
                key,
                "a value from another disk of this node has replaced one that this disk wrote"
            );
            self.values.overtaken += 1;
        }
        again.map(|content| Content {
            version: join(winner.version.refined() + 1, loser.version.refined()),
            ..content
        })
    }

    /// Whether this disk wrote the record that ends at a place, and an own `value` does not follow it.
    pub fn has_overtaken(&self, value: Current, place: (RunNo, u64)) -> bool {
        !self.is_of_this_boot(value.run, value.end)
            && !self.precedes(place, (value.run, value.end))
            && self.head(self[place.0].name.kind).is_some_and(|head| self.precedes(place, (head, u64::MAX)))
    }

    /// Whether a stream has records that neither precede a place nor follow it. If not, a copy is of one that does.
    pub fn has_other_past(&self, place: (RunNo, u64)) -> bool {
        let RunName { kind, origin, .. } = self[place.0].name;
        let runs = self.stream(kind, origin).filter(|no| self[*no].ancestry != Ancestry::Proxy);
        runs.map(|no| (no, self[no].end)).any(|end| !self.precedes(end, place) && !self.precedes(place, end))
    }

    /// Appends a copy of a value to a run of its origin that only this boot writes. Returns the copy.
    ///
    /// Without room it needs a [loan](crate::room::loans), if it `may_borrow`.
    pub fn copy_to_proxy(&mut self, value: Current, may_borrow: bool) -> Option<Current> {
        let has_room = self.has_room(Class::of(&self.schema, self[value.run].name.kind));
        let fits = |store: &Self, bytes| has_room || may_borrow && store.may_lend(bytes);
        let content = fits(self, value.end - value.start).then(|| self.fetch(value))??;
        if !fits(self, (content.key.len() + content.payload.bytes.len()) as u64) {
            return None;
        }
        let copy = self.append_to_proxy(value.run, &content);
        if !has_room {
            self.lend(copy.place());
        }
        Some(copy)
    }

    /// Names this boot's proxy runs. Under its own name, a copy of an own value would pass for a new write.
    pub fn proxy_boot(&self) -> BootId {
        BootId(self.boot.0.map(|byte| !byte))
    }

    /// This boot's proxy run in a stream.
    pub fn proxy_run(&mut self, kind: TypeId, origin: NodeId) -> RunNo {
        self.meet(RunName { kind, origin, boot: self.proxy_boot() }, Ancestry::Proxy)
    }

    /// Appends a record to this boot's proxy run in the stream of run `of`.
    pub(crate) fn append_to_proxy(&mut self, of: RunNo, content: &Content) -> Current {
        self.append_to_proxy_of(self[of].name.kind, self[of].name.origin, content)
    }

    pub(super) fn append_to_proxy_of(&mut self, kind: TypeId, origin: NodeId, content: &Content) -> Current {
        let no = self.proxy_run(kind, origin);
        self.append_barrier(no, content);
        let start = self[no].end;
        self.append(no, content);
        Current { version: content.version.into(), run: no, start, end: self[no].end }
    }
}

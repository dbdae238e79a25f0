//! Takes parts from frames, and posts the records that they complete.

use std::time::Duration;

use bytes::Bytes;
use rille_types::{Policy, Time};

use super::feed::{Feed, Held};
use super::lateness::Sign;
use super::{DEADLINE, Urgent, Whole, assemble, assemble_whole, coding, is_next};
use crate::link::{Links, Session};
use crate::store::Store;
use crate::store::values::clock::Stamp;
use crate::wire::{Coding, Envelope, Part};
use crate::{Mark, Record, RecordId};

impl Urgent {
    /// Takes a part from a frame. Returns whether its sender should be greeted: to tell it of a higher version in
    /// its past, or because the bound on its clock is too loose for the part to be used.
    pub fn receive(
        &mut self,
        now: Time,
        store: &mut Store,
        links: &Links,
        envelope: Envelope,
        part: &Part,
    ) -> bool {
        let session = links.session(envelope.sender);
        let (origin, boot) =
            part.relayed.map_or((envelope.sender, envelope.boot), |relayed| (relayed.origin, relayed.boot));
        let is_shared = |kind: &_| self.schema.is_urgent(*kind) && self.schema[*kind].policy != Policy::None;
        let Some(kind) = session.kinds.ours(&self.schema, part.kind).filter(is_shared) else { return false };
        let is_taken = origin != self.me || boot != self.boot && self.has_floors(kind);
        if !is_taken || origin.index() >= self.schema.team.nodes.len() {
            return false;
        }
        let mut index = self.open_feed(kind, origin, boot);
        let Some(held) = self.hold(now, index, session, envelope, part) else { return false };
        let is_in_reach = |node: &_| self.is_in_reach(links, envelope.sender, *node);
        let listeners = links.earshot(envelope.sender).iter().filter(is_in_reach).collect();
        let feed = &mut self.feeds[index];
        // Only a late frame or a loose anchor makes it look expired. If it were taken, no better copy would come.
        let is_doubtful = held.expires <= now && !feed.is_past_hope(now, &held);
        // A new link's bound on the age is loose, and its first records may have waited for it.
        let was_linked = links.neighbours.contains(origin) && held.born_at() > session.since + DEADLINE;
        if held.expires <= now && part.relayed.is_none() && was_linked && !feed.has(part.seq) {
            self.lateness.note(now, Sign::ExpiredHere, kind, origin);
        }
        let (is_new, born) = (!feed.has(part.seq) && !is_doubtful, held.born);
        let born_by = held.born_at() + held.doubt;
        if is_new {
            feed.insert(held);
        } else {
            feed.tighten(&held);
        }
        self.questions.has_news |= part.relayed.is_none();
        feed.has_spoken |= part.relayed.is_none();
        feed.note_sent(part.seq, listeners, now);
        if part.relayed.is_some() {
            feed.note_relayed(part.seq, listeners, now);
        }
        // Older versions of a key are of no use once this one is whole, and not before.
        if !feed.is_latest || feed.record_at(part.first()).is_some() {
            feed.bury(0..part.dead_before);
            feed.bury(part.dead_from..part.first());
        }
        let whole = is_new.then(|| assemble_whole(feed, part.first())).flatten();
        if let Some(Whole { age_millis, .. }) = whole {
            feed.youngest = feed.youngest.max(born.saturating_add_unsigned(age_millis.saturating_mul(1000)));
        }
        self.choose_current(index, part.relayed.is_none());
        let mut outranked = false;
        if let Some(Whole { record, is_ahead, .. }) = whole {
            if origin == self.me {
                // It must not replace what this boot has written since. Sending that again may open a feed.
                self.outrank_value(now, store, &record, born_by);
                index = self.open_feed(kind, origin, boot);
            }
            if record.id.boot != boot {
                self.note_survivor(index, record.id, part.first() + part.count);
            }
            store.clock.hear(kind, &record.key, Stamp { version: record.version, is_ahead });
            outranked = record.id.boot == boot && record.version <= self.past_version(origin, boot);
            self.accept(now, store, index, record, part);
        }
        self.post_in_order(now, store, index);
        outranked |= !self.feeds[index].deferred.is_empty();
        outranked && part.relayed.is_none() || is_doubtful
    }

    /// A part as its feed holds it, unless it is a base, or a delta on one that is not here.
    fn hold(
        &mut self,
        now: Time,
        feed: usize,
        session: &Session,
        envelope: Envelope,
        part: &Part,
    ) -> Option<Held> {
        let (kind, bases) = (self.feeds[feed].kind, &mut self.feeds[feed].bases);
        let (coding, bytes) = match part.coding {
            Coding::Base => {
                bases.take(envelope.sender, part.seq, part.bytes);
                return None;
            }
            Coding::Delta { back } => {
                let base = part.seq.checked_sub(back).filter(|_| part.count == 1)?;
                coding::quick(&bases.restore(envelope.sender, base, part.bytes)?)
            }
            coding => (coding, Bytes::copy_from_slice(part.bytes)),
        };
        let plain = (part.count == 1).then(|| coding::open(coding, bytes.clone())).flatten();
        let (arrived, age) = (now.0 as i64, part.age_millis as i64 * 1000);
        let born = session.anchor.earliest(envelope.stamp.0 as i64 - age).min(arrived);
        let least_age = age - part.relayed.map_or(0, |relayed| relayed.doubt_millis as i64 * 1000);
        Some(Held {
            seq: part.seq,
            index: part.index,
            count: part.count,
            record_seq: 0,
            record_boot: self.feeds[feed].boot,
            coding,
            bytes,
            record: plain.and_then(|plain| self.for_deltas(kind, &plain)),
            born,
            since: Time(born.max(0) as u64),
            doubt: Duration::from_micros((arrived - least_age.max(0) - born).max(0) as u64),
            expires: self.expires(kind, born),
            arrived: now,
            aired: now,
            line: part.first(),
            superseded: part.superseded,
            saved: false,
            sent: vec![Time::ZERO; self.schema.team.nodes.len()],
        })
    }

    /// Makes a feed the current one of its type and origin, if that boot has just spoken or has the youngest part.
    fn choose_current(&mut self, index: usize, has_spoken: bool) {
        let feed = &self.feeds[index];
        if feed.is_current || feed.origin == self.me {
            return;
        }
        let (stream, youngest) = ((feed.kind, feed.origin), feed.youngest);
        match self.feeds.iter_mut().find(|other| other.is_current && (other.kind, other.origin) == stream) {
            Some(current) if !has_spoken && current.youngest >= youngest => return,
            Some(current) => current.is_current = false,
            None => {}
        }
        self.feeds[index].is_current = true;
    }

    fn accept(&mut self, now: Time, store: &mut Store, feed: usize, record: Record, part: &Part) {
        let kind = record.id.kind;
        let (origin, boot) = (record.id.origin, record.id.boot);
        let past = self.past_version(origin, boot);
        if record.version <= past && boot == self.feeds[feed].boot {
            let resent_until = record.expires.filter(|_| part.relayed.is_none()).unwrap_or(Time::ZERO);
            let outranked = &mut self.versions.outranked[origin.index()];
            *outranked = (past, resent_until.max(outranked.1));
        }
        self.note_version(now, origin, boot, record.version);
        if self.schema[kind].policy == Policy::All {
            if !self.is_outdated(feed, &record) {
                self.feeds[feed].waiting.insert(part.first(), (record.id, record.version));
            }
            return;
        }
        self.feeds[feed].note_version(&record, part.first());
        self.supersede_past(&record);
        // Before a crash the application may have seen a newer value, unless a floor would tell of that, this one was
        // written since, or its origin has just said that it is the newest.
        let is_newest = part.relayed.is_none() && !part.superseded;
        if !is_newest && !self.is_written_since_start(&record) && !self.is_guarded(&record) {
            self.level.withhold(&record);
            self.feeds[feed].unshown.extend((!part.superseded).then_some(part.first()));
            return;
        }
        if self.precedes_floor(&record) {
            return self.board.refuse(&record);
        }
        self.note_shown(now, store, &record);
        match !self.has_floors(kind) && store.ceiling.admit(record.version) {
            true => self.post(now, record),
            false => self.staged.push(record),
        }
    }

    /// Ends the relaying of a key's values from earlier boots, if the current one has replaced them. On their origin any boot
    /// does: teammates for which that one is current would never acknowledge the others.
    pub(super) fn supersede_past(&mut self, Record { id, key, .. }: &Record) {
        let of_stream = |feed: &Feed| (feed.kind, feed.origin) == (id.kind, id.origin);
        let heirs =
            self.feeds.iter().filter(|feed| of_stream(feed) && (feed.is_current || id.origin == self.me));
        let values =
            heirs.filter_map(|feed| Some((feed.newest(key)?.0, feed.is_current, feed.youngest, feed.boot)));
        if let Some((version, .., heir)) = values.max() {
            let past =
                self.feeds.iter_mut().filter(|feed| of_stream(feed) && !feed.is_current && feed.boot != heir);
            past.for_each(|feed| feed.supersede_until(key, version));
        }
    }

    /// Stops acknowledging the values that were of no use from a relay, once their origin can send them.
    pub(super) fn ask_origins_again(&mut self, links: &Links) {
        let feeds = self.feeds.iter_mut().filter(|feed| links.neighbours.contains(feed.origin));
        feeds.filter(|feed| links.session(feed.origin).boot == feed.boot).for_each(Feed::forget_unshown);
    }

    /// Whether a record is of an earlier boot than its stream's current feed, and has been posted, or one after it has.
    fn is_outdated(&self, feed: usize, Record { id, version, .. }: &Record) -> bool {
        // A survivor may come again with a higher version.
        let is_raised = |last: &RecordId| {
            let sender = self.feeds[feed].boot;
            let follows = |later: usize| self.feeds[later].follows.contains(&id.boot);
            id.boot != sender
                && (last.boot == sender
                    || self.find_feed(id.kind, id.origin, last.boot).is_ok_and(follows)
                    || self.board.last_of(id.kind, id.origin, id.boot).is_some())
        };
        let is_later = |(last, last_version): &(RecordId, u64)| match last.boot == id.boot {
            true => last.seq >= id.seq,
            // A boot on a lost disk may have had lower versions.
            false => last_version >= version || self.is_later_boot(feed, *id, last.boot) || is_raised(last),
        };
        (id.boot != self.feeds[feed].boot || !self.feeds[feed].is_current)
            && self.board.newest.get(&(id.kind, id.origin)).is_some_and(is_later)
    }

    /// Takes a feed's next `all` record. One that directly follows the last post does not wait for the parts before it,
    /// which are survivors that this node has had.
    fn next_in_order(&mut self, now: Time, feed: usize) -> Option<u64> {
        let Feed { kind, origin, boot, .. } = self.feeds[feed];
        let (last, past) = (self.board.newest.get(&(kind, origin)), self.past_version(origin, boot));
        self.feeds[feed].next_in_order(now, |id, version| match last {
            Some(&(last, before)) if last.boot != id.boot => {
                version > before && is_next(last.boot, Mark { seq: last.seq, version: before }, id.seq)
            }
            // An outranked record may be followed by copies of those before it.
            Some(&(last, before)) => id.seq == last.seq + 1 && (id.boot != boot || before > past),
            None => false,
        })
    }

    /// Posts the `all` records that nothing living precedes.
    pub(super) fn post_in_order(&mut self, now: Time, store: &mut Store, feed: usize) {
        if self.feeds[feed].waiting.is_empty() || self.awaits_past(now, feed) {
            return;
        }
        for feed in self.held_before(feed).into_iter().chain([feed]) {
            self.post_waiting(now, store, feed);
        }
    }

    fn post_waiting(&mut self, now: Time, store: &mut Store, feed: usize) {
        while let Some(first) = self.next_in_order(now, feed) {
            let record = assemble(&self.feeds[feed], first).filter(|record| !self.is_outdated(feed, record));
            let Some(mut record) = record else { continue };
            if record.id.boot != self.feeds[feed].boot {
                self.post(now, record);
                continue;
            }
            self.lift(now, store, &mut record, Time(self.feeds[feed].youngest.max(0) as u64));
            let id = record.id;
            let (past, resent_until) = self.versions.outranked[id.origin.index()];
            let before =
                self.board.newest.get(&(id.kind, id.origin)).filter(|(before, _)| before.boot == id.boot);
            let follows = before.is_some_and(|(before, _)| before.seq < id.seq);
            let overtakes =
                follows && before.is_some_and(|(_, version)| *version <= past) && record.version > past;
            // Its origin is about to send it again, behind the outranked records that it must not overtake.
            if overtakes && now < resent_until {
                self.feeds[feed].deferred.push(record);
                continue;
            }
            // If this is not the first that is sent again, the origin was never told.
            for deferred in std::mem::take(&mut self.feeds[feed].deferred) {
                if follows && deferred.id.seq < id.seq {
                    self.post(now, deferred);
                }
            }
            self.post(now, record);
        }
    }
}

//! Takes parts from frames, and posts the records that they complete.

use std::time::Duration;

use bytes::Bytes;
use rille_link::{Links, Session};
use rille_store::Store;
use rille_store::values::clock::Stamp;
use rille_types::{Policy, Time};
use rille_wire::{Coding, Envelope, Part, Record};

use super::coder::UnsentPast;
use super::feed::{Feed, Held};
use super::lateness::Sign;
use super::written::Written;
use super::{DEADLINE, Post, Urgent, Whole, assemble, coding};

/// What the sender of a value knows about newer ones.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Word {
    /// It is the origin, and has none.
    Newest,
    Relayed,
    Superseded,
}

/// How a part has come.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PartSource {
    Frame,
    /// Its origin's frame was lost, and it has been [solved](super::parity) some time later.
    Parity,
}

impl Urgent {
    /// Takes a part from a frame. Returns whether its sender should be greeted, because the bound on its clock is too loose for
    /// the part to be used.
    pub fn receive(
        &mut self,
        now: Time,
        store: &mut Store,
        links: &Links,
        envelope: Envelope,
        part: &Part,
    ) -> bool {
        self.take_part(now, store, links, envelope, part, PartSource::Frame)
    }

    pub(super) fn take_part(
        &mut self,
        now: Time,
        store: &mut Store,
        links: &Links,
        envelope: Envelope,
        part: &Part,
        source: PartSource,
    ) -> bool {
        let session = links.session(envelope.sender);
        let is_first_hand = part.relayed.is_none() && source == PartSource::Frame;
        let (origin, boot) =
            part.relayed.map_or((envelope.sender, envelope.boot), |relayed| (relayed.origin, relayed.boot));
        let is_shared = |kind: &_| self.schema.is_urgent(*kind) && self.schema[*kind].policy != Policy::None;
        let Some(kind) = session.kinds.ours(&self.schema, part.kind).filter(is_shared) else { return false };
        let is_taken = origin != self.me || boot != self.boot && self.schema.is_lasting(kind);
        if !is_taken || origin.index() >= self.schema.team.nodes.len() {
            return false;
        }
        if part.relayed.is_some() || part.age_millis > DEADLINE.as_millis() as u64 {
            self.budgets[links.radio].hear(
                now,
                part.bytes.len(),
                part.relayed.is_none() && self.schema[kind].policy == Policy::All,
            );
        }
        let Some(hops_left) = self.hops_left_of(now, links, (kind, origin), part) else { return false };
        let index = self.open_feed(kind, origin, boot);
        let Some(held) = self.hold(now, index, session, envelope, part) else { return false };
        let is_in_reach = |node: &_| self.is_in_reach(links, envelope.sender, *node);
        let left_to_hub = self.hubs[links.radio].asked_for(now, envelope.sender);
        let listeners = (links.earshot(envelope.sender) - left_to_hub).iter().filter(is_in_reach).collect();
        let feed = &mut self.feeds[index];
        feed.note_hops_left(part.seq, hops_left);
        // Only a late frame or a loose anchor makes it look expired. If it were taken, no better copy would come.
        let is_doubtful = held.expires <= now && !feed.is_past_hope(now, &held);
        // A new link's bound on the age is loose, and its first records may have waited for it.
        let was_linked = links.neighbours.contains(origin) && held.born_at() > session.since + DEADLINE;
        if held.expires <= now && part.relayed.is_none() && was_linked && !feed.has(part.seq) {
            self.lateness.note(now, Sign::ExpiredHere, kind, origin);
        }
        let is_new = !feed.has(part.seq) && !is_doubtful;
        if is_new && held.superseded && feed.keeps_old_copies() {
            feed.insert_old_copy(held);
        } else if is_new {
            feed.insert(held);
        } else {
            feed.tighten(&held);
            feed.told.doubt(envelope.sender);
            feed.focus.note(part.seq);
        }
        self.questions[links.radio].has_news |= part.relayed.is_none();
        feed.has_spoken |= is_first_hand;
        feed.is_relayed = part.relayed.is_some();
        if source == PartSource::Frame {
            feed.note_sent(part.seq, links, listeners, now);
        }
        if part.relayed.is_some() {
            feed.note_relayed(part.seq, listeners, now);
        }
        // Older versions of a key are of no use once this one is whole, and not before.
        if !feed.is_latest || feed.record_at(part.first()).is_some() {
            feed.take_dead(now, 0..part.dead_before);
            feed.take_dead(now, part.dead_from..part.first());
        }
        let whole = is_new.then(|| assemble(feed, part.first())).flatten();
        let word = match is_first_hand {
            _ if part.superseded => Word::Superseded,
            false => Word::Relayed,
            true => Word::Newest,
        };
        self.take_record(now, store, (index, part.first()), whole, word, is_first_hand);
        is_doubtful
    }

    /// Follows a part of the record that starts with part `first` of a feed. `whole`: that record, if the part has completed it.
    pub(super) fn take_record(
        &mut self,
        now: Time,
        store: &mut Store,
        (index, first): (usize, u64),
        whole: Option<Whole>,
        word: Word,
        is_from_origin: bool,
    ) {
        let feed = &mut self.feeds[index];
        if let Some(whole @ Whole { record, age_millis, earlier, unsent, .. }) = &whole {
            let Held { born, count, .. } = feed.parts[feed.position(first)];
            feed.youngest = feed.youngest.max(born.saturating_add_unsigned(age_millis.saturating_mul(1000)));
            feed.follows.extend(earlier.iter().flat_map(|earlier| earlier.iter().map(|(boot, _)| *boot)));
            feed.follows_fault |= *unsent == Some(UnsentPast::Lost);
            self.note_undated(whole, born);
            self.choose_current(index, is_from_origin);
            self.feeds[index].identify(first, record.id);
            if record.id.boot != self.feeds[index].boot {
                self.feeds[index].note_survivor(record.id.boot, first + count);
            }
        }
        let Some(whole) = whole else {
            self.choose_current(index, is_from_origin);
            return self.post_in_order(now, index);
        };
        if self.feeds[index].is_latest {
            return self.accept_value(now, store, (index, first), whole, word);
        }
        let Whole { record, earlier, prints, is_ahead, .. } = &whole;
        let born = self.born_at(now, record);
        self.board.ancestors.learn(now, store, (record.id, born), (prints, earlier.as_ref()));
        store.clock.hear(record.id.kind, "", Stamp { version: record.version, is_ahead: *is_ahead });
        self.feeds[index].waiting.insert(first, (record.id, earlier.clone()));
        self.post_in_order(now, index);
        if self.feeds[index].waiting.contains_key(&first) && earlier.is_some() {
            let mut post = self.dated((index, first), whole);
            post.is_early = true;
            self.post(now, post);
        }
    }

    /// The post of the stream's record that starts with part `first` of a feed.
    fn dated(&self, (index, first): (usize, u64), whole: Whole) -> Post {
        let head = &self.feeds[index].parts[self.feeds[index].position(first)];
        let mut post = Post::in_stream(whole.record, whole.earlier, whole.disk);
        post.likely_expiry = head.expires + head.doubt + whole.timing.map_or(Duration::ZERO, |it| it.slack);
        post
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
            copies: 0,
            line: part.first(),
            superseded: part.superseded,
            saved: false,
            sent: self.feeds[feed].sent.alike(Time::ZERO),
        })
    }

    /// Makes a feed the current one of its type and origin, if that boot has just spoken or seems to be the later.
    /// That decides only what is relayed.
    fn choose_current(&mut self, index: usize, has_spoken: bool) {
        let feed = &self.feeds[index];
        if feed.is_current || feed.origin == self.me || feed.is_copied() || feed.top() == 0 && !has_spoken {
            return;
        }
        let is_later = |current: &Feed| {
            feed.follows.contains(&current.boot)
                || !current.follows.contains(&feed.boot) && feed.youngest > current.youngest
        };
        let is_current =
            |other: &Feed| other.is_current && (other.kind, other.origin) == (feed.kind, feed.origin);
        match self.feeds.iter().position(is_current) {
            Some(current) if !has_spoken && !is_later(&self.feeds[current]) => return,
            Some(current) => {
                self.feeds[current].is_current = false;
                self.drop_partial_resend(current);
            }
            None => {}
        }
        self.feeds[index].is_current = true;
    }

    pub(super) fn accept_value(
        &mut self,
        now: Time,
        store: &mut Store,
        (feed, first): (usize, u64),
        whole: Whole,
        word: Word,
    ) {
        let written = Written::of(&self.feeds[feed].parts[self.feeds[feed].position(first)], &whole);
        let Whole { record, is_ahead, is_doubted, .. } = whole;
        let stamp = Stamp { version: record.version, is_ahead };
        let is_below_ceiling =
            store.hear_urgent((now, self.born_at(now, &record)), record.id.kind, &record.key, stamp);
        self.hold.hear(record.id.origin, Some(record.id.boot), record.version);
        self.hold.names.take_value(store, record.id.origin, self.feeds[feed].boot);
        self.feeds[feed].note_version(&record, first);
        self.supersede_past(now, &record);
        // Before a crash the application may have seen a newer value, unless a floor would tell of that, this one was
        // written since, or its origin has just said that it is the newest.
        let may_be_vouched = word != Word::Superseded && !is_doubted;
        let is_newest = word == Word::Newest && may_be_vouched;
        if !is_newest && !self.is_guarded(&record) {
            let has_as_good = self.board.has_shown(record.id.kind, &record.key, record.id.origin)
                && self.board.floor(&record) >= record.version;
            if !has_as_good {
                self.level.withhold(&record);
            }
            self.feeds[feed].unshown.extend(may_be_vouched.then_some(first));
            return;
        }
        let is_shown = record.version >= self.board.floor(&record);
        let must_wait = is_shown && (self.note_shown(now, store, &record) || !is_below_ceiling);
        let mut post = Post::new(record);
        (post.is_on_clock, post.written) = (!stamp.is_ahead, written);
        if must_wait { self.staged.push(post) } else { self.post(now, post) }
    }

    /// Ends the relaying of a key's values from earlier boots, if the current one has replaced them. On their origin any boot
    /// does: teammates for which that one is current would never acknowledge the others.
    ///
    /// Of the feeds of copies, every node keeps the value in that of the highest boot.
    pub(super) fn supersede_past(&mut self, now: Time, record: &Record) {
        let is_own = record.id.origin == self.me;
        self.supersede_among(now, record, |feed| feed.is_current || is_own, |feed| !feed.is_current);
        self.supersede_among(now, record, Feed::is_copied, Feed::is_copied);
    }

    fn supersede_among(
        &mut self,
        now: Time,
        Record { id, key, .. }: &Record,
        may_inherit: impl Fn(&Feed) -> bool,
        is_past: impl Fn(&Feed) -> bool,
    ) {
        let of_stream = |feed: &Feed| (feed.kind, feed.origin) == (id.kind, id.origin);
        let values =
            self.feeds.iter().filter(|feed| of_stream(feed) && may_inherit(feed)).filter_map(|feed| {
                let (version, expires) = feed.newest_until(key)?;
                let rank = (feed.is_current, (!feed.is_copied()).then_some(feed.youngest));
                Some((version, rank, feed.boot, expires + self.date_margin(id.kind)))
            });
        if let Some((version, .., heir, expires)) = values.max() {
            let past =
                self.feeds.iter_mut().filter(|feed| of_stream(feed) && is_past(feed) && feed.boot != heir);
            past.for_each(|feed| feed.supersede_until(now, key, (version, expires)));
        }
    }

    /// Stops acknowledging the values that were of no use from a relay, once their origin can send them.
    pub(super) fn ask_origins_again(&mut self, links: &Links) {
        let feeds = self.feeds.iter_mut().filter(|feed| links.neighbours.contains(feed.origin));
        feeds.filter(|feed| links.session(feed.origin).boot == feed.boot).for_each(Feed::forget_unshown);
    }

    /// Posts the `all` records that nothing living precedes, after those of earlier boots that still wait for their own past.
    pub(super) fn post_in_order(&mut self, now: Time, last: usize) {
        if self.feeds[last].waiting.is_empty() || self.awaits_past(now, last) {
            return;
        }
        for feed in self.feeds_before(last).chain([last]).collect::<Vec<_>>() {
            // One that directly follows a post does not wait for the parts before it, which are survivors that this node has had.
            while (feed != last || !self.awaits_past(now, last))
                && let Some(first) =
                    self.feeds[feed].next_in_order(now, |id| self.board.streams.has_reached(id))
            {
                if let Some(whole) = assemble(&self.feeds[feed], first) {
                    self.post(now, self.dated((feed, first), whole));
                }
            }
        }
    }
}

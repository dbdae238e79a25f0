//! Takes this node's own records: admits them, thins them, and cuts them into the parts of its feeds.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rille_link::{AllLinks, GOOD_DELIVERY, Links};
use rille_store::Store;
use rille_types::{DEADLINE, NodeId, NodeSet, Policy, Time, TypeId};
use rille_wire::{Draft, Part, Record, Refusal, SEAL_BYTES, Write};

use super::EarlierBoots;
use super::coder::Past;
use super::feed::Held;
use super::load::WriteContext;
use super::thinning::Outgoing;
use super::written::Written;
use super::{Channel, Coder, MOST_LIVING_BOOTS, Measured, Post, Ticket, Urgent, coding, suspends};

/// The room that a frame keeps for its preamble and acknowledgements beside one part.
const FRAME_RESERVE_BYTES: usize = 24;
/// Several frames of this size fit a cell.
const SMALL_FRAME_BYTES: usize = 1000;
/// So many parts in a row are seldom lost to every neighbour, so if none has them they are still in the radio.
const UNHEARD_PARTS: usize = 4;
/// A neighbour is slow if it has not acknowledged a part in this time, and with broadcast in this many rounds.
const ARREARS_TIME: Duration = Duration::from_millis(100);
const ARREARS_ROUNDS: f64 = 1.3;
/// Among hidden nodes, frames are taken to collide if it has denied one for this long.
const COLLISION_TIME: Duration = Duration::from_millis(220);
/// A delta is made for the listeners of one frame, on the node's thread. This keeps it to about 10 µs.
const MOST_DELTA_BYTES: usize = 4096;
/// The memory for the living records of one type. Every node holds all of a shared type's, so each writer has a part of it.
const LIVING_BYTES: usize = 64 << 20;

impl Urgent {
    /// Refuses records of a type whose living ones have used up their memory, or are of too many boots.
    pub fn check_living(&self, now: Time, records: &[Write]) -> Result<(), Refusal> {
        for Write { kind, key, .. } in records.iter().filter(|record| self.schema.is_urgent(record.kind)) {
            let def = &self.schema[*kind];
            if let Some(wait) = self.boots.wait_to_write(now, *kind) {
                return Err(Refusal::OverRate(format!(
                    "this node has written {:?} records after each of {MOST_LIVING_BOOTS} restarts, and none is known to have \
                     expired; let it run for {} s, or use a type with a shorter `expiry` or another urgency",
                    def.name,
                    wait.as_secs() + 1
                )));
            }
            let most =
                LIVING_BYTES / if def.policy == Policy::None { 1 } else { self.schema.team.nodes.len() };
            let replaces = || def.policy == Policy::Latest && self.board.has_value(*kind, key, self.me);
            let bytes = self.board.bytes(*kind, self.me);
            // A new version of a key takes the old one's place, but may be larger.
            if bytes >= most && (bytes >= most * 2 || !replaces()) {
                return Err(Refusal::OverRate(format!(
                    "this node's {:?} records that have yet to expire fill the {} MiB of memory that they may take; write \
                     fewer, shorten the type's `expiry`, or give it another urgency",
                    def.name,
                    most >> 20
                )));
            }
        }
        Ok(())
    }

    /// Has the records of a type charged for their air on this radio.
    pub fn price_by(&mut self, kind: TypeId, links: &Links) {
        self.load.price_by(kind, Some(links).filter(|links| links.radio != self.main));
    }

    /// Counts the time-sensitive ones among `records` against the air that they may take, or refuses all. Returns a
    /// ticket if they must wait, as they do if `is_behind` a write that waits.
    pub fn admit(
        &mut self,
        now: Time,
        links: &AllLinks,
        records: Measured,
        is_behind: bool,
    ) -> Result<Option<Ticket>, Refusal> {
        self.note_arrears(now, links, records);
        let links = &links[self.main];
        self.load.admit(
            WriteContext { now, schema: &self.schema, links, reports: &self.reports },
            records,
            is_behind,
        )
    }

    /// Judges the first waiting write of its types again. Returns whether it is accepted, or else waits on, which it
    /// does not if it `is_due`.
    pub fn admit_waiting(
        &mut self,
        now: Time,
        links: &AllLinks,
        records: Measured,
        is_due: bool,
    ) -> Result<bool, Refusal> {
        self.note_arrears(now, links, records);
        let links = &links[self.main];
        let cx = WriteContext { now, schema: &self.schema, links, reports: &self.reports };
        self.load.admit_waiting(cx, records, is_due)
    }

    /// Tells each flood among a write's types whether a neighbour is slow to acknowledge its earlier records.
    fn note_arrears(&mut self, now: Time, links: &AllLinks, records: Measured) {
        for kind in records.shared().map(|(record, _)| record.kind).collect::<BTreeSet<_>>() {
            let Ok(own) = self.find_feed(kind, self.me, self.boot).map(|index| &self.feeds[index]) else {
                continue;
            };
            let links = &links[self.load.prices.get(&kind).map_or(self.main, |price| price.radio)];
            let rounds = if links.intervals.broadcast { ARREARS_ROUNDS } else { 0.0 };
            let overdue = now - ARREARS_TIME.max(self.budgets[links.radio].channel.round.mul_f64(rounds));
            let lacks_since = |node, since| {
                let (session, lacking) = (links.session(node), own.lacking(node).map(|(_, part)| part));
                let mut young = lacking.rev().take_while(|part| part.is_young(now));
                session.kinds.shares(kind)
                    && young.any(|part| {
                        part.is_live(now)
                            && (session.since..since).contains(&part.arrived)
                            && self.parities[links.radio].covers_until(links, node, kind, part) <= now
                    })
            };
            // One that has left, or is on a faint link, would refuse the load for nothing.
            let denies = |node: NodeId| {
                let denied = (now - COLLISION_TIME).min(own.covers[links.link_to(node)] - ARREARS_TIME);
                links.delivery(self.me, node) >= GOOD_DELIVERY && lacks_since(node, denied)
            };
            let collide = || links.has_hidden(now) && links.neighbours.iter().any(denies);
            self.load.note_collisions(now, &self.reports, kind, collide);
            self.load
                .note_arrears(now, kind, || links.neighbours.iter().any(|node| lacks_since(node, overdue)));
        }
    }

    /// When neighbours will know of a waiting write, as far as that can be said yet.
    pub fn known_at(&self, ticket: Ticket) -> Time {
        self.load.announcements.known_at(ticket)
    }

    /// Notes the types of which no write waits.
    pub fn end_waits(&mut self, has_none: impl Fn(TypeId) -> bool) {
        self.load.end_waits(has_none);
    }

    /// Moves the held versions whose time has come into their feeds, and adds this node's report if that is due.
    pub(super) fn fill_report(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        if links.radio != self.main {
            self.release_all(now);
            return self.reports.fill_own(now, links, audience & links.talkers(), draft);
        }
        self.load.follow_links(now, links);
        self.release_all(now);
        let cx = WriteContext { now, schema: &self.schema, links, reports: &self.reports };
        let radios = self.load.prices.values().map(|price| price.radio).chain([links.radio]);
        let queues = radios.map(|radio| self.budgets[radio].channel.queue);
        let channel = Channel {
            queue: queues.fold(self.own_queue(now, links), Duration::max),
            ..self.budgets[links.radio].channel
        };
        let is_news = self.load.note_frame(cx, audience, channel);
        self.reports.set_demands(now, self.load.demands(now), is_news);
        self.reports.fill_own(now, links, audience, draft);
        self.reports.fill_news(now, links, audience, draft);
    }

    /// Stages what the next boot must know of an own record. That belongs in the commit which completes its write, since a
    /// crash before that leaves the record absent.
    pub fn note_written(&mut self, now: Time, store: &mut Store, record: &Record) {
        if self.schema[record.id.kind].policy == Policy::Latest {
            self.note_shown(now, store, record);
        } else {
            self.boots.note_written(now, store, record.id, self.limits(record.id.kind).expiry);
        }
    }

    /// Prepares a new record of this node's for its feed.
    pub fn coder(&mut self, now: Time, store: &mut Store, record: &Record, is_ahead: bool) -> Coder {
        if self.schema[record.id.kind].policy == Policy::All {
            self.boots.disk = self.boots.disk.for_writing(store);
        }
        let earlier = self.boots.before(now, record.id);
        Coder::new(&self.schema[record.id.kind], record, self.past_of(record, earlier.as_ref()), is_ahead)
    }

    /// What an own record, which names `earlier` boots, says of those before it.
    pub(super) fn past_of<'a>(&'a self, record: &Record, earlier: Option<&'a EarlierBoots>) -> Past<'a> {
        let prints = self.board.ancestors.prints(record.id, earlier, self.boot);
        (earlier, self.unsent_past(record, earlier), self.boots.disk, prints)
    }

    /// Takes a durable record of this node's, written at `born`, with its coder if it is shared.
    pub fn publish(&mut self, now: Time, mut record: Record, coder: Option<Coder>, born: Time) {
        let id = record.id;
        if let Some(coder) = coder
            && !self.unsaved.take_saved(id.kind)
        {
            self.send_own(now, record.clone(), coder, born);
        }
        let born = self.allow_for_suspends(&mut record, born);
        let mut post = Post::in_stream(record, self.boots.before(now, id), self.boots.disk);
        post.written = Written::at(born);
        self.post(now, post);
    }

    /// Gives a new record to its feed, and not to this node's readers.
    pub(super) fn send_own(&mut self, now: Time, mut record: Record, coder: Coder, born: Time) {
        let (kind, born) = (record.id.kind, self.allow_for_suspends(&mut record, born));
        let outgoing = Outgoing { record, coder, born: born.0 as i64, since: born };
        if self.schema[kind].policy == Policy::Latest {
            self.thinning.entry(kind).or_default().hold(outgoing);
            self.release(now, kind, false);
        } else {
            self.add_to_stream(now, outgoing);
        }
    }

    /// Ages a record by what the clock can have missed since it was `born`. Returns its birth by that.
    fn allow_for_suspends(&self, record: &mut Record, born: Time) -> Time {
        let error = self.suspends.error_since(born);
        suspends::age(record, error);
        born - error
    }

    /// The room that a frame needs for the held versions that it would release.
    pub(super) fn release_bytes(&self, now: Time) -> usize {
        self.thinning.values().map(|thinning| thinning.due_bytes(now)).sum()
    }

    /// When a held version next leaves.
    pub(super) fn release_due(&self) -> Time {
        self.thinning.values().map(|thinning| thinning.due()).min().unwrap_or(Time::NEVER)
    }

    /// How long this node's parts had waited in its radio when a neighbour last spoke. Nodes out of earshot may fill the
    /// channel, and then only acknowledgements show it. Parts that left before a neighbour's frames were lost may have gone into an outage.
    fn own_queue(&self, now: Time, links: &Links) -> Duration {
        let (neighbours, way) = (|| links.neighbours.iter(), self.budgets[links.radio].channel.way);
        let waits = self.own_feeds(links).filter_map(|(_, own)| {
            let acks = neighbours().map(|node| &own.acks[node.index()]);
            let top = acks.map(|ack| ack.islands.last().map_or(ack.frontier, |island| island.end)).max()?;
            let mut unheard = own.parts.range(own.position(top)..).filter(|part| part.is_live(now));
            let aired = unheard.nth(UNHEARD_PARTS - 1)?.aired;
            let sessions = neighbours().map(|node| links.session(node));
            sessions.map(|session| session.spoke_at - (aired + way).max(session.resumed_at)).max()
        });
        waits.max().unwrap_or_default()
    }

    fn release_all(&mut self, now: Time) {
        let due = self.thinning.iter().filter(|(_, thinning)| thinning.due() <= now);
        for kind in due.map(|(kind, _)| *kind).collect::<Vec<_>>() {
            self.release(now, kind, true);
        }
    }

    /// A thinned type waits until a frame is being made, so that this takes its newest versions.
    fn release(&mut self, now: Time, kind: TypeId, has_frame: bool) {
        let share = self.load.thinned_share(now, &self.reports, kind);
        if share.is_some() && !has_frame {
            return;
        }
        loop {
            let load = &self.load;
            let price = share
                .map(|share| move |next: &Outgoing| load.air(kind, next.size()).div_f64(share.max(1e-6)));
            let Some(next) = self.thinning.entry(kind).or_default().release(now, price) else { return };
            self.add_to_feed(now, next);
        }
    }

    /// The most bytes of a record that stays whole. A part must fit the body of a cell, which is shorter than a frame.
    fn part_bytes(&self, kind: TypeId) -> usize {
        let room = self.part_rooms[kind.index()];
        (if room > SMALL_FRAME_BYTES { room * 7 / 10 } else { room }) - Part::OVERHEAD
    }

    /// The size of the parts of a record. Those of a larger one are half a frame, so that two still fill one.
    pub(super) fn cut_bytes(&self, kind: TypeId, record_bytes: usize) -> usize {
        let room = self.part_rooms[kind.index()];
        let is_halved = room > SMALL_FRAME_BYTES && record_bytes > self.part_bytes(kind);
        if is_halved { room / 2 - Part::OVERHEAD } else { self.part_bytes(kind) }
    }

    /// A plain record, if it may be sent as a delta. A listener must be able to hold it as one part without deflate.
    pub(super) fn for_deltas(&self, kind: TypeId, plain: &Bytes) -> Option<Bytes> {
        let fits =
            || plain.len() <= self.part_bytes(kind) || coding::quick(plain).1.len() <= self.part_bytes(kind);
        (self.schema[kind].compress && plain.len() <= MOST_DELTA_BYTES && fits()).then(|| plain.clone())
    }

    pub(super) fn add_to_feed(&mut self, now: Time, Outgoing { record, coder, born, since }: Outgoing) {
        let kind = record.id.kind;
        let ((coding, bytes), plain) = (coder.coded(), coder.plain);
        let (size, for_deltas) = (self.cut_bytes(kind, bytes.len()), self.for_deltas(kind, &plain));
        let index = self.open_feed(kind, self.me, self.boot);
        let own = &mut self.feeds[index];
        if own.top() == 0 {
            // A random start keeps a frontier in an earlier boot's feed from passing for one in this.
            own.bury(0..1 + (self.boot.to_u64() & 0x1fff));
            own.is_current = true;
        }
        let first = own.top();
        // A version that never left passes its turn on, or the last keys of each batch could wait for ever. Without
        // broadcast it may only have had no listener.
        let before = own
            .newest(&record.key)
            .and_then(|(_, seq)| own.record_at(seq))
            .map(|parts| &own.parts[parts.start]);
        let unsent = before.filter(|part| part.aired == Time::NEVER && self.load.intervals.broadcast);
        let since = unsent.map_or(since, |part| part.since.max(now - DEADLINE / 2).min(since));
        if let Some(plain) = &for_deltas {
            own.bases.note_own(first, plain, bytes.len());
        }
        let count = bytes.len().div_ceil(size) as u64;
        for (index, slice) in (0..).zip(bytes.chunks(size)) {
            own.insert(Held {
                seq: first + index,
                index,
                count,
                record_seq: record.id.seq,
                record_boot: record.id.boot,
                coding,
                bytes: bytes.slice_ref(slice),
                record: for_deltas.clone(),
                born,
                since,
                doubt: Duration::ZERO,
                expires: record.expires.unwrap_or(now),
                arrived: now,
                aired: Time::NEVER,
                copies: 0,
                line: first,
                superseded: false,
                saved: true,
                sent: own.sent.alike(Time::ZERO),
            });
        }
        if record.id.boot != own.boot {
            own.note_own_survivor();
        }
        if own.is_latest {
            own.note_version(&record, first);
            self.supersede_past(now, &record);
        }
    }
}

/// What a frame of each of some radios has for one part. The reserve holds two sets: the nodes that are heard, and those
/// that are asked.
pub fn part_room<'a>(radios: impl Iterator<Item = &'a Links>) -> usize {
    let rooms = radios.map(|radio| radio.intervals.frame_bytes - 2 * radio.intervals.extra_set_bytes);
    rooms.min().unwrap_or(SMALL_FRAME_BYTES) - SEAL_BYTES - FRAME_RESERVE_BYTES
}

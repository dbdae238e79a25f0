//! Checks each frame, and hands its items to the parts that they are for.

use rille_bulk::Context;
use rille_link::Arrival;
use rille_link::scheduler::Heard;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::Class;
use rille_wire::rate::Rate;
use rille_wire::{Envelope, Feedback, Item, Preamble, Schedule};

use super::Node;

/// Who made an authentic frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// The frame is new, and of a boot that is known to be alive.
    Fresh(NodeId),
    /// Its boot has no session yet, so the frame may be a recording. It will be answered.
    Unproved(NodeId),
}

impl Node {
    /// Takes a UDP payload that has only just arrived on the first radio. Returns its sender, unless it is rejected or a repeat.
    pub fn handle_frame(&mut self, now: Time, frame: &[u8]) -> Option<Sender> {
        self.handle_queued_frame(now, now, 0, frame)
    }

    /// The same for one of any `radio` that reached the host at `arrived`, and has waited there for the node.
    ///
    /// `arrived` is never before the true arrival, nor after `now`. It may be before the `now` of earlier calls.
    pub fn handle_queued_frame(
        &mut self,
        now: Time,
        arrived: Time,
        radio: usize,
        frame: &[u8],
    ) -> Option<Sender> {
        let mut body = std::mem::take(&mut self.scratch);
        let terse_sender = Envelope::terse_sender(frame);
        let mut open = |expected| self.radios[radio].keyring.open(frame, expected, &mut body);
        let opened = match terse_sender {
            Some(node) => self.links[radio].expected(arrived, node).find_map(|it| open(Some(it))),
            None => open(None),
        };
        let unheard = (self.links[radio].members | NodeSet::of(self.store.me)) - self.links[radio].heard;
        let sender = match opened.and_then(|(key, envelope)| Some((key, envelope, rille_wire::parse(&body)?)))
        {
            Some((_, envelope, (_, items))) if envelope.sender == self.store.me => {
                if envelope.boot != self.store.boot {
                    self.counters.frames_replayed += 1;
                    if self.links[radio].hear_duplicate_node(now, envelope, &items) {
                        self.claims.machine.hear_copy(now);
                    }
                }
                None
            }
            Some((key, envelope, (_, items))) if envelope.sender.index() >= self.schema.team.nodes.len() => {
                self.radios[radio].keyring.hear(now, Sender::Unproved(envelope.sender), key, &items);
                self.hear_unlisted(now, &items);
                None
            }
            Some((key, envelope, (preamble, items)))
                if self.links[radio].members.contains(envelope.sender) =>
            {
                self.take_frame((now, arrived), radio, envelope, preamble, &items, frame.len())
                    .inspect(|sender| self.radios[radio].keyring.hear(now, *sender, key, &items))
            }
            // It may be of a boot that this one has yet to meet, and so is no sign of another key.
            None if terse_sender.is_some_and(|node| unheard.contains(node)) => None,
            _ => {
                self.counters.frames_rejected += 1;
                None
            }
        };
        self.scratch = body;
        sender
    }

    fn take_frame(
        &mut self,
        (now, arrived): (Time, Time),
        radio: usize,
        envelope: Envelope,
        preamble: Preamble,
        items: &[Item],
        size: usize,
    ) -> Option<Sender> {
        if let [Item::Schedule(Schedule::Direct(direct)), items @ ..] = items {
            self.take_direct((now, arrived), radio, envelope, *direct, items, size);
            return None;
        }
        let (me, from) = (self.store.me, envelope.sender);
        self.urgent.hold.take_questions(envelope, items);
        let echo = items.iter().find_map(|item| match item {
            Item::Echo(echo) if echo.node == me => Some(echo),
            _ => None,
        });
        // A new log in place of a used one gets its session once it has been told so, and holds its values back.
        let echo = echo.filter(|echo| !(echo.greeting.is_new && self.have_met().contains(from)));
        let rate = self.radios[radio].scheduler.medium.rate_from(&self.links[radio], from);
        let heard = Heard { from, arrived, rate, bytes: size, preamble, items };
        let is_steady = self.links.neighbours.contains(from) && preamble.hears.contains(me);
        let arrival = self.links.receive((now, arrived), radio, envelope, preamble, echo, size);
        // Without broadcast, a node that does not hear this one asks only while it has a record for it.
        let is_question = !self.links[radio].intervals.broadcast
            && items.iter().any(|item| matches!(item, Item::Feedback(Feedback::Ask(_))));
        let (first, wait) = match arrival {
            Arrival::Fresh { first, wait } => (first, wait),
            Arrival::Stranger => {
                tracing::trace!(from = from.0, stamp = envelope.stamp.0, "stranger");
                self.wall_clocks.meet(from);
                self.radios[radio].scheduler.hear(now, &self.links[radio], &heard, None);
                if is_question
                    || items.iter().any(|item| matches!(item, Item::Part(part) if part.relayed.is_none()))
                {
                    self.links[radio].press(now, from);
                }
                return Some(Sender::Unproved(from));
            }
            Arrival::Replayed => {
                self.counters.frames_replayed += 1;
                return None;
            }
        };
        self.note_fed(radio, None, items, size);
        if is_question && !preamble.hears.contains(me) {
            self.links[radio].press(now, from);
        }
        self.counters.frames_received += 1;
        tracing::trace!(from = from.0, ?wait, queued = ?(now - arrived), stamp = envelope.stamp.0, "heard");
        self.radios[radio].scheduler.hear(now, &self.links[radio], &heard, Some(wait));
        self.follow_measurements(now, radio, from);
        if first {
            self.wall_clocks.meet(from);
            self.urgent.new_session(from);
            self.store.note_running(from, envelope.boot);
        }
        self.wall_clocks.hear(now, from, is_steady && !first);
        let (bulk, cx) = self.bulk_on(now, radio);
        if first {
            bulk.new_session(&cx, from);
        }
        bulk.follow_links(&cx);
        self.urgent.dating.sight(now, &mut self.store, envelope, items);
        if let Some(echo) = echo.filter(|echo| echo.boot == self.store.boot) {
            self.take_greeting(now, from, echo.greeting);
            self.urgent.take_echo(from, self.links[radio].session(from));
        }
        let mut full = None;
        for item in items {
            match item {
                Item::Feedback(Feedback::More) => self.make_way(now, radio),
                // A listener has one rate for all broadcasts.
                &Item::Schedule(Schedule::Speed { node, step, .. })
                    if node == me || self.links[radio].intervals.broadcast =>
                {
                    self.links[radio].take_rate(from, Rate::of_step(step))
                }
                Item::Echo(echo) => self.links[radio].overhear_echo(now, from, echo.node),
                &Item::Sighting(sighting) => self.radios[radio].sightings.hear(sighting),
                &Item::WallClock(clock) => self.store.values.lags.hear(arrived, (from, envelope.boot), clock),
                Item::Feedback(_)
                | Item::Parity(_)
                | Item::Schedule(_)
                | Item::Introduction(_)
                | Item::BothKeys(_) => {}
                Item::Full { mission_critical: true } => full = Some(Class::MissionCritical),
                Item::Full { .. } => full = Some(Class::Key),
                _ => self.take_item(now, radio, envelope, item),
            }
        }
        self.urgent.take_parity(now, &mut self.store, &self.links[radio], envelope, items);
        self.urgent.date_survivors(now, &mut self.store);
        if self.links[radio].set_full(from, full) {
            self.bulk.meet_again(from);
        }
        self.links[radio].take_idleness(from, items);
        self.links.merge(from);
        let channel = self.radios[radio].channel(now);
        self.urgent.take_feedback(&self.links[radio], envelope, items, channel);
        self.follow_urgent_level(now, from, items);
        let acknowledged = self.bulk.take_acknowledged();
        self.check_waits(&acknowledged);
        self.follow_probes(now);
        self.wake_subscriptions(&[]);
        Some(Sender::Fresh(from))
    }

    /// Has time-sensitive types take part in the question whether a node is level, which `bulk` asks and answers.
    fn follow_urgent_level(&mut self, now: Time, from: NodeId, items: &[Item]) {
        for item in items {
            match *item {
                Item::AskLevel { .. } => self.urgent.note_level_question(now, &self.links, from),
                Item::Level { node, kinds, .. }
                    if node == self.store.me && !self.store.retired.contains(from) =>
                {
                    let theirs = &self.links.session(from).kinds;
                    let kinds = kinds.iter().filter_map(|kind| theirs.ours(&self.schema, TypeId(*kind)));
                    kinds.for_each(|kind| self.urgent.take_level(kind, from));
                }
                _ => {}
            }
        }
        self.bulk.level.vouch(from, self.urgent.level_types(now, &self.links, from));
        self.bulk.level.seeks_urgent = self.urgent.seeks_level(self.links.neighbours);
    }

    fn take_item(&mut self, now: Time, radio: usize, envelope: Envelope, item: &Item) {
        let (me, from) = (self.store.me, envelope.sender);
        match *item {
            Item::Type { kind, count, fingerprint, name, radio: figures } => {
                self.links[radio].learn_radio(from, figures);
                self.links[radio].learn_type(from, kind, count, fingerprint, name);
                self.bulk.meet_again(from);
            }
            Item::Hearing { shares, hops } => self.links[radio].take_report(from, shares, hops),
            Item::Bulletin(bulletin) => self.take_bulletin(now, radio, envelope, bulletin),
            Item::Handshake(ref item) => self.take_handshake(now, radio, from, (**item).clone()),
            Item::Prompt => self.commits.take_prompt(now, from),
            Item::Part(part) => {
                if self.urgent.receive(now, &mut self.store, &self.links[radio], envelope, &part) {
                    self.links[radio].doubt(now, from);
                }
            }
            Item::Surroundings { heard, shares, nodes, hops } => {
                self.links[radio].take_surroundings(from, (heard, shares), (nodes, hops))
            }
            Item::Past(item) => self.urgent.take_past_item(now, &self.links[radio], from, item),
            Item::Save { .. } if !self.store.roles().readers().contains(me) => {}
            Item::Save { kind, seq } if self.store.disk_room() > self.store.room_kept_from_urgent() => {
                self.urgent.save(&mut self.store, &self.links[radio], envelope, kind, seq);
            }
            Item::Saved { as_guest, kind, origin, boot, seq } if (origin, boot) == (me, self.store.boot) => {
                let kind = self.links[radio].session(from).kinds.ours(&self.schema, kind);
                let is_keeper = !as_guest && self.store.keeping_teammates().contains(from);
                self.urgent.saved(from, is_keeper, kind, seq, |notice| self.notices.push_back(notice));
            }
            _ => {
                let mut cx = Context {
                    now,
                    store: &mut self.store,
                    links: &self.links,
                    radio: &self.links[radio],
                    is_direct: false,
                };
                self.bulk.receive(&mut cx, from, item, &mut self.counters);
            }
        }
    }
}

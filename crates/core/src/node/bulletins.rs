//! Floods each node's links and backlogs through the team, while an operator asks for them. `rille-view` judges them.
//!
//! A change of links is *news*. It goes first, and is told again until the listener is heard to pass it on. Both parts are also
//! renewed, as often as the air allows.
//!
//! Invariants:
//! - No bulletin is sent unless one was asked for lately, on any node: within [`ASKED_FOR`], or a few minutes on a slow radio.
//! - They ride in frames that leave anyway, and take at most [`SHARE`] of the air after a first burst.
//! - An age is an upper bound, so no copy looks newer than its bulletin.

mod breaks;
mod own;

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::Links;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::USUAL_TEAM;
use rille_wire::rate::Rate;
use rille_wire::{BulletinItem, BulletinPart, Draft, Envelope, Figures, Item, LinkState};

use self::breaks::BreakDoubt;
use super::{Node, TICK};
use crate::{Bulletin, Bulletins};

/// How long one question keeps the team telling. A slow line of twenty hops needs most of it.
const ASKED_FOR: Duration = Duration::from_secs(60);
/// Only bulletins carry it on, and one that lapses makes news of every word. So it lasts for the air of this many bytes, as far as
/// an item can say.
const ASKED_BYTES: usize = 640;
const LONGEST_QUESTION: Duration = Duration::from_secs(u8::MAX as u64);
/// A node that has told nothing for this long renews its links, since they carry the question on.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);
/// The share of the air for the bulletins of all nodes within two hops. The goal is under 0.5%.
const SHARE: f64 = 0.0035;
/// A node may use the share of this much time at once, and borrow as much again for news.
const BURST: Duration = Duration::from_secs(8);
/// On a slow radio that is less than one bulletin. So the first tellings of news may always borrow the air of this many bytes.
const BORROWED_BYTES: usize = 160;
/// How often a listener is told news, and any other edition that it is to pass on.
const NEWS_TELLINGS: u8 = 4;
const TELLINGS: u8 = 2;
/// The same for news along a line, where it has no other way. With four, one first question in five lost some over 21 hops.
const MOST_TELLINGS: u8 = 6;
/// The count for a listener that has been heard to have it.
const ACKNOWLEDGED: u8 = u8::MAX;
/// Renewals are planned for this part of the share, and no oftener than this.
const PLANNED_LOAD: f64 = 0.75;
const LEAST_PERIOD: Duration = Duration::from_secs(2);
/// About what an item takes beside its body.
const ITEM_BYTES: usize = 8;
/// A bulletin stays current for a question and this many periods, which allows for a few lost editions.
const CURRENT_PERIODS: u32 = 5;
/// The ages of copies that have come by different ways can be this far out of order. Editions then decide.
const AGE_SLACK: Duration = Duration::from_secs(5);
/// A node that has started or has been paused needs this long, and this many beacons, to meet its neighbours.
const MEETING_TIME: Duration = Duration::from_secs(4);
const MEETING_BEACONS: u32 = 2;

#[derive(Default)]
pub struct BulletinFlood {
    /// The stretch in which somebody has kept asking.
    asked_since: Time,
    asked_until: Time,
    /// Since when the node has run without a pause, and its last tick.
    running_since: Time,
    ticked_at: Time,
    /// For each radio, when it has air for the next.
    paid_at: BTreeMap<usize, Time>,
    told_at: Time,
    /// The time between this node's editions.
    period: Duration,
    /// This node's links, as its last edition has them.
    own_links: LinkState,
    /// The nodes to which the held links led at the last tick.
    reached: NodeSet,
    held: BTreeMap<(NodeId, BulletinPart), HeldBulletin>,
}

#[derive(Default)]
struct HeldBulletin {
    body: Vec<u8>,
    edition: u8,
    news: u8,
    /// The earliest that it can have been made, in microseconds of our clock, which may have started later.
    made_at: i64,
    /// Whether the question has lapsed since it came, so that changes may have gone untold.
    has_lapsed: bool,
    doubt: BreakDoubt,
    told: BTreeMap<NodeId, TimesTold>,
}

/// How often one listener has been told the edition and its news, by this node or by another, and when it last was.
#[derive(Clone, Copy, Default)]
struct TimesTold {
    edition: u8,
    news: u8,
    at: Time,
    /// When it last had all the tellings of an edition. Whichever has waited longest since then is next.
    turn_at: Time,
}

impl HeldBulletin {
    fn age(&self, now: Time) -> Duration {
        Duration::from_micros((now.0 as i64 - self.made_at).max(0) as u64)
    }

    fn replace(&mut self, edition: u8, news: u8, made_at: i64, body: Vec<u8>) {
        for told in self.told.values_mut() {
            (told.edition, told.news) = (0, if news == self.news { told.news } else { 0 });
        }
        (self.edition, self.news, self.made_at, self.body) = (edition, news, made_at, body);
        (self.has_lapsed, self.doubt) = (false, BreakDoubt::None);
    }

    /// What is left of the tellings to a neighbour. They may have gone into an outage, or to another boot.
    fn told(&self, links: &Links, listener: NodeId) -> TimesTold {
        let (told, session) =
            (self.told.get(&listener).copied().unwrap_or_default(), links.session(listener));
        let left = |count| {
            let since = if count == ACKNOWLEDGED { session.opened_at } else { session.since };
            if told.at < since { 0 } else { count }
        };
        TimesTold { edition: left(told.edition), news: left(told.news), ..told }
    }

    fn note_telling(&mut self, now: Time, links: &Links, listeners: NodeSet) {
        let more = |count: u8| count.max(MOST_TELLINGS.min(count.saturating_add(1)));
        for listener in listeners.iter() {
            let TimesTold { edition, news, turn_at, .. } = self.told(links, listener);
            let turn_at = if edition.saturating_add(1) >= tellings(links, listener) { now } else { turn_at };
            self.told
                .insert(listener, TimesTold { edition: more(edition), news: more(news), at: now, turn_at });
        }
    }

    /// If a neighbour is due it, its place in the queue: news first, by tellings, and then the rest in turn.
    /// `patience`: how long the listener may take to pass on what is no news.
    fn rank(
        &self,
        now: Time,
        part: BulletinPart,
        links: &Links,
        listener: NodeId,
        patience: Duration,
    ) -> Option<(u8, Time)> {
        let told = self.told(links, listener);
        let most = tellings(links, listener);
        let is_line = most > 1 && (links.session(listener).hears & links.neighbours).is_empty();
        if part == BulletinPart::Links && told.news < if is_line { MOST_TELLINGS } else { NEWS_TELLINGS } {
            // It passes news on in its next beacon, unless it has much. One that has nobody to pass it to is not waited for.
            let beacons = if most > 1 { told.news } else { told.news.min(1) };
            let is_due = now >= told.at + links.intervals.idle_beacon * 3 / 4 * beacons.into();
            return is_due.then_some((told.news, told.at));
        }
        match told.edition {
            0 => Some((MOST_TELLINGS, told.turn_at)),
            count if now < told.at + patience * count.into() => None,
            count if count < most => Some((MOST_TELLINGS, told.turn_at)),
            // Along a line even one edition in a hundred for each hop is too many to lose, so air that is left goes to those.
            count => (most > 1 && count < NEWS_TELLINGS).then_some((MOST_TELLINGS + 1, told.at)),
        }
    }
}

/// How often a neighbour is told an edition without news. If it has nobody to pass it on to, a loss costs only itself a period.
fn tellings(links: &Links, listener: NodeId) -> u8 {
    if (links.heard | NodeSet::of(links.me)).covers(links.session(listener).hears) { 1 } else { TELLINGS }
}

/// The time in which one node of a `crowd` earns the air for so many bytes.
fn price(rate: Rate, crowd: usize, bytes: usize) -> Duration {
    rate.bytes_time(bytes * crowd).div_f64(SHARE)
}

impl BulletinFlood {
    fn ask(&mut self, now: Time, until: Time) {
        if now >= self.asked_until && now < until {
            self.asked_since = now;
            self.held.values_mut().for_each(|held| held.has_lapsed = true);
        }
        self.asked_until = self.asked_until.max(until);
    }

    /// The other nodes' copies of one part.
    fn read<T>(
        &self,
        now: Time,
        lifetime: Duration,
        part: BulletinPart,
        decode: fn(&[u8]) -> Option<T>,
    ) -> BTreeMap<NodeId, Bulletin<T>> {
        let read = |(&(node, _), held): (&(NodeId, _), &HeldBulletin)| {
            let (age, said) = (held.age(now), decode(&held.body)?);
            let is_current = !held.has_lapsed && age < lifetime && !held.doubt.lasts(now);
            Some((node, Bulletin { age, is_current, said }))
        };
        self.held.iter().filter(|((_, of), _)| *of == part).filter_map(read).collect()
    }
}

impl Node {
    /// What each node has last said of itself, this one too. It also has the team send news for a minute or more.
    pub fn bulletins(&mut self, now: Time) -> Bulletins {
        let asked_for = price(self.fastest_rate(), self.crowd_size(), ASKED_BYTES);
        self.bulletins.ask(now, now + asked_for.clamp(ASKED_FOR, LONGEST_QUESTION));
        self.renew_bulletins(now);
        let (me, flood) = (self.store.me, &self.bulletins);
        let lifetime = ASKED_FOR + flood.period * CURRENT_PERIODS;
        let mut links = flood.read(now, lifetime, BulletinPart::Links, LinkState::decode);
        let mut figures = flood.read(now, lifetime, BulletinPart::Figures, Figures::decode);
        let (nodes, owed) = (self.schema.team.everyone() - self.store.retired, self.bulk.owed(&self.store));
        let meeting = MEETING_TIME + self.links.intervals.idle_beacon * MEETING_BEACONS;
        let is_meeting = now < flood.running_since + meeting;
        let mut own = self.with_debts(self.link_state(now, usize::MAX));
        // After a pause, each link is given time to show that it is still there.
        let is_unheard =
            |node: &NodeId| is_meeting && self.links.last_arrival(*node) < Some(flood.running_since);
        own.neighbours -= own.neighbours.iter().filter(is_unheard).collect();
        links.insert(me, Bulletin { age: Duration::ZERO, is_current: true, said: own });
        figures.insert(me, Bulletin { age: Duration::ZERO, is_current: true, said: self.figures(now) });
        Bulletins {
            me,
            nodes,
            links,
            figures,
            owed: nodes.iter().map(|node| (node, owed[node].iter().sum())).collect(),
            unrouted: self.links.out_of_reach(now, nodes - NodeSet::of(me)),
            is_meeting,
            has_waited: now >= flood.asked_since + lifetime,
        }
    }

    /// Each tick, and at each question: makes the editions of this node's own that are due.
    pub(super) fn renew_bulletins(&mut self, now: Time) {
        let (me, flood) = (self.store.me, &mut self.bulletins);
        let ticked_at = std::mem::replace(&mut flood.ticked_at, now);
        if now > ticked_at + TICK * 4 {
            flood.running_since = now;
            flood.follow_reach(ticked_at, NodeSet::EMPTY);
        }
        if now >= flood.asked_until {
            return;
        }
        let (period, links) = (self.bulletin_period(), self.link_state(now, own::MOST_LOST));
        self.bulletins.period = period;
        self.bulletins.follow_reach(now, links.neighbours);
        let flood = &self.bulletins;
        let age =
            |part| flood.held.get(&(me, part)).filter(|held| !held.has_lapsed).map(|held| held.age(now));
        let (links_age, figures_age) = (age(BulletinPart::Links), age(BulletinPart::Figures));
        let sets = |links: &LinkState| (links.neighbours, links.one_way);
        let is_news = links_age.is_none() || sets(&links) != sets(&flood.own_links);
        let links_period =
            if now >= flood.told_at + LONGEST_SILENCE { period.min(LONGEST_SILENCE) } else { period };
        let is_local_news = links.overdue != flood.own_links.overdue;
        if is_news || is_local_news || links_age >= Some(links_period) {
            self.bulletins.own_links = self.with_debts(links);
            let held = self.publish(now, BulletinPart::Links, is_news, self.bulletins.own_links.encode());
            // Chance makes many a link overdue in a large team, so only neighbours are told that at once.
            held.told.values_mut().filter(|_| is_local_news).for_each(|told| told.news = 0);
        }
        if figures_age.is_none_or(|age| age >= period) {
            self.publish(now, BulletinPart::Figures, false, self.figures(now).encode());
        }
    }

    fn publish(&mut self, now: Time, part: BulletinPart, is_news: bool, body: Vec<u8>) -> &mut HeldBulletin {
        // A boot seldom starts with the numbers at which the last one has ended.
        let [edition, news, ..] = self.store.boot.to_u64().to_le_bytes();
        let held = self.bulletins.held.entry((self.store.me, part));
        let held = held.or_insert(HeldBulletin { edition, news, ..Default::default() });
        held.replace(
            held.edition.wrapping_add(1),
            held.news.wrapping_add(is_news.into()),
            now.0 as i64,
            body,
        );
        held
    }

    /// The time between this node's editions, at which a relay in a usual crowd can pass on everybody's.
    fn bulletin_period(&self) -> Duration {
        let me = self.store.me;
        let own = self.bulletins.held.range((me, BulletinPart::Links)..=(me, BulletinPart::Figures));
        let bytes: usize = own.map(|(_, held)| held.body.len() + ITEM_BYTES).sum();
        let (crowd, size) = (self.crowd_size(), self.store.teammates().len() + 1);
        let is_clique = crowd == self.links.neighbours.len() + 1;
        let (origins, crowd) =
            if is_clique { (1, crowd) } else { (size, crowd.max(size.min(USUAL_TEAM as usize))) };
        price(self.fastest_rate(), crowd, bytes * origins).div_f64(PLANNED_LOAD).max(LEAST_PERIOD)
    }

    /// That of the radios which have a neighbour.
    fn fastest_rate(&self) -> Rate {
        let in_use = self.links.own().filter(|links| !links.neighbours.is_empty());
        in_use.map(|links| links.intervals.base_rate).max().unwrap_or(self.links.intervals.base_rate)
    }

    /// How many nodes share this one's air.
    fn crowd_size(&self) -> usize {
        (self.in_range() | NodeSet::of(self.store.me)).len()
    }

    pub(super) fn take_bulletin(&mut self, now: Time, radio: usize, envelope: Envelope, item: BulletinItem) {
        let BulletinItem { node, part, edition, news, asked_for, age, body } = item;
        self.bulletins.ask(now, now + Duration::from_secs(asked_for.into()));
        if !self.schema.team.everyone().contains(node) {
            return;
        }
        let (links, from) = (&self.links[radio], envelope.sender);
        let made_at = links.session(from).anchor.earliest(envelope.stamp.0 as i64 - age.as_micros() as i64);
        let made_at = made_at.min(now.0 as i64);
        let none = HeldBulletin { made_at: i64::MIN, has_lapsed: true, ..Default::default() };
        let held = self.bulletins.held.entry((node, part)).or_insert(none);
        let is_copy = (held.edition, &held.body[..]) == (edition, body);
        let is_newer = match made_at.abs_diff(held.made_at) < AGE_SLACK.as_micros() as u64 {
            true => edition.wrapping_sub(held.edition).cast_signed() > 0,
            false => made_at > held.made_at,
        };
        match () {
            () if is_copy && node == self.store.me => {}
            () if is_copy => (held.made_at, held.has_lapsed) = (held.made_at.max(made_at), false),
            () if is_newer && node != self.store.me => held.replace(edition, news, made_at, body.into()),
            () => return,
        }
        held.note_telling(now, links, links.earshot(from));
        held.told
            .insert(from, TimesTold { edition: ACKNOWLEDGED, news: ACKNOWLEDGED, at: now, turn_at: now });
    }

    /// Adds the bulletins that are first in the queue, while there is room and air for them.
    pub(super) fn fill_bulletins(&mut self, now: Time, radio: usize, audience: NodeSet, draft: &mut Draft) {
        if now >= self.bulletins.asked_until {
            return;
        }
        let (me, links) = (self.store.me, &self.links[radio]);
        let crowd = self.crowd_size();
        // A whole second less, so that no delay on the way can keep the question alive.
        let asked_for = (self.bulletins.asked_until - now).as_secs().saturating_sub(1) as u8;
        let audience = audience & links.neighbours;
        let listeners = |node: NodeId| {
            let is_apart = move |listener: &NodeId| node == me || !links.well_heard(*listener).contains(node);
            ((audience & links.talkers()) - NodeSet::of(node)).iter().filter(is_apart)
        };
        let flood = &mut self.bulletins;
        let patience = flood.period / 4;
        let paid_at = flood.paid_at.entry(radio).or_default();
        let price = |bytes| price(links.intervals.base_rate, crowd, bytes);
        let most_credit = BURST.max(price(BORROWED_BYTES));
        let credit = |tellings| match tellings {
            ..TELLINGS => most_credit,
            TELLINGS..MOST_TELLINGS => BURST,
            _ => Duration::ZERO,
        };
        while *paid_at <= now + most_credit {
            let due = flood.held.iter_mut().filter(|(_, held)| !held.has_lapsed).filter_map(
                |(&(node, part), held)| {
                    Some((
                        listeners(node).filter_map(|to| held.rank(now, part, links, to, patience)).min()?,
                        node,
                        part,
                        held,
                    ))
                },
            );
            let first = due.min_by_key(|(rank, ..)| *rank);
            let Some((_, node, part, held)) =
                first.filter(|((tellings, _), ..)| *paid_at <= now + credit(*tellings))
            else {
                return;
            };
            let (before, edition, news, body) = (draft.bytes.total(), held.edition, held.news, &held.body);
            let item = BulletinItem { node, part, edition, news, asked_for, age: held.age(now), body };
            if !draft.push(&Item::Bulletin(item)) {
                return;
            }
            held.note_telling(now, links, audience);
            *paid_at = (*paid_at).max(now - BURST) + price((draft.bytes.total() - before) as usize);
            flood.told_at = now;
        }
    }
}

//! Says when a node passes on another origin's part. Such parts ride in frames that leave anyway, and those that
//! find no room there get frames as bulk does.
//!
//! - A neighbour of the origin is *helped* once it has said that it lacks a record, and may not speak again in time
//!   (P6). The helpers' tries cross other links than the origin's, and so fail independently. On a slow radio
//!   they also go *blind*, to a neighbour that has yet to speak.
//! - A node beyond the origin's range gets every record of a stream, and a version of a busy key now and then. So does
//!   one that the origin may not hear, or neglects on a faint link, once a record is too old for help.
//! - An origin gets the lasting values of its earlier boots in the same way, and passes them on like a teammate's.
//! - Those with the best links to the listener go first.
//!
//! Invariant: leaving a part to other holders delays it, and never keeps it from a neighbour. They may be silent for reasons that
//! this node cannot see, so every holder serves a [neglected](super::holdings::FeedAck::neglected_end) one.

use std::ops::RangeInclusive;
use std::time::Duration;

use rille_link::{GOOD_DELIVERY, Links};
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;

use super::budget::Channel;
use super::feed::{Feed, Held};
use super::pick::{Pick, Purpose};
use super::{DEADLINE, LAST_CALL, Urgent};

/// Help starts this many rounds before the last call: one for the neighbour to speak, and the rest for the helpers.
const HELP_ROUNDS: f64 = 2.5;
/// While a throng meets, most of what a neighbour lacks is about to come with an echo. Help then answers only its last word.
const LAST_WORD_ROUNDS: f64 = 1.5;
/// Among so many neighbours, about so many of the next to speak answer a last word too. The turns of the others may come too late.
const MANY_NEIGHBOURS: usize = 12;
const NEXT_SPEAKERS: u32 = 3;
/// A crowd's node that has told nothing of a feed for this many rounds before a part is taken to have that. Or all would rank first at a meeting.
const UNTOLD_ROUNDS: u32 = 2;
/// This many help a neighbour for each try that it has missed, and no more than this. More would only cross each other.
const HELPERS_A_MISS: usize = 2;
const MOST_HELPERS: usize = 6;
/// Helpers leave this share of the time that is left after any copy that they hear.
const HELP_GAP: f64 = 0.15;
/// The first helper leaves none once the neighbour has missed the tries of this many rounds, as one in a thousand do at 10% loss.
const VAIN_MISSES: u32 = 3;
/// The same round a faint link, where every record needs help and the first copy mostly arrives. `journal/faint-links.md` has the runs.
const FAINT_HELPERS: usize = 3;
const FAINT_HELP_GAP: f64 = 0.4;
/// On a slow radio they do not wait for a denial in this last part of the deadline, while all copies so far fail this often.
/// The next helper has mostly not heard the last, and adds one more. `journal/slow-radios.md` has the runs.
const BLIND_LEAD: Duration = ms(200);
const BLIND_RISK: f64 = 0.03;
/// Helpers offer this many parts at most. The origin sends a longer backlog itself.
const HELP_WINDOW: usize = 3;
/// Those out of the origin's range get one version of a busy key in this time, from one of this many relays.
const RELAYED_VERSION_GAP: Duration = ms(380);
const MOST_RELAYS: usize = 2;
/// A stream is not passed on for this long after its origin or the listener has come into range.
const MEETING_TIME: Duration = ms(300);
/// A link that has worked only one way for this long after a meeting is taken to stay so.
const ONE_WAY_TIME: Duration = ms(1000);
/// Of each feed, this many parts are offered to one neighbour at a time. They must not all fit one frame, or nothing
/// would ask for the next.
const WINDOW: usize = 96;
/// Of a `latest` feed they are chosen among the oldest so many, which bounds a step. The radio carries no more busy keys.
const VALUES_WINDOW: usize = 512;

impl Urgent {
    pub(super) fn pick_relays(
        &self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        pick: &mut impl FnMut(Pick),
    ) {
        let is_thronged = links.is_thronged(now);
        for (index, feed) in self.feeds_on(links).filter(|(_, feed)| !feed.is_own) {
            let listeners = (audience & links.neighbours).iter().filter(|node| feed.is_for(links, *node));
            for node in listeners.filter(|node| feed.acks[node.index()].frontier < feed.top()) {
                let session = links.session(node);
                // Where groups with backlogs meet, each origin is about to reach the listener itself.
                let is_new =
                    |node| links.heard.contains(node) && now < links.session(node).heard_since + MEETING_TIME;
                if !session.kinds.shares(feed.kind)
                    || self.yields(now, links, feed, node)
                    || !feed.is_latest
                        && (is_new(node) || is_new(feed.origin) || self.is_premature(feed, node))
                {
                    continue;
                }
                // A node that has just come into range may not have heard the origin yet.
                let has_met =
                    now >= session.since + links.intervals.fast_beacon.max(links.intervals.greeting_gap);
                if (!self.is_in_reach(links, feed.origin, node) || feed.is_outlived(links)) && has_met {
                    self.pick_far(now, links, index, node, pick);
                } else if links.intervals.broadcast && ![node, self.me].contains(&feed.origin) {
                    if !self.parities[links.radio].covers(node, feed) {
                        self.pick_help(now, links, (index, node), is_thronged, pick);
                    }
                    // An origin that does not hear the listener never learns what it has missed.
                    let is_heard = links.heard.contains(feed.origin) && links.are_linked(feed.origin, node);
                    // One that hears it faintly leaves it to the relays.
                    let ack = &feed.acks[node.index()];
                    let is_left = || {
                        ack.frontier < ack.neglected_end
                            && (links.delivery(feed.origin, node) < GOOD_DELIVERY
                                || links.delivery(node, feed.origin) < GOOD_DELIVERY)
                    };
                    if (!is_heard || is_left()) && now >= session.since + ONE_WAY_TIME {
                        let is_old = |old: &Pick| !feed.parts[old.part].is_young(now);
                        self.pick_far(now, links, index, node, &mut |old| {
                            Some(old).filter(is_old).into_iter().for_each(&mut *pick)
                        });
                    }
                }
            }
        }
    }

    /// Whether a feed of copies waits for one that is likely to have the same values. Every voter and member has one after a sleep.
    ///
    /// Its parts call those values dead that a later feed of copies has, so `node` must have that one first.
    fn yields(&self, now: Time, links: &Links, feed: &Feed, node: NodeId) -> bool {
        let is_ahead = |other: &Feed| {
            (other.kind, other.origin) == (feed.kind, feed.origin)
                && other.is_copied()
                && other.boot > feed.boot
                && other.is_for(links, node)
                && other.owed(now, node, 0).next().is_some()
        };
        feed.is_copied() && (now < feed.yields_until || self.feeds.iter().any(is_ahead))
    }

    /// Whether the parts that `sender` sends can be expected to reach a neighbour of this node's. Without broadcast it
    /// sends none to a node that it does not hear.
    pub(super) fn is_in_reach(&self, links: &Links, sender: NodeId, listener: NodeId) -> bool {
        match links.intervals.broadcast {
            true => links.session(listener).hears.contains(sender),
            false => links.heard.contains(sender) && links.are_linked(sender, listener),
        }
    }

    /// For a node that hears the origin. Only with broadcast can others see what it lacks.
    fn pick_help(
        &self,
        now: Time,
        links: &Links,
        (index, node): (usize, NodeId),
        is_thronged: bool,
        pick: &mut impl FnMut(Pick),
    ) {
        let (feed, session, Channel { round, latency, .. }) = (
            &self.feeds[index],
            links.session(node),
            self.budgets[links.radio].channel.to(links.session(node)),
        );
        // The doubt is mostly the slack of a clock's bound, so the latest possible birth is the likeliest.
        let last_call = |part: &Held| part.born_at() + part.doubt + LAST_CALL - latency;
        let is_young = |part: &&Held| now < last_call(part) + latency / 2;
        // A record of a stream that has arrived still waits for those before it.
        let oldest = match feed.is_latest {
            true => feed.lacking(node).map(|(_, part)| part).rev().take_while(is_young).last(),
            false => feed
                .parts
                .range(feed.position(feed.acks[node.index()].frontier)..)
                .rev()
                .take_while(is_young)
                .last(),
        };
        let covers = feed.covers[links.link_to(node)];
        if let Some(part) = oldest.filter(|part| now + BLIND_LEAD > last_call(part))
            && self.needs_blind_copy(now, links, feed, part, node)
        {
            pick(Pick::new(Purpose::Help, index, feed.position(part.seq), now));
        }
        let Some(oldest) = oldest.filter(|oldest| oldest.arrived < covers + latency / 2) else { return };
        let mut lead = round.mul_f64(if is_thronged { LAST_WORD_ROUNDS } else { HELP_ROUNDS });
        let is_faint = links.delivery(feed.origin, node) < GOOD_DELIVERY;
        // A copy over another faint link would most likely be lost too.
        if is_faint && feed.is_latest && !links.well_heard(node).contains(self.me) {
            return;
        }
        if !feed.is_latest && oldest.count == 1 || is_faint {
            lead += round;
        }
        if session.heard_at + lead < last_call(oldest) {
            return;
        }
        // The more of the origin's tries have failed, the fewer are left.
        let misses = if is_faint {
            u32::MAX
        } else {
            1 + (covers + latency / 2 - oldest.arrived).div_duration_f64(round) as u32
        };
        let (most, gap_share) =
            if is_faint { (FAINT_HELPERS, FAINT_HELP_GAP) } else { (MOST_HELPERS, HELP_GAP) };
        let rank = self.rank(links, feed, oldest.seq..=oldest.seq, node);
        let is_next = links.neighbours.len() >= MANY_NEIGHBOURS
            && session.heard_at + round.mul_f64(LAST_WORD_ROUNDS) > last_call(oldest)
            && now < session.heard_at + round * NEXT_SPEAKERS / links.neighbours.len() as u32;
        // The origin's last tries come too close together to leave a gap, and one burst of loss can take them all.
        let gap_share =
            if is_next || rank == 0 && !is_faint && misses >= VAIN_MISSES { 0.0 } else { gap_share };
        if !is_next && rank >= (misses as usize).saturating_mul(HELPERS_A_MISS).min(most) {
            return;
        }
        let open_at = self.budgets[links.radio].help_at(misses);
        let serves =
            |(_, part): &(usize, &Held)| part.is_live(now) && (!feed.is_latest || part.line == oldest.line);
        if !feed.is_latest && feed.lacking(node).filter(serves).nth(HELP_WINDOW).is_some() && !is_faint {
            return;
        }
        let start = if feed.is_latest { oldest.first() } else { 0 };
        for (part, held) in feed.lacking_from(node, start).filter(serves).take(HELP_WINDOW) {
            // At a meeting every node lacks something of every origin, and large parts would jam the channel.
            if held.bytes.len() > links.intervals.frame_bytes / 4 && now < session.since + DEADLINE {
                continue;
            }
            let gap = (last_call(oldest) - now).mul_f64(gap_share)
                + links.rate(NodeSet::of(node)).bytes_time(held.bytes.len()) * 2;
            pick(Pick::new(Purpose::Help, index, part, open_at.max(held.sent[links.link_to(node)] + gap)));
        }
    }

    /// Whether a part has had too few copies for a listener that has not acknowledged it, and whose denial would come too late.
    fn needs_blind_copy(&self, now: Time, links: &Links, feed: &Feed, part: &Held, node: NodeId) -> bool {
        self.budgets[links.radio].channel.is_slow
            && links.intervals.full_frame < BLIND_LEAD
            && (part.count == 1 && part.is_live(now) && feed.is_needed(part.seq, node))
            && (part.copies < 2 || links.losses.share(node).powi(part.copies.into()) > BLIND_RISK)
    }

    /// For a node beyond the origin's range. A version that has been begun is finished before the next of its key, or a
    /// busy key of several parts would never get through. The keys that have waited longest go first.
    fn pick_far(&self, now: Time, links: &Links, index: usize, node: NodeId, pick: &mut impl FnMut(Pick)) {
        let feed = &self.feeds[index];
        if feed.is_latest {
            return self.pick_far_from(now, links, (index, 0), node, pick);
        }
        for start in feed.starts(now, node) {
            // The node may have had these, so they go last.
            let waits_since = if start < feed.had_end(node) { now } else { Time::ZERO };
            self.pick_far_from(now, links, (index, start), node, &mut |far| {
                pick(Pick { waits_since, ..far })
            });
        }
        // Other holders cannot be told from nodes that take these for dead, so none is ranked.
        for (part, held) in feed.owed_old_copies(now, node).take(WINDOW) {
            if feed.is_denied(held, links.link_to(node)) {
                pick(Pick::new(Purpose::Spare, index, part, now));
            }
        }
    }

    fn pick_far_from(
        &self,
        now: Time,
        links: &Links,
        (index, start): (usize, u64),
        node: NodeId,
        pick: &mut impl FnMut(Pick),
    ) {
        let feed = &self.feeds[index];
        let is_begun =
            |part: &Held| feed.last_relayed(part, node).is_some_and(|relay| relay.first == part.first());
        let is_unfinished = |part: &Held| part.count > 1 && part.expires > now && is_begun(part);
        let wanted = feed
            .lacking_from(node, start)
            .filter(|(_, part)| (part.is_live(now) || is_unfinished(part)) && feed.can_pass_on(part));
        let (mut unfinished, mut picks) = (Vec::new(), Vec::new());
        for (part, held) in wanted
            .chain(feed.closing(now, node))
            .filter(|(_, part)| part.seq >= start)
            .take(if feed.is_latest { VALUES_WINDOW } else { WINDOW })
        {
            if is_unfinished(held) {
                unfinished.push(held.line);
            }
            let last = feed.last_relayed(held, node).map_or(Time::ZERO, |relay| relay.began);
            let is_new_version =
                feed.is_latest && held.sent[links.link_to(node)] == Time::ZERO && !is_begun(held);
            let must_wait =
                is_new_version && (now < last + RELAYED_VERSION_GAP || unfinished.contains(&held.line));
            if !must_wait && feed.is_denied(held, links.link_to(node)) {
                picks.push((if is_unfinished(held) { Time::ZERO } else { last }, part));
            }
        }
        picks.sort_unstable();
        // Greetings that fail have spare parts make way, though only those can then bring the records in time.
        // So do the tries of an origin that the listener has ceased to hear in a burst of losses.
        let is_paused = self.budgets[links.radio].open_at(Purpose::Spare) > now && !links.is_thronged(now);
        let is_trying = links.intervals.broadcast
            && links.heard.contains(feed.origin)
            && links.session(feed.origin).hears.contains(node);
        let is_greeting = is_paused && links.strangers(now, node).contains(feed.origin);
        for (waits_since, part) in picks.into_iter().take(WINDOW) {
            let held = &feed.parts[part];
            if held.seq < feed.acks[node.index()].neglected_end
                || self.rank(links, feed, held.first()..=held.seq, node) < MOST_RELAYS
            {
                let is_stuck = is_greeting || is_paused && is_trying && held.is_young(now);
                let is_help = is_stuck && held.bytes.len() <= links.intervals.frame_bytes / 4;
                let purpose = if is_help { Purpose::Help } else { Purpose::Spare };
                pick(Pick { waits_since, ..Pick::new(purpose, index, part, now) });
            }
        }
    }

    /// How many neighbours that have the last of some `parts` come before this node in passing it on to `listener`. Those with
    /// good links come first, in an order that changes with the first.
    fn rank(&self, links: &Links, feed: &Feed, parts: RangeInclusive<u64>, listener: NodeId) -> usize {
        let ((first, last), hears) = (parts.into_inner(), links.session(listener).hears);
        let has_hops = |node| {
            hears.contains(feed.origin)
                || feed.hops.is_none_or(|hops| links.hops_from(node, feed.origin) < hops)
        };
        // A node relays only to its neighbours, which takes both directions.
        let others = (links.neighbours & hears) - NodeSet::of(feed.origin);
        let others = others.iter().filter(|node| links.are_linked(*node, listener) && has_hops(*node));
        let good = links.good_senders(listener);
        let place =
            |node: NodeId| (!good.contains(node), (u64::from(node.0) + first) % feed.acks.len() as u64);
        let arrived = feed.parts.get(feed.position(last)).map_or(Time::ZERO, |part| part.arrived);
        let told_from = arrived - self.budgets[links.radio].channel.round * UNTOLD_ROUNDS;
        let is_untold = |node: NodeId| {
            links.crowd().is_some()
                && feed.covers[links.link_to(node)] < told_from
                && links.heard.contains(feed.origin)
                && links.session(node).hears.contains(feed.origin)
        };
        let has_it = |node: NodeId| {
            !feed.is_needed(last, node) || is_untold(node) || self.parities[links.radio].covers(node, feed)
        };
        others.filter(|node| place(*node) < place(self.me) && has_it(*node)).count()
    }
}

//! Says when a node passes on another origin's part. Such parts only ride in frames that leave anyway.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::feed::{Feed, Held};
use super::send::{Pick, Reason};
use super::{CROWD, Urgent};
use crate::link::{Links, Session};
use crate::tempo::ms;

/// Those out of the origin's range get one version of a busy key in this time.
const VERSION_GAP: Duration = ms(380);
/// A neighbour of the origin is helped once it still lacks a value this long after, when it has missed a second chance.
const VALUE_HELP_AFTER: Duration = ms(130);
/// In a crowd somebody has always missed two, and help comes at once, so it waits for a third.
const CROWD_HELP_AFTER: Duration = ms(230);
/// No later version stands in for a record of a stream.
const STREAM_HELP_AFTER: Duration = ms(60);
/// Helpers leave this gap after any copy that they hear, so that few of them answer the same need.
const HELP_GAP: Duration = ms(25);
/// Of the nodes that could pass a part on, this many do. Their frames cross, so more would only repeat each other.
const MOST_RELAYS: usize = 4;
/// Of each feed, this many parts are offered to one neighbour at a time.
const WINDOW: usize = 48;
/// The origin sends a backlog itself, so helpers offer only its first parts.
const HELP_WINDOW: usize = 3;

impl Urgent {
    pub(super) fn pick_relays(
        &self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        pick: &mut impl FnMut(Pick),
    ) {
        let has_air = self.budget.open_at(Reason::Help) <= now;
        for (feed_index, feed) in self.active_feeds().filter(|(_, feed)| feed.origin != self.me) {
            let listeners = (audience & links.neighbours) - NodeSet::of(feed.origin);
            for node in listeners.iter().filter(|node| feed.acks[node.index()].frontier < feed.top()) {
                let session = links.session(node);
                if !session.kinds.shares(feed.kind) {
                    continue;
                }
                if let Some(rescue) = self.pick_rescue(now, feed_index, node, session) {
                    pick(rescue);
                }
                // A node that has just come into range may not have heard the origin yet.
                let direct =
                    session.hears.contains(feed.origin) || now < session.since + self.tempo.brisk_beacon;
                if !has_air || direct && !self.needs_help(now, feed, node, session) {
                    continue;
                }
                let wanted = feed.lacking(node).filter(|(_, part)| part.is_live(now));
                let most = if direct && !feed.is_latest { HELP_WINDOW } else { WINDOW };
                for (index, part) in wanted.chain(feed.closing(now, node).filter(|_| !direct)).take(most) {
                    if self.relays_ahead(feed, part.seq, session.hears & links.neighbours) >= MOST_RELAYS {
                        continue;
                    }
                    let sent = part.sent[node.index()];
                    let at = match () {
                        () if direct => sent + HELP_GAP,
                        () if !feed.is_denied(part, node) => continue,
                        () if feed.is_latest && sent == Time::ZERO => feed.sent[node.index()] + VERSION_GAP,
                        () => sent,
                    };
                    let is_help = direct && (!feed.is_latest || part.is_young(now));
                    let reason = if is_help { Reason::Help } else { Reason::Spare };
                    pick(Pick::new(reason, feed_index, index, at));
                }
            }
        }
    }

    /// How many of `candidates` have a part, and come before this node in an order that changes with the part.
    fn relays_ahead(&self, feed: &Feed, seq: u64, candidates: NodeSet) -> usize {
        let place = |node: NodeId| (u64::from(node.0) + seq) % feed.acks.len() as u64;
        let is_ahead =
            |node: &NodeId| feed.acks[node.index()].frontier > seq && place(*node) < place(self.me);
        candidates.iter().filter(is_ahead).count()
    }

    /// Whether a neighbour of the feed's origin is falling behind. Only with broadcast can others see that.
    fn needs_help(&self, now: Time, feed: &Feed, node: NodeId, session: &Session) -> bool {
        if !self.schema.team.radio.broadcast {
            return false;
        }
        let is_young = |part: &&Held| part.is_young(now);
        if feed.is_latest {
            let patience = if session.hears.len() > CROWD { CROWD_HELP_AFTER } else { VALUE_HELP_AFTER };
            let mut lacking = feed.lacking(node).map(|(_, part)| part).rev().take_while(is_young);
            return lacking.any(|part| session.spoke_at >= part.arrived + patience);
        }
        // A record of a stream that has arrived still waits for those before it.
        let waiting = feed.parts.range(feed.position(feed.acks[node.index()].frontier)..);
        waiting.rev().take_while(is_young).any(|part| session.spoke_at >= part.arrived + STREAM_HELP_AFTER)
    }
}

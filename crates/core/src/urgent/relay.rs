//! Says when a node passes on another origin's part. Such parts only ride in frames that leave anyway.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Policy, Time};

use super::Urgent;
use super::feed::{Feed, Held};
use super::send::{LAST_CALL, Pick, Reason, is_denied, lacking};
use crate::link::{Links, Session};
use crate::tempo::ms;

/// Those out of the origin's range get one version of a busy key in this time.
const VERSION_GAP: Duration = ms(300);
/// A neighbour of the origin is helped once it still lacks a part this long after, when it has missed a second chance.
const HELP_AFTER: Duration = ms(130);
/// Helpers leave this gap after any copy that they hear, so that few of them answer the same need.
const HELP_GAP: Duration = ms(40);

impl Urgent {
    pub(super) fn pick_relays(
        &self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        pick: &mut impl FnMut(Pick),
    ) {
        for (feed_index, feed) in self.current_feeds().filter(|(index, _)| *index != 0) {
            let listeners = (audience & links.neighbours) - NodeSet::of(feed.origin);
            for node in listeners.iter().filter(|node| feed.acked[node.index()] < feed.top()) {
                let session = links.session(node);
                // A node that has just come into range may not have heard the origin yet.
                let direct =
                    session.hears.contains(feed.origin) || now < session.since + self.tempo.brisk_beacon;
                if direct && !self.needs_help(now, feed, node, session) {
                    continue;
                }
                for (place, (index, part)) in
                    lacking(feed, node).filter(|(_, part)| part.is_live(now)).enumerate()
                {
                    let Some(kind) = part.kind else { continue };
                    let aired = part.aired[node.index()];
                    let at = match self.schema[kind].policy {
                        // A frontier denies only the first part. Those after it have probably arrived.
                        Policy::All if direct && place > 0 => continue,
                        _ if direct => aired + HELP_GAP,
                        _ if !is_denied(part, node, session) => continue,
                        Policy::Latest if aired == Time::ZERO => feed.relayed[node.index()] + VERSION_GAP,
                        _ => aired,
                    };
                    pick(Pick { reason: Reason::Relay, feed: feed_index, part: index, at, prompt: false });
                }
            }
        }
    }

    /// Whether a neighbour of the feed's origin is falling behind. Only with broadcast can others see that.
    fn needs_help(&self, now: Time, feed: &Feed, node: NodeId, session: &Session) -> bool {
        let is_overdue = |(_, part): (usize, &Held)| {
            session.spoke_at >= part.arrived + HELP_AFTER && now < part.born_at() + LAST_CALL
        };
        self.schema.team.radio.broadcast && lacking(feed, node).any(is_overdue)
    }
}

//! Says when a node passes on another origin's part whatever it costs, because a neighbour may get it late (P6).
//!
//! The origin's tries all cross one link and wait in one queue. Those of the nodes around fail independently, and
//! take no frames of their own.

use std::time::Duration;

use rille_types::{NodeId, Time};

use super::feed::Held;
use super::send::{Pick, Reason};
use super::{CROWD, Urgent};
use crate::link::Session;
use crate::tempo::ms;

/// A neighbour is rescued if it still lacked a record of this age, by when nearly all have arrived.
const MISSED_AGE: Duration = ms(230);
/// It must have spoken this long after the record came here, or the same frame may still have been on its way to it.
const CROSSING: Duration = ms(40);
/// A copy that leaves later than this would not get through the queue in time.
const LAST_AGE: Duration = ms(465);

impl Urgent {
    /// The part of another origin's feed that `node` needs first to be in time.
    pub(super) fn pick_rescue(
        &self,
        now: Time,
        feed_index: usize,
        node: NodeId,
        session: &Session,
    ) -> Option<Pick> {
        let feed = &self.feeds[feed_index];
        // Only with broadcast can others see what a neighbour of the origin lacks.
        if !self.schema.team.radio.broadcast || !session.hears.contains(feed.origin) {
            return None;
        }
        // So many rescuers would lengthen the queue, and so make more records seem missed, until the channel jams.
        if session.hears.len() > CROWD {
            return None;
        }
        // The doubt is mostly the slack of a clock's bound, so the latest possible birth is the likeliest.
        let born = |part: &Held| part.born_at() + part.doubt;
        let (_, oldest) =
            feed.lacking(node).rev().take_while(|(_, part)| now < born(part) + LAST_AGE).last()?;
        if session.spoke_at < (born(oldest) + MISSED_AGE).max(oldest.arrived + CROSSING) {
            return None;
        }
        let serves = |part: &Held| part.is_live(now) && (!feed.is_latest || part.line == oldest.line);
        let (index, part) = feed.lacking(node).find(|(_, part)| serves(part))?;
        // The origin sends a backlog itself.
        (part.seq >= oldest.seq).then(|| Pick::new(Reason::Rescue, feed_index, index, now))
    }
}

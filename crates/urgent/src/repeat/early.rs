//! Brings some tries forward where a frame may wait long for the channel.
//!
//! The radio draws among the nodes that have a frame waiting. Between open slots that are full of bulk, a frame can lose ten
//! draws in a row, and all of its sender's later tries wait behind it. So tries that come as late as they can fail together.
//! Those here leave while there is still time for such a wait. `journal/late-tail.md` has the runs behind the constants.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

use super::Need;
use super::tries::Race;
use crate::budget::Channel;
use crate::pick::{Pick, Purpose};

/// They begin at this age of a record that has been denied. It has had one or two home slots by then.
const EARLY_AGE: Duration = ms(190);
/// They are this far apart. At 1 Mbps, a wait that is so much longer is about five times rarer.
const EARLY_GAP: Duration = ms(35);
/// They begin one gap later for each helper, whose frames wait in another radio, and this many while there is no denial.
const UNDENIED_GAPS: u32 = 2;

impl Need<'_> {
    /// The next early try of a small part, if the channel calls for any.
    pub(super) fn early_try(&self, index: usize, race: &Race) -> Option<Pick> {
        let Self { now, feed, budget, channel: Channel { round, latency, is_contended, .. }, .. } = *self;
        let (part, link) = (&feed.parts[index], self.links.link_to(self.node));
        // Where acknowledgements take longer, nearly every record would get such tries.
        let has_quick_answers = self.is_prompt && latency < round && !self.has_long_round();
        let is_small = part.count == 1 && !self.is_backlog && self.fits_any_frame(part.bytes.len());
        if !(is_contended && has_quick_answers && is_small) || self.is_faint || race.lag.aired >= now {
            return None;
        }
        let gaps = self.helpers.len() as u32 + if race.is_denied() { 0 } else { UNDENIED_GAPS };
        // A new version follows the last copy of the one that it replaces.
        let sent = if part.sent[link] == Time::ZERO { feed.sent[link] } else { part.sent[link] };
        let at = (race.lag.since + EARLY_AGE + EARLY_GAP * gaps).max(sent + EARLY_GAP);
        let at = at.max(budget.open_at(Purpose::Guess)).max(budget.guess_at());
        (at < race.last_call).then(|| Pick {
            worth_at: at,
            guessers: self.sharers,
            ..Pick::new(Purpose::Guess, self.feed_index, index, at)
        })
    }
}

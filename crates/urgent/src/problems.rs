//! Says in words what goes wrong with time-sensitive records.

use std::time::Duration;

use rille_types::Time;

use super::Urgent;
use super::lateness::Sign;
use super::thinning::VERSION_GAP;

/// A problem is shown for this long after its last sign, so that an operator or a scrape of the metrics sees it.
const SHOWN_FOR: Duration = Duration::from_secs(15);

impl Urgent {
    pub fn problems(&self, now: Time) -> impl Iterator<Item = String> {
        let is_recent = move |at: Time| now < at + SHOWN_FOR;
        let thinned = self.load.thinned().filter(move |(_, at)| is_recent(*at)).map(|(kind, _)| {
            format!(
                "The team writes more time-sensitive records than the radio has air for, so versions of {:?} are \
                 skipped. Each key is still sent every {VERSION_GAP:?}. Write it less often, or make it smaller.",
                self.schema[kind].name
            )
        });
        let refused = self.load.refusals().filter(move |(_, at)| is_recent(*at)).map(|(kind, _)| {
            format!(
                "The team's time-sensitive records need more air than the radio has, so writes of {:?} are refused. \
                 Write fewer or smaller ones, or raise the type's `priority`.",
                self.schema[kind].name
            )
        });
        let late = self.lateness.since(now - SHOWN_FOR).into_iter().map(|((sign, kind), nodes)| {
            let (kind, nodes) = (&self.schema[kind].name, self.schema.names(nodes));
            let too_short = "The type's `expiry` is too short for the radio's delay and the disk's fsync.";
            match sign {
                Sign::Late => format!(
                    "Records of {kind:?} reach {nodes} late or never. Look for loss or a slow channel, a slow disk \
                     here, or too short an `expiry`."
                ),
                Sign::ExpiredThere => format!("Records of {kind:?} expire on their way to {nodes}. {too_short}"),
                Sign::ExpiredHere => format!("Records of {kind:?} expire on their way from {nodes}. {too_short}"),
            }
        });
        let handover = self.handovers.awaited().map(|nodes| {
            let until = match nodes.is_empty() {
                true => "they have expired".to_owned(),
                false => format!("they are on the disks of {}", self.schema.names(nodes)),
            };
            format!(
                "This node is no voter or member any more, but may have the only second copy of time-sensitive \
                 records. Keep it running and in range until {until}."
            )
        });
        thinned.chain(refused).chain(late).chain(handover)
    }
}

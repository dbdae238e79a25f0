//! Notices when large frames do not get through, which means that the MTU is set too high.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

use crate::wire::Summary;

/// Only one segment in this time is watched. A fast radio sends hundreds before the first summary can come, or before
/// a neighbour is missed.
const SAMPLE_GAP: Duration = Duration::from_millis(100);
/// So many must be sent without one arriving, which takes ten seconds at least and is more than loss explains.
const ALARM: usize = 100;

#[derive(Default)]
pub struct LargeFrames {
    /// The last watched segments since one arrived, each with the listeners that needed it.
    unheard: VecDeque<(RunNo, Range<u64>, NodeSet)>,
    next_sample: Time,
}

impl LargeFrames {
    pub fn are_lost(&self) -> bool {
        self.unheard.len() == ALARM
    }

    /// Notes a segment that needed a large frame.
    pub fn note_sent(&mut self, now: Time, no: RunNo, range: Range<u64>, needing: NodeSet) {
        if self.next_sample <= now {
            self.next_sample = now + SAMPLE_GAP;
            self.unheard.push_front((no, range, needing));
            self.unheard.truncate(ALARM);
        }
    }

    pub fn note_summary(&mut self, from: NodeId, no: RunNo, summary: &Summary) {
        let has_arrived = |(run, sent, needing): &(RunNo, Range<u64>, NodeSet)| {
            let covers = |held: &Range<u64>| held.start <= sent.start && sent.end <= held.end;
            *run == no
                && needing.contains(from)
                && (sent.end <= summary.prefix || summary.ranges.iter().any(covers))
        };
        if self.unheard.iter().any(has_arrived) {
            self.unheard.clear();
        }
    }
}

//! Notices when large frames do not get through, which means that the MTU is set too high.

use std::collections::VecDeque;
use std::ops::Range;

use rille_log::RunNo;

use crate::wire::Summary;

const REMEMBERED: usize = 128;
/// One segment that arrives makes up for this many that do not, so a lossy link raises no alarm.
const CREDIT: u32 = 20;
const ALARM: u32 = 200;

#[derive(Default)]
pub struct LargeFrames {
    /// The last segments that needed a large frame.
    sent: VecDeque<(RunNo, Range<u64>)>,
    doubt: u32,
}

impl LargeFrames {
    pub fn are_lost(&self) -> bool {
        self.doubt > ALARM
    }

    pub fn note_sent(&mut self, no: RunNo, range: Range<u64>) {
        self.sent.truncate(REMEMBERED);
        self.sent.push_front((no, range));
        self.doubt = (self.doubt + 1).min(2 * ALARM);
    }

    pub fn note_summary(&mut self, no: RunNo, summary: &Summary) {
        let before = self.sent.len();
        self.sent.retain(|(run, sent)| {
            let covers = |held: &Range<u64>| held.start <= sent.start && sent.end <= held.end;
            *run != no || sent.end > summary.prefix && !summary.ranges.iter().any(covers)
        });
        self.doubt = self.doubt.saturating_sub(CREDIT * (before - self.sent.len()) as u32);
    }
}

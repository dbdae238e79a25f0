//! Notices when large frames do not get through, which means that the MTU is set too high.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

/// Only one segment in this time is watched. A fast radio sends hundreds before the first summary can come, or before
/// a neighbour is missed.
const SAMPLE_GAP: Duration = Duration::from_millis(100);
/// So many must be sent without one arriving, which takes ten seconds at least and is more than loss explains.
const ALARM: usize = 100;

/// Bytes of a frame, with the listeners that needed them.
pub struct Watched {
    pub run: RunNo,
    pub range: Range<u64>,
    pub needing: NodeSet,
}

#[derive(Default)]
pub struct LargeFrames {
    /// The last watched segments since one arrived.
    unheard: VecDeque<Watched>,
    next_sample: Time,
}

impl LargeFrames {
    pub fn are_lost(&self) -> bool {
        self.unheard.len() == ALARM
    }

    /// Notes the segments of a frame that has `bytes`, of the `most` that one can have.
    pub fn note_sent(&mut self, now: Time, segments: Vec<Watched>, bytes: usize, most: usize) {
        if bytes < most * 2 / 3 {
            // What is sent again in a small frame no longer shows that a large one has arrived.
            let overlap = |old: &Watched, new: &Watched| {
                old.run == new.run && old.range.start < new.range.end && new.range.start < old.range.end
            };
            let repeated = self.unheard.iter_mut().filter(|old| segments.iter().any(|new| overlap(old, new)));
            repeated.for_each(|old| old.needing = NodeSet::EMPTY);
        } else if self.next_sample <= now
            // A short one may have arrived before, in a small frame.
            && let Some(long) = segments.into_iter().find(|it| it.range.end - it.range.start >= most as u64 / 3)
        {
            self.next_sample = now + SAMPLE_GAP;
            self.unheard.push_front(long);
            self.unheard.truncate(ALARM);
        }
    }

    /// `from` has said that it holds the run up to `prefix`, and `ranges` beyond.
    pub fn note_held(&mut self, from: NodeId, no: RunNo, prefix: u64, ranges: &[Range<u64>]) {
        let has_arrived = |Watched { run, range: sent, needing }: &Watched| {
            let covers = |held: &Range<u64>| held.start <= sent.start && sent.end <= held.end;
            *run == no && needing.contains(from) && (sent.end <= prefix || ranges.iter().any(covers))
        };
        if self.unheard.iter().any(has_arrived) {
            self.unheard.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LISTENER: NodeId = NodeId(1);

    fn send(frames: &mut LargeFrames, turn: u32, ranges: &[Range<u64>]) {
        let watched = |range: &Range<u64>| Watched {
            run: 0,
            range: range.clone(),
            needing: NodeSet::from_iter([LISTENER]),
        };
        let bytes = ranges.iter().map(|range| (range.end - range.start) as usize).sum();
        frames.note_sent(
            Time::default() + SAMPLE_GAP * turn,
            ranges.iter().map(watched).collect(),
            bytes,
            1450,
        );
    }

    #[test]
    fn frames_of_two_halves_count_and_only_their_own_arrival_ends_the_alarm() {
        let mut frames = LargeFrames::default();
        for turn in 0..ALARM as u32 {
            let start = u64::from(turn) * 1400;
            send(&mut frames, turn, &[start..start + 700, start + 700..start + 1400]);
        }
        assert!(frames.are_lost());

        send(&mut frames, 100, std::slice::from_ref(&(0..700)));
        frames.note_held(LISTENER, 0, 700, &[]);
        assert!(frames.are_lost());
        frames.note_held(LISTENER, 0, 2100, &[]);
        assert!(!frames.are_lost());
    }
}

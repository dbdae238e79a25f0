//! Checks a finding by the frames that are sent in a broadcast's *shadow*: after its first copy has ended, and while the others should
//! take the channel. On a mesh such frames wait. Where other traffic was taken for copies, they cease to as soon as that ends.

use std::time::Duration;

use rille_types::Time;
use rille_wire::rate::FrameCost;

use super::sample::Broadcast;

/// Only this share of a flood's time counts, since that is not exact.
const SURE_SHARE: f64 = 0.75;
/// A frame is prompt if it waits for less than this share of one radio's copies, or than a host may hold it up.
const PROMPT_SHARE: f64 = 0.25;
const HOST_DELAY: Duration = Duration::from_micros(400);
/// Prompt frames refute a finding once they lead by the first number. One that has waited takes the second off that lead.
const LEAD: u32 = 12;
const SETBACK: u32 = 3;

#[derive(Default)]
pub struct Shadow {
    /// When the first copies of all frames so far have ended, and when the last flood has.
    from: Time,
    until: Time,
    prompt_wait: Duration,
    lead: u32,
    /// When a frame last waited in it.
    pub waited_at: Time,
}

impl Shadow {
    /// Notes a frame, if one copy takes `once` and all of so many `radios` take `flood`. Returns whether that is refuted.
    pub fn note(&mut self, frame: Broadcast, [once, flood]: [FrameCost; 2], radios: usize) -> bool {
        let sent = frame.sent();
        match self.has_waited(frame) {
            Some(true) => (self.lead, self.waited_at) = (self.lead.saturating_sub(SETBACK), frame.at),
            Some(false) => self.lead += 1,
            None => {}
        }
        self.from = self.from.max(sent) + once.airtime(frame.bytes);
        // However wrong one copy's cost is, a frame that has arrived is no longer on the air.
        self.from = self.from.min(frame.at + once.airtime(frame.bytes));
        let air = flood.airtime(frame.bytes);
        if sent + air.mul_f64(SURE_SHARE) > self.until {
            self.until = sent + air.mul_f64(SURE_SHARE);
            self.prompt_wait = air.mul_f64(PROMPT_SHARE / radios as f64).max(HOST_DELAY);
        }
        self.lead >= LEAD
    }

    /// Notes a unicast copy of a frame. That refutes nothing, since it is short enough to pass a flood.
    pub fn note_copy(&mut self, frame: Broadcast) {
        if self.has_waited(frame) == Some(true) {
            self.waited_at = frame.at;
        }
    }

    /// `None` unless it is another node's, and was sent in the shadow.
    fn has_waited(&self, frame: Broadcast) -> Option<bool> {
        let (_, wait) = frame.times.filter(|_| (self.from..self.until).contains(&frame.sent()))?;
        Some(wait >= self.prompt_wait)
    }
}

#[cfg(test)]
mod tests {
    use rille_wire::intervals::ms;
    use rille_wire::rate::Rate;

    use super::*;

    /// After how many frames a flood of 20 ms is refuted, if they are sent so far apart and have these waits by turns.
    fn refuted_after(gap: u64, waits: &[u64]) -> Option<usize> {
        let (once, mut shadow) = (FrameCost { overhead: ms(4), rate: Rate::MOST }, Shadow::default());
        (1..200).zip(waits.iter().cycle()).position(|(count, wait)| {
            let (at, times) = (Time::ZERO + ms(count * gap + 4 + wait), Some((ms(4 + wait), ms(*wait))));
            shadow.note(
                Broadcast { at, bytes: 0, loss: 0.0, times, unicast: Duration::ZERO },
                [once, once.times(5.0)],
                5,
            )
        })
    }

    #[test]
    fn a_flood_is_refuted_only_if_nearly_all_frames_in_its_shadow_are_prompt() {
        assert_eq!(refuted_after(10, &[0]), Some(LEAD as usize));
        assert_eq!(refuted_after(10, &[0, 0, 5]), None);
        assert_eq!(refuted_after(18, &[0]), None);
    }
}

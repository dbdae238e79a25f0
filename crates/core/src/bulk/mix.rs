//! Turns the chosen offers into the bytes of a frame.

use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeSet, Time};

use super::clique::{self, Lane};
use super::offer::{Offer, Offers};
use super::{Bulk, Context};
use crate::tempo::{Class, knob};
use crate::wire::{Draft, Item, MAX_SEGMENTS, Mix, Segment};

/// Less room than this is not worth a mix's labels.
const LEAST_BYTES: usize = 48;
/// About what describing a segment takes.
const LABEL_BYTES: usize = 7;
/// Key records get one frame in this many, whatever else is waiting.
const KEY_TURN: u32 = 10;

pub fn xor(into: &mut [u8], bytes: &[u8]) {
    into.iter_mut().zip(bytes).for_each(|(a, b)| *a ^= b);
}

/// A lane's offers, laid end to end.
struct Track {
    served: NodeSet,
    offers: Vec<usize>,
    len: usize,
    value: f32,
}

impl Bulk {
    /// Adds what is on offer. `latency`: the time that a frame takes to reach the listeners.
    /// Returns the worth of what was added, in bytes of the least type for one listener.
    pub fn fill(
        &mut self,
        cx: &mut Context,
        offers: Offers,
        listeners: NodeSet,
        latency: Duration,
        draft: &mut Draft,
    ) -> f32 {
        let (flown, Offers { bytes: mut offers, voids }) = (cx.now + latency, offers);
        for (no, range) in voids {
            if !self
                .names
                .push(cx.store, no, listeners, draft, |run| Item::Void { run, range: range.clone() })
            {
                break;
            }
            self.note_sent(cx, no, range, listeners, flown);
        }
        let has_key = offers.iter().any(|offer| offer.class == Class::Key && offer.leads);
        self.key_starved = if has_key { self.key_starved + 1 } else { 0 };
        if self.key_starved >= KEY_TURN {
            offers.retain(|offer| offer.class != Class::MissionCritical);
        }
        let mut value = 0.0;
        while draft.room() >= LEAST_BYTES {
            let lanes = clique::choose(&offers);
            let Some(added) = self.fill_mix(cx, &mut offers, &lanes, listeners, flown, draft) else {
                break;
            };
            value += added;
        }
        value
    }

    #[allow(clippy::too_many_arguments)]
    fn fill_mix(
        &mut self,
        cx: &mut Context,
        offers: &mut [Offer],
        lanes: &[Lane],
        listeners: NodeSet,
        flown: Time,
        draft: &mut Draft,
    ) -> Option<f32> {
        let tracks = lay_tracks(offers, lanes, draft.room());
        let mut segments = Vec::new();
        let mut labels = 1;
        for &index in tracks.iter().flat_map(|track| &track.offers) {
            let run = self.names.label(cx.store, offers[index].run, listeners);
            labels += Segment::cost(&run, offers[index].range.start);
        }
        let room = draft.room().saturating_sub(labels);
        if room < LEAST_BYTES / 2 {
            return (lanes.len() > 1)
                .then(|| self.fill_mix(cx, offers, &lanes[..lanes.len() / 2], listeners, flown, draft))?;
        }
        let mut body = vec![0; best_length(&tracks, room)?];
        let (cap, bw, bg) = (knob("CAP", 3.0) as f32, knob("BW", 0.75) as f32, knob("BG", 0.35) as f32);
        let (mut sent, mut value) = (Vec::new(), 0.0);
        for track in &tracks {
            let mut at = 0;
            for &index in &track.offers {
                let offer = &mut offers[index];
                let range =
                    offer.range.start..offer.range.end.min(offer.range.start + (body.len() - at) as u64);
                if range.is_empty() {
                    break;
                }
                offer.range.start = range.end;
                self.views[offer.run as usize].survey.expire();
                let bytes = cx.store.read(offer.run, range.clone())?;
                xor(&mut body[at..], &bytes);
                segments.push(Segment {
                    run: self.names.label(cx.store, offer.run, listeners),
                    range: range.clone(),
                    at,
                });
                sent.push((offer.run, range, offer.want & track.served, offer.class));
                value += {
                    let n = (track.served & offer.want).len() as f32;
                    let w = offer.weight.min(cap);
                    n * w.powf(bw) * (offer.gain(track.served) / n).powf(bg)
                } * bytes.len() as f32;
                at += bytes.len();
            }
        }
        segments.iter().for_each(|segment| self.names.told(&segment.run, listeners));
        assert!(draft.push(&Item::Mix(Mix { segments, body: &body })), "the labels were counted");
        for (no, range, served, class) in sent {
            self.note_sent(cx, no, range, if tracks.len() == 1 { listeners } else { served }, flown);
            if class == Class::Key {
                self.key_starved = 0;
            }
        }
        Some(value)
    }

    fn note_sent(&mut self, cx: &mut Context, no: RunNo, range: Range<u64>, to: NodeSet, flown: Time) {
        cx.store[no].sent = cx.store[no].sent.max(range.end);
        self.views[no as usize].survey.expire();
        self.views[no as usize].spread.mark_sent(range, NodeSet::EMPTY, to, flown);
    }
}

/// Extends each lane that is shorter than `room` with other offers that serve the same listeners.
fn lay_tracks(offers: &[Offer], lanes: &[Lane], room: usize) -> Vec<Track> {
    let served = lanes.iter().fold(NodeSet::EMPTY, |nodes, lane| nodes | lane.served);
    let mut used: Vec<usize> = lanes.iter().map(|lane| lane.offer).collect();
    let lay = |lane: &Lane| {
        let first = &offers[lane.offer];
        let value = first.worth(lane.served);
        let mut track = Track { served: lane.served, offers: vec![lane.offer], len: first.len(), value };
        // A lone lane gains nothing by this: the next mix can be chosen freely.
        while lanes.len() > 1
            && track.len + LEAST_BYTES + LABEL_BYTES * used.len() < room
            && used.len() < MAX_SEGMENTS
        {
            let fits = |(index, offer): &(usize, &Offer)| {
                offer.want.covers(lane.served)
                    && offer.have.covers(served - lane.served)
                    && offer.len() > 0
                    && !used.contains(index)
            };
            let Some((index, next)) = offers
                .iter()
                .enumerate()
                .filter(fits)
                .max_by(|a, b| a.1.worth(lane.served).total_cmp(&b.1.worth(lane.served)))
            else {
                break;
            };
            used.push(index);
            track.offers.push(index);
            track.len = track.len.saturating_add(next.len());
        }
        track
    };
    lanes.iter().map(lay).collect()
}

/// The length of body that gives the most for its air. Where a track ends, a new mix may do better than padding.
fn best_length(tracks: &[Track], room: usize) -> Option<usize> {
    let density = |len: usize| {
        let value: f32 = tracks.iter().map(|track| track.value * track.len.min(len) as f32).sum();
        value / (len + knob("LEN", 4.0) as usize * LABEL_BYTES * tracks.len()) as f32
    };
    tracks.iter().map(|track| track.len.min(room)).max_by(|a, b| density(*a).total_cmp(&density(*b)))
}

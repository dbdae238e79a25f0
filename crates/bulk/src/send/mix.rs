//! Turns the chosen offers into the bytes of a frame.
//!
//! Invariant: no held byte or void enters a frame. Offers cannot promise that, because any read may find damage and so
//! begin a hold after they were made.

use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::{Class, USUAL_TEAM};
use rille_wire::{Draft, GRID_BYTES, Item, MAX_SEGMENTS, Mix, Segment};

use super::clique::{self, Lane};
use super::large::Watched;
use super::offer::{Offer, Offers};
use super::worth;
use crate::{Bulk, Context};

/// Less room than this is not worth a mix's labels.
pub const LEAST_BYTES: usize = 48;
/// About what describing a segment takes.
const LABEL_BYTES: usize = 7;
/// While key records wait, they get a byte for this many of mission-critical ones.
const KEY_EVERY: usize = 9;

pub fn xor(into: &mut [u8], bytes: &[u8]) {
    into.iter_mut().zip(bytes).for_each(|(a, b)| *a ^= b);
}

/// The frame that is being filled.
struct Filling<'a> {
    draft: &'a mut Draft,
    listeners: NodeSet,
    /// When it should reach them.
    flown: Time,
    segments: Vec<Watched>,
}

/// A lane's offers, laid end to end.
struct Track {
    served: NodeSet,
    offers: Vec<usize>,
}

/// The start of an offer, and its place in the body of a mix.
struct Piece {
    offer: usize,
    served: NodeSet,
    place: Range<usize>,
}

impl Bulk {
    /// Moves what fits from `offers` to the frame. `latency`: the time that a frame takes to reach the listeners.
    /// Returns what that counts for in the bid, in bytes of the least type for one listener.
    pub fn fill(
        &mut self,
        cx: &mut Context,
        offers: &mut Offers,
        listeners: NodeSet,
        latency: Duration,
        draft: &mut Draft,
    ) -> f32 {
        let Offers { bytes: offers, voids, .. } = offers;
        let mut frame = Filling { draft, listeners, flown: cx.now + latency, segments: Vec::new() };
        for (no, range) in voids.drain(..) {
            if range.end > cx.store.held_from(no) {
                continue;
            }
            let is_skip = range.start < cx.store[no].skipped;
            let void = |run| Item::Void { run, range: range.clone(), is_skip };
            if !self.names.push(cx.store, no, listeners, frame.draft, void) {
                break;
            }
            self.note_sent(cx, no, range, listeners, frame.flown);
        }
        let key_waits = offers.iter().any(|offer| offer.class == Class::Key && offer.leads);
        // In a crowd each node sends little, so a whole frame would take too long to earn.
        let turn = cx.radio.intervals.frame_bytes * USUAL_TEAM as usize
            / cx.radio.crowd().unwrap_or(USUAL_TEAM as usize);
        if key_waits && self.ahead_of_key >= KEY_EVERY * turn {
            offers.retain(|offer| offer.class != Class::MissionCritical);
        }
        let mut value = 0.0;
        while frame.draft.room() >= LEAST_BYTES
            && let turn = self.next_turn(cx, offers)
            && let Some(pieces) = self.plan_mix(cx, offers, turn, &frame)
            && let Some(added) = self.add_mix(cx, offers, &pieces, &mut frame)
        {
            value += added;
            for Piece { offer, served, place } in &pieces {
                let Offer { run, first_for, .. } = offers[*offer];
                self.note_first_sent(cx.now, run, first_for & *served, place.len(), turn.is_some());
            }
            self.count_mix(pieces.iter().map(|piece| piece.place.end).max().unwrap_or(0), turn.is_some());
            let bytes_of = |class| -> usize {
                let pieces = pieces.iter().filter(|piece| offers[piece.offer].class == class);
                pieces.map(|piece| piece.place.len()).sum()
            };
            self.ahead_of_key += if key_waits { bytes_of(Class::MissionCritical) } else { 0 };
            self.ahead_of_key = self.ahead_of_key.saturating_sub(KEY_EVERY * bytes_of(Class::Key));
        }
        self.large_frames.note_sent(
            cx.now,
            frame.segments,
            frame.draft.size(),
            cx.radio.intervals.frame_bytes,
        );
        value
    }

    /// The pieces of the best mix that fits, or of the best around the offer whose `turn` it is.
    fn plan_mix(
        &mut self,
        cx: &Context,
        offers: &[Offer],
        turn: Option<(usize, NodeId)>,
        frame: &Filling,
    ) -> Option<Vec<Piece>> {
        let mut lanes = match turn {
            Some((offer, node)) => clique::choose_around(offers, offer, node),
            None => clique::choose(offers),
        };
        while !lanes.is_empty() {
            let tracks = lay_tracks(offers, &lanes, frame.draft.room());
            let label = |index: &usize| {
                let offer = &offers[*index];
                Segment::cost(&self.names.label(cx.store, offer.run, frame.listeners), offer.range.start)
            };
            let labels = 1 + tracks.iter().flat_map(|track| &track.offers).map(label).sum::<usize>();
            let room = frame.draft.room().saturating_sub(labels);
            if room >= GRID_BYTES as usize {
                return Some(cut(offers, &tracks, room));
            }
            lanes.truncate(lanes.len() / 2);
        }
        None
    }

    /// Adds a mix, unless its bytes are unreadable or held, and takes them off the offers. Returns what it counts for.
    fn add_mix(
        &mut self,
        cx: &mut Context,
        offers: &mut [Offer],
        pieces: &[Piece],
        frame: &mut Filling,
    ) -> Option<f32> {
        let mut body = vec![0; pieces.iter().map(|piece| piece.place.end).max()?];
        let mut segments = Vec::with_capacity(pieces.len());
        for piece in pieces {
            let offer = &offers[piece.offer];
            let range = offer.range.start..offer.range.start + piece.place.len() as u64;
            self.views[offer.run as usize].survey.expire();
            xor(&mut body[piece.place.clone()], &cx.store.read(offer.run, range.clone())?);
            let run = self.names.label(cx.store, offer.run, frame.listeners);
            segments.push(Segment { run, range, at: piece.place.start });
        }
        let is_held = |(piece, segment): (&Piece, &Segment)| {
            segment.range.end > cx.store.held_from(offers[piece.offer].run)
        };
        if pieces.iter().zip(&segments).any(is_held) {
            return None;
        }
        segments.iter().for_each(|segment| self.names.told(&segment.run, frame.listeners));
        assert!(frame.draft.push(&Item::Mix(Mix { segments, body: &body })), "the labels were counted");

        let (mut value, near) = (0.0, cx.radio.earshot(cx.store.me));
        for piece in pieces {
            let (offer, len) = (&mut offers[piece.offer], piece.place.len());
            let sent = offer.range.start..offer.range.start + len as u64;
            offer.range.start = sent.end;
            self.note_aired(cx, offer.run, len as u64);
            let to = if pieces.len() == 1 { frame.listeners & (near | piece.served) } else { piece.served };
            let needing = to - self.views[offer.run as usize].spread.at(sent.start).done;
            frame.segments.push(Watched { run: offer.run, range: sent.clone(), needing });
            self.wants.note_sent(cx, offer.run, &sent);
            self.note_sent(cx, offer.run, sent, to, frame.flown);
            let is_repair = !(offer.have & cx.links.neighbours).is_empty();
            value += worth::bid(offer.weight, offer.gain(piece.served), (piece.served & near).len().max(1))
                * self.depot_bid(cx, is_repair)
                * len as f32;
        }
        Some(value)
    }

    fn note_sent(&mut self, cx: &mut Context, no: RunNo, range: Range<u64>, to: NodeSet, flown: Time) {
        cx.store.note_sent(no, range.clone());
        let view = &mut self.views[no as usize];
        view.survey.expire();
        for node in to.iter() {
            let listener = &mut view.nodes[node.index()];
            listener.tries.note(listener.prefix, &range);
        }
        view.spread.mark_sent(range, NodeSet::EMPTY, to, flown);
    }
}

/// Extends each lane that is shorter than `room` with other offers that serve the same listeners.
fn lay_tracks(offers: &[Offer], lanes: &[Lane], room: usize) -> Vec<Track> {
    let all_served = lanes.iter().fold(NodeSet::EMPTY, |nodes, lane| nodes | lane.served);
    let mut used: Vec<usize> = lanes.iter().map(|lane| lane.offer).collect();
    let lay = |&Lane { offer, served }: &Lane| {
        let (mut track, mut len) = (Track { served, offers: vec![offer] }, offers[offer].len().min(room));
        // A lone lane gains nothing by this: the next mix can be chosen freely.
        while lanes.len() > 1
            && len + LEAST_BYTES + LABEL_BYTES * used.len() < room
            && used.len() < MAX_SEGMENTS
        {
            let fits = |(index, offer): &(usize, &Offer)| {
                offer.want.covers(served)
                    && offer.have.covers(all_served - served)
                    && !offer.range.is_empty()
                    && !used.contains(index)
            };
            let fitting =
                offers.iter().enumerate().filter(fits).map(|(index, offer)| (offer.worth(served), index));
            let Some((_, index)) = fitting.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
            used.push(index);
            track.offers.push(index);
            len += offers[index].len().min(room);
        }
        track
    };
    lanes.iter().map(lay).collect()
}

/// Cuts the tracks where they give the most for their air. Where an offer ends, a new mix may do better.
///
/// An offer is cut only on the grid. Cuts at any byte multiply with each loss of each listener, until a run is all
/// slivers that are shorter than their labels.
fn cut(offers: &[Offer], tracks: &[Track], room: usize) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for track in tracks {
        let mut at = 0;
        for &offer in &track.offers {
            let end = at + offers[offer].len().min(room - at);
            pieces.push(Piece { offer, served: track.served, place: at..end });
            at = end;
        }
    }
    let worths: Vec<f32> = pieces.iter().map(|piece| offers[piece.offer].worth(piece.served)).collect();
    let density = |len: usize| {
        let lens = pieces.iter().map(|piece| piece.place.end.min(len).saturating_sub(piece.place.start));
        let value: f32 = lens.zip(&worths).map(|(len, worth)| len as f32 * worth).sum();
        value / (len + LABEL_BYTES * tracks.len()) as f32
    };
    let ends = pieces.iter().map(|piece| (density(piece.place.end), piece.place.end));
    let len = ends.max_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |(_, len)| len);
    pieces.retain_mut(|piece| {
        let range = &offers[piece.offer].range;
        let mut end = range.start + len.saturating_sub(piece.place.start) as u64;
        end = if end < range.end { end - end % GRID_BYTES } else { range.end };
        piece.place.end = piece.place.start + end.saturating_sub(range.start) as usize;
        !piece.place.is_empty()
    });
    pieces
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::send::gains::Gains;

    /// Bytes that only node `wanting` lacks.
    fn offer(wanting: u32, len: u64, weight: f32) -> Offer {
        let want = NodeSet::from_bits(1 << wanting);
        let (have, gains) = (NodeSet::from_bits(0b11) - want, Gains::full(want));
        Offer {
            run: 0,
            range: 0..len,
            class: Class::Key,
            want,
            have,
            leads: true,
            first_for: want,
            weight,
            gains,
        }
    }

    fn places(offers: &[Offer]) -> Vec<(usize, Range<usize>)> {
        let tracks = lay_tracks(offers, &clique::choose(offers), 1400);
        let mut pieces = cut(offers, &tracks, 1400);
        pieces.sort_by_key(|piece| piece.offer);
        pieces.into_iter().map(|piece| (piece.offer, piece.place)).collect()
    }

    #[test]
    fn a_short_lane_goes_on_with_another_loss_of_its_listener() {
        let offers = [offer(0, 5000, 1.0), offer(1, 600, 1.01), offer(1, 5000, 1.0)];
        assert_eq!(places(&offers), [(0, 0..1376), (1, 0..600), (2, 600..1400)]);
    }

    #[test]
    fn a_mix_ends_where_a_lane_runs_out_and_cuts_the_others_on_the_grid() {
        assert_eq!(places(&[offer(0, 5000, 1.0), offer(1, 600, 1.0)]), [(0, 0..576), (1, 0..600)]);
        assert_eq!(places(&[offer(0, 5000, 1.0), offer(1, 3, 1e4)]), [(1, 0..3)]);
    }
}

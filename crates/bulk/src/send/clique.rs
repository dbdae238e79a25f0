//! Chooses the offers that one frame serves at once.
//!
//! The body of a mix is the XOR of *lanes*. A listener recovers the one lane that it wants if it has all the others.
//! Somebody is always asleep, so nearly every byte is missed by someone, and one frame can repair a different loss
//! for each listener.

use rille_types::{MAX_NODES, NodeId, NodeSet};

use super::offer::Offer;

/// Leaves each lane two of a mix's sixteen segments.
const MAX_LANES: usize = 8;
/// The first offers that are tried. Eight did no better.
const MAX_SEEDS: usize = 3;

/// An offer in a mix, and the listeners that can recover it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lane {
    pub offer: usize,
    pub served: NodeSet,
}

/// The best lanes that a greedy search finds, from a few different first offers.
pub fn choose(offers: &[Offer]) -> Vec<Lane> {
    let mut candidates = Vec::with_capacity(offers.len());
    let grown = seeds(offers)
        .into_iter()
        .map(|seed| grow(offers, Lane { offer: seed, served: offers[seed].want }, &mut candidates));
    grown.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, lanes)| lanes).unwrap_or_default()
}

/// The best lanes beside an offer that must serve `node`.
pub fn choose_around(offers: &[Offer], offer: usize, node: NodeId) -> Vec<Lane> {
    let (_, mut lanes) = grow(offers, Lane { offer, served: NodeSet::of(node) }, &mut Vec::new());
    lanes[0].served =
        lanes[1..].iter().fold(offers[offer].want, |nodes, lane| nodes & offers[lane.offer].have);
    lanes
}

/// The offer that is best alone, and for each listener its best of those that others could be mixed with.
fn seeds(offers: &[Offer]) -> Vec<usize> {
    let leaders = || offers.iter().enumerate().filter(|(_, offer)| offer.leads && !offer.range.is_empty());
    let wanting = leaders().fold(NodeSet::EMPTY, |nodes, (_, offer)| nodes | offer.want);
    let (mut alone, mut mixable) = ((0.0, 0), [(0.0, 0); MAX_NODES]);
    for (index, offer) in leaders() {
        let (worth, partners) = (offer.worth(offer.want), (offer.have & wanting).len());
        if worth > alone.0 {
            alone = (worth, index);
        }
        let promise = worth * (1.0 + partners as f32 / offer.want.len() as f32);
        for node in offer.want.iter().filter(|_| partners > 0) {
            if promise > mixable[node.index()].0 {
                mixable[node.index()] = (promise, index);
            }
        }
    }
    let mut mixable: Vec<_> = wanting.iter().map(|node| mixable[node.index()]).collect();
    mixable.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut seeds = Vec::new();
    for (worth, index) in [alone].into_iter().chain(mixable) {
        if worth > 0.0 && seeds.len() < MAX_SEEDS && !seeds.contains(&index) {
            seeds.push(index);
        }
    }
    seeds
}

/// Adds the offer that gains most, until none gains.
fn grow(offers: &[Offer], seed: Lane, candidates: &mut Vec<usize>) -> (f32, Vec<Lane>) {
    let first = &offers[seed.offer];
    let mut lanes = vec![seed];
    let (mut value, mut have_all) = (first.worth(seed.served), first.have);
    candidates.clear();
    candidates.extend((0..offers.len()).filter(|index| !offers[*index].range.is_empty()));
    while lanes.len() < MAX_LANES {
        let served = lanes.iter().fold(NodeSet::EMPTY, |nodes, lane| nodes | lane.served);
        let mut best = (0.0, None);
        candidates.retain(|&index| {
            let offer = &offers[index];
            let (won, spoils) = (offer.want & have_all, !offer.have.covers(served));
            // Every lane must keep a listener.
            if won.is_empty() || spoils && lanes.iter().any(|lane| (lane.served & offer.have).is_empty()) {
                return false;
            }
            let lost = |lane: &Lane| offers[lane.offer].worth(lane.served - offer.have);
            let gain = offer.worth(won) - if spoils { lanes.iter().map(lost).sum() } else { 0.0 };
            if gain > best.0 {
                best = (gain, Some(index));
            }
            true
        });
        let (gain, Some(index)) = best else { break };
        let offer = &offers[index];
        lanes.iter_mut().for_each(|lane| lane.served &= offer.have);
        lanes.push(Lane { offer: index, served: offer.want & have_all });
        (value, have_all) = (value + gain, have_all & offer.have);
    }
    (value, lanes)
}

#[cfg(test)]
mod tests {
    use rille_wire::intervals::Class;

    use super::*;
    use crate::send::gains::Gains;

    fn offer(want: u128, have: u128) -> Offer {
        let (want, have) = (NodeSet::from_bits(want), NodeSet::from_bits(have));
        Offer {
            run: 0,
            range: 0..100,
            class: Class::Key,
            want,
            have,
            leads: true,
            first_for: want,
            weight: 1.0,
            gains: Gains::full(want),
        }
    }

    fn chosen(offers: &[Offer]) -> Vec<(usize, u128)> {
        let mut lanes: Vec<_> = choose(offers).iter().map(|lane| (lane.offer, lane.served.bits())).collect();
        lanes.sort_unstable();
        lanes
    }

    #[test]
    fn three_different_losses_beat_one_piece_that_two_lack() {
        let offers = [offer(0b011, 0b000), offer(0b001, 0b110), offer(0b010, 0b101), offer(0b100, 0b011)];
        assert_eq!(chosen(&offers), [(1, 0b001), (2, 0b010), (3, 0b100)]);
    }

    #[test]
    fn nothing_is_mixed_that_a_served_listener_lacks() {
        assert_eq!(chosen(&[offer(0b011, 0b100), offer(0b100, 0b000)]), [(0, 0b011)]);
    }
}

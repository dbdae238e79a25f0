//! Chooses the offers that one frame serves at once.
//!
//! The body of a mix is the XOR of *lanes*. A listener recovers the one lane that it wants if it has all the others.
//! Somebody is always asleep, so nearly every byte is missed by someone, and one frame can repair a different loss
//! for each listener.

use rille_types::NodeSet;

use super::offer::Offer;
use crate::tempo::knob;

/// Leaves each lane two of a mix's sixteen segments.
const MAX_LANES: usize = 8;

/// An offer in a mix, and the listeners that can recover it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lane {
    pub offer: usize,
    pub served: NodeSet,
}

/// What each listener's gain counts for.
pub struct Needs(pub [f32; 32]);

impl Needs {
    pub fn of(&self, nodes: NodeSet) -> f32 {
        nodes.iter().map(|node| self.0[node.index()]).sum()
    }
}

/// The best lanes that a greedy search finds, from a few different first offers.
pub fn choose(offers: &[Offer], needs: &Needs) -> Vec<Lane> {
    let leaders = || offers.iter().enumerate().filter(|(_, offer)| offer.leads && !offer.range.is_empty());
    let best_by = |score: &dyn Fn(&Offer) -> f32| {
        leaders()
            .map(|(index, offer)| (score(offer), index))
            .max_by(|a, b| a.0.total_cmp(&b.0))
            .map(|(_, index)| index)
    };
    // The offer that is best alone, and for each listener its best of those that others could be mixed with.
    let mut seeds: Vec<usize> = best_by(&|offer| offer.worth * needs.of(offer.want)).into_iter().collect();
    let wanting = leaders().fold(NodeSet::EMPTY, |nodes, (_, offer)| nodes | offer.want);
    for node in wanting.iter().take(MAX_LANES) {
        let score = |offer: &Offer| match offer.want.contains(node) {
            true => {
                offer.worth
                    * (needs.of(offer.want) + needs.of(offer.have & wanting))
                    * f32::from(u8::from(!(offer.have & wanting).is_empty()))
            }
            false => -1.0,
        };
        seeds.extend(best_by(&score).filter(|seed| !seeds.contains(seed)));
    }
    let grown = seeds.into_iter().map(|seed| grow(offers, needs, seed));
    grown.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, lanes)| lanes).unwrap_or_default()
}

/// Adds the offer that gains most, until none gains.
fn grow(offers: &[Offer], needs: &Needs, seed: usize) -> (f32, Vec<Lane>) {
    let mut lanes = vec![Lane { offer: seed, served: offers[seed].want }];
    let (mut value, mut have_all) = (offers[seed].worth * needs.of(offers[seed].want), offers[seed].have);
    let mut served = offers[seed].want;
    while lanes.len() < knob("LANES", MAX_LANES as f64) as usize {
        let gain = |offer: &Offer| {
            let won = offer.worth * needs.of(offer.want & have_all);
            let lost = |lane: &Lane| offers[lane.offer].worth * needs.of(lane.served - offer.have);
            if offer.have.covers(served) { won } else { won - lanes.iter().map(lost).sum::<f32>() }
        };
        // Every lane must keep a listener.
        let fits = |offer: &Offer| {
            !(offer.want & have_all).is_empty()
                && !offer.range.is_empty()
                && lanes.iter().all(|lane| !(lane.served & offer.have).is_empty())
        };
        let candidates = offers.iter().enumerate().filter(|(_, offer)| fits(offer));
        let best = candidates.map(|(index, offer)| (gain(offer), index)).max_by(|a, b| a.0.total_cmp(&b.0));
        let Some((gain, index)) = best.filter(|(gain, _)| *gain > 0.0) else { break };
        let offer = &offers[index];
        lanes.iter_mut().for_each(|lane| lane.served &= offer.have);
        lanes.push(Lane { offer: index, served: offer.want & have_all });
        (value, have_all) = (value + gain, have_all & offer.have);
        served = lanes.iter().fold(NodeSet::EMPTY, |nodes, lane| nodes | lane.served);
    }
    (value, lanes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tempo::Class;

    fn offer(want: u32, have: u32) -> Offer {
        let (want, have) = (NodeSet(want), NodeSet(have));
        Offer { run: 0, range: 0..100, class: Class::Key, want, have, worth: 1.0, leads: true }
    }

    fn chosen(offers: &[Offer]) -> Vec<(usize, u32)> {
        let mut lanes: Vec<_> =
            choose(offers, &Needs([1.0; 32])).iter().map(|lane| (lane.offer, lane.served.0)).collect();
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

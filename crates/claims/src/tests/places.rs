//! Teams of more than the 32 places that releases up to 0.5.0 had.

use rille_types::{NodeId, NodeSet, Time};

use super::scripts::{A, B, C};
use super::world::World;
use crate::Claims;
use crate::retirements::Agreed;
use crate::wire::{Item, decode, encode};

/// The first 32 places, as a set of 0.5.0.
const OLD_EVERYBODY: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 0x0f];

#[test]
fn an_old_retirement_stays_decided_in_a_team_whose_first_32_places_are_no_majority() {
    let mut config = World::new(3, 1, None).claims(A).config.clone();
    config.founders = NodeId::PLACES;
    let (key, value) = ([1, 4, C.0], [&[1][..], &OLD_EVERYBODY].concat());
    let mut claims = Claims::new(config, [(&key[..], &value[..])].into_iter(), Time::ZERO);
    assert_eq!(claims.retirements.decide(&claims.roster), NodeSet::of(C));

    let Some(Item::Retire(B, agreed)) = decode(&[&[1, 3, B.0][..], &OLD_EVERYBODY].concat()) else {
        panic!("an old message is unreadable");
    };
    claims.retirements.agree(B, agreed.voters());
    assert_eq!(claims.retirements.decide(&claims.roster), NodeSet::of(B) | NodeSet::of(C));
}

#[test]
fn the_agreement_of_exactly_the_first_32_places_is_not_taken_for_everybodys() {
    for voters in [0, 3, 31, 32, 33, 127, 128].map(NodeSet::all) {
        assert_eq!(decode(&encode(&Agreed::new(voters))).map(Agreed::voters), Some(voters));
    }
}

//! A team of 128 places.

use rille_types::NodeId;

use super::*;
use crate::team::{ALL, LATEST};

#[test]
fn records_cross_a_chain_of_low_and_high_places_and_outlast_a_restart() {
    let places = [127, 0, 31, 32, 100];
    let mut team = Script::new(NodeId::PLACES, None);
    let urgent = team.add_urgent_type(Policy::All, Duration::from_secs(60));
    // The other nodes stay off. From here on, the script numbers these five from 0.
    team.group(&[]);
    team.nodes = places.map(|place| team.open(place)).into();
    play(&mut team, 10_000, chain);
    for node in 0..places.len() {
        for kind in [ALL, LATEST, urgent] {
            team.write(node, kind, &format!("key {node}"), &noise(node as u64, 2000));
        }
    }
    play(&mut team, 20_000, chain);
    for (node, place) in places.into_iter().enumerate() {
        assert_eq!(team.nodes[node].counters().frames_rejected, 0);
        assert_eq!(team.history(node, urgent).len(), places.len());
        team.nodes[node] = team.open(place);
        assert_eq!(team.history(node, ALL).len(), places.len());
        for origin in 0..places.len() {
            assert_eq!(team.get(node, LATEST, &format!("key {origin}")), Some(noise(origin as u64, 2000)));
        }
    }
}

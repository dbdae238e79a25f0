use std::time::Duration;

use rille_check::{Promise, Setup};
use rille_types::NodeId;

use crate::story::*;

/// The first node of a quiet line writes a warning, which `nodes` get.
fn warned(hops: u8, nodes: &[NodeId]) -> Story {
    let mut setup = Setup { settle: Duration::ZERO, is_quiet: true, ..setup() };
    setup.team.types[WARNING.index()].limits.as_mut().unwrap().hops = Some(hops);
    let mut story = Story::with(setup);
    story.link(&[(A, B), (B, C)]);
    let warning = story.at(5.0).write(A, WARNING);
    story.at(5.2).deliver(&warning, nodes);
    story
}

#[test]
fn objects_to_a_record_beyond_its_hops() {
    warned(1, &[A, B]).keeps_all();
    warned(1, &[A, B, C]).breaks(Promise::Service, "further away than the type's 1 hops");
}

#[test]
fn objects_to_a_record_that_stops_short_of_its_hops() {
    warned(2, &[A, B, C]).keeps_all();
    warned(2, &[A, B]).breaks(Promise::Service, "idle relays joined them");
}

use rille_check::{Digest, Observation, Phase, Promise, Record};

use crate::story::*;

/// A writes a value, which B gets and deletes.
fn deleted(mut story: Story) -> (Story, Record, Record) {
    let value = story.write(A, TILE);
    story.deliver(&value, &[B]);
    let deletion = story.at(1.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
    story.save(&deletion);
    (story, value, deletion)
}

#[test]
fn a_deletion_is_owed_in_place_of_the_values_that_it_covers() {
    for told in [&[A, B, C][..], &[A, B]] {
        let (mut story, _, deletion) = deleted(Story::new());
        story.deliver(&deletion, told);
        story.at(2.0).read(B, TILE, true, &[&deletion]);
        if told.contains(&C) {
            story.keeps_all();
        } else {
            story.breaks(Promise::P4, "did not end with");
        }
    }
}

#[test]
fn objects_to_a_deleted_value_that_is_read_again() {
    let (mut story, value, deletion) = deleted(Story::unsettled());
    story.at(2.0).read(B, TILE, true, &[&value, &deletion]);
    story.breaks(Promise::P4, "read an older value");
}

#[test]
fn objects_to_a_deleted_value_that_is_held_in_the_end() {
    let (mut story, value, deletion) = deleted(Story::new());
    story.deliver(&deletion, &[A, B, C]);
    story.observe(Observation::Holds { node: C, records: vec![value, deletion] });
    story.breaks(Promise::P4, "holds the deleted version");
}

#[test]
fn a_deletion_that_is_repeated_must_be_followed_by_the_value_that_undid_it() {
    for is_followed in [true, false] {
        let (mut story, _, deletion) = deleted(Story::new());
        story.deliver(&deletion, &[A, B, C]);
        let later = story.at(2.0).write(B, TILE);
        story.deliver(&later, &[A, B, C]);
        story.at(3.0).observe(Observation::FloorsLost(C));
        story.at(4.0).deliver(&deletion, &[C]);
        if is_followed {
            story.deliver(&later, &[C]);
            story.keeps_all();
        } else {
            story.breaks(Promise::P4, "did not end with");
        }
    }
}

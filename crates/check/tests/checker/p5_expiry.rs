use rille_check::Promise;

use crate::story::*;

fn handed_over(at: f64, by_read: bool) -> Story {
    let mut story = Story::unsettled();
    story.link(&[]);
    let pose = story.at(1.0).call(A, POSE);
    story.at(1.5).save(&pose);
    if by_read {
        story.at(at).read(B, POSE, false, &[&pose]);
    } else {
        story.at(at).deliver(&pose, &[B]);
    }
    story
}

#[test]
fn objects_to_a_record_past_its_expiry_counted_from_the_call() {
    for by_read in [false, true] {
        handed_over(3.0, by_read).keeps_all();
        handed_over(3.001, by_read).breaks(Promise::P5, "at an age of 2.001s");
    }
}

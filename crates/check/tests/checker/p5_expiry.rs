use rille_check::{ExpiryCheck, Observation, Promise};
use rille_types::Time;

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

/// The application notes at 9 s that it has a pose of 1 s.
fn noted_late(resumed_ms: u64, passes_until_ms: Option<u64>, by_read: bool) -> (Story, rille_check::Record) {
    let mut story = Story::unsettled();
    story.link(&[]);
    let pose = story.at(1.0).write(A, POSE);
    let time = |ms| Time(ms * 1000);
    let check = ExpiryCheck { resumed: time(resumed_ms), passes_until: passes_until_ms.map(time) };
    story.at(9.0).observe(Observation::Checked(check));
    if by_read {
        story.read(B, POSE, false, &[&pose]);
    } else {
        story.deliver(&pose, &[B]);
    }
    (story, pose)
}

#[test]
fn a_real_client_is_judged_from_the_end_of_its_last_wait() {
    for by_read in [false, true] {
        noted_late(3000, None, by_read).0.keeps_all();
        noted_late(3001, None, by_read).0.breaks(Promise::P5, "at an age of 2.001s");
        let (mut story, pose) = noted_late(3000, None, by_read);
        story.deliver(&pose, &[A]);
        story.breaks(Promise::P5, "at an age of 8s");
    }
}

#[test]
fn objects_to_a_fresh_record_that_its_client_would_have_let_pass_too_long() {
    noted_late(1100, Some(3000), false).0.keeps_all();
    noted_late(1100, Some(3001), false).0.breaks(Promise::P5, "would have got");
}

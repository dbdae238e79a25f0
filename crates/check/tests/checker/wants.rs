use std::time::Duration;

use rille_check::{Observation, Phase, Promise, Record, Setup};
use rille_scenario::PlannedWant;
use rille_types::Time;

use crate::story::*;

/// C wants a key of A's from 10 s to 40 s, within 5 s.
fn wanting(key: &str) -> Story {
    let (window, within) = (Time(10_000_000)..Time(40_000_000), Some(Duration::from_secs(5)));
    let want =
        PlannedWant { window, node: C, kind: TILE, of: A, keys: vec![key.into()], prefix: None, within };
    Story::with(Setup { wants: vec![want], settle: Duration::ZERO, ..setup() })
}

fn usual_key() -> String {
    Story::new().write(A, TILE).key
}

fn give(story: &mut Story, at: f64, record: &Record) {
    story.at(at).observe(Observation::Wanted {
        want: 0,
        called: Time((at * 1e6) as u64),
        record: record.clone(),
    });
}

#[test]
fn objects_to_a_value_that_is_late_old_or_missing() {
    for (at, is_old, words) in [(15.5, false, "waited 5.50 s"), (11.0, true, "1 of 1 never came")] {
        let mut story = wanting(&usual_key());
        let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
        give(&mut story, at, if is_old { &old } else { &new });
        story.at(50.0);
        story.breaks(Promise::Service, words);
    }
}

#[test]
fn time_counts_only_with_a_path_to_a_holder() {
    for (has_copy, seconds, bound_s) in [(false, 2.0, 2.0), (true, 4.0, 1.0)] {
        let mut story = wanting(&usual_key());
        let record = story.write_sized(A, TILE, 100_000, Phase::Run);
        story.deliver(&record, if has_copy { &[B] } else { &[] });
        story.at(5.0).link(&[]);
        story.at(20.0).link(&[(B, C)]);
        story.at(22.0).link(&[(A, B), (B, C)]);
        give(&mut story, 24.0, &record);
        let report = story.finish();
        assert_eq!(
            (report.violation_count, report.wants[0].seconds, report.wants[0].bound_s),
            (0, Some(seconds), bound_s)
        );
    }
}

#[test]
fn objects_to_a_want_that_goes_back_and_to_a_read_that_falls_below_it() {
    for is_read in [false, true] {
        let mut story = wanting(&usual_key());
        let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
        give(&mut story, 11.0, &new);
        story.at(12.0).restart(C, None);
        story.observe(Observation::FloorsLost(C));
        if is_read {
            story.at(14.0).read(C, TILE, false, &[&old])
        } else {
            give(&mut story, 14.0, &old)
        }
        story.breaks(Promise::P4, "after it had seen a newer value");
    }
}

#[test]
fn objects_to_a_key_that_was_not_wanted() {
    let mut story = wanting("another");
    let record = story.write(A, TILE);
    give(&mut story, 11.0, &record);
    story.breaks(Promise::Integrity, "does not name it");
}

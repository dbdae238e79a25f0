//! The swarm's first seeds, and the cases that have found bugs.

use std::num::NonZeroUsize;

use rille_check::Promise;
use rille_scenario::Scenario;
use rille_sim::Focus;

#[test]
fn the_first_hundred_seeds_keep_every_promise() {
    let seeds: Vec<_> = (1..=100).collect();
    assert_clean(Focus::Everything, &seeds, false);
}

/// Each file once broke a promise other than P6, which the journal explains. A seed draws another case whenever the
/// swarm changes, so keep what `rille sim --swarm --seed N --print` prints.
#[test]
fn the_cases_that_found_bugs_give_no_wrong_answer() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions")).unwrap();
    let paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    assert!(!paths.is_empty());
    assert_none_fails(&paths, |path| {
        let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
        let report = rille_sim::simulate(&scenario).unwrap().report;
        let is_wrong = report.violations_by_promise.keys().any(|promise| *promise != Promise::P6);
        if is_wrong { format!("{}: {report}", path.display()) } else { String::new() }
    });
}

#[test]
fn the_first_four_hundred_disk_cases_give_no_wrong_answer() {
    assert_clean(Focus::Disks, &Vec::from_iter(1..=400), true);
}

#[test]
fn the_first_three_hundred_contact_cases_give_no_wrong_answer() {
    assert_clean(Focus::Contacts, &Vec::from_iter(1..=300), true);
}

#[test]
fn the_first_forty_cases_of_little_room_and_failing_reads_give_no_wrong_answer() {
    assert_clean(Focus::Room, &Vec::from_iter(1..=40), true);
}

fn assert_clean(focus: Focus, seeds: &[u64], may_be_late: bool) {
    assert_none_fails(seeds, |&seed| {
        let failures = rille_sim::swarm(focus, seed..=seed, NonZeroUsize::MIN, |_, _| {}).failures;
        let is_wrong = |evidence: &String| !(evidence.starts_with("P6") && may_be_late);
        let wrong = failures.into_iter().filter(|failure| failure.evidence.iter().any(is_wrong));
        wrong.map(|failure| failure.to_string()).collect()
    });
}

/// Plays the cases on ten threads. `play` returns what went wrong.
fn assert_none_fails<T: Sync>(cases: &[T], play: impl Fn(&T) -> String + Sync) {
    let failures: String = std::thread::scope(|scope| {
        let chunks = cases.chunks(cases.len().div_ceil(10));
        let threads: Vec<_> =
            chunks.map(|cases| scope.spawn(|| cases.iter().map(&play).collect::<String>())).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{failures}");
}

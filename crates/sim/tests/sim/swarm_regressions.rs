//! The swarm's first seeds, and the cases that have found bugs.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use rille_check::Promise;
use rille_scenario::Scenario;
use rille_sim::Focus;

use crate::open_case::{OpenCase, is_known_anywhere};

/// How many tests share a list of cases, so that the test runner can spread it over its cores.
const PARTS: usize = 16;

/// About one seed in 300 has late records, and seldom over five. Any change of a frame picks others.
const MOST_LATE_SEEDS: usize = 2;
/// For one part of `regressions`. Three of those cases have five to eight.
const MOST_LATE_IN_FILES: u64 = 30;

/// Makes a module of `PARTS` tests. Each calls the function with its own number, and then the arguments.
macro_rules! in_parts {
    ($name:ident: $function:ident $arguments:tt) => {
        mod $name {
            use super::*;
            in_parts!(@ $function $arguments a 0 b 1 c 2 d 3 e 4 f 5 g 6 h 7 i 8 j 9 k 10 l 11 m 12 n 13 o 14 p 15);
        }
    };
    (@ $function:ident $arguments:tt $($test:ident $part:literal)*) => {
        $(#[test] fn $test() { in_parts!(@call $function $part $arguments) })*
    };
    (@call $function:ident $part:literal ($($argument:expr),*)) => { $function($part, $($argument),*) };
}

in_parts!(the_first_hundred_seeds_keep_every_promise: assert_clean(Focus::Everything, 1..=100, 0));
in_parts!(the_first_disk_cases_give_no_wrong_answer: assert_clean(Focus::Disks, 1..=400, 10));
in_parts!(the_first_contact_cases_give_no_wrong_answer: assert_clean(Focus::Contacts, 1..=300, 0));
in_parts!(the_first_cases_of_little_room_give_no_wrong_answer: assert_clean(Focus::Room, 1..=40, 10));
in_parts!(the_first_cases_of_many_restarts_give_no_wrong_answer: assert_clean(Focus::Restarts, 1..=200, 10));
in_parts!(the_first_cases_of_conflicts_give_no_wrong_answer: assert_clean(Focus::Conflicts, 1..=64, 10));
in_parts!(the_first_cases_with_roles_give_no_wrong_answer: assert_clean(Focus::Roles, 1..=100, 10));
in_parts!(the_first_cases_with_messages_give_no_wrong_answer: assert_clean(Focus::Messages, 1..=60, 10));
in_parts!(the_first_cases_with_several_radios_give_no_wrong_answer: assert_clean(Focus::Radios, 1..=24, 5));
in_parts!(the_first_cases_with_docks_give_no_wrong_answer: assert_clean(Focus::Docks, 1..=16, 10));
in_parts!(the_first_cases_on_networks_give_no_wrong_answer: assert_clean(Focus::Networks, 1..=16, 15));
in_parts!(the_first_changes_of_the_key_give_no_wrong_answer: assert_clean(Focus::Keys, 1..=24, 10));
in_parts!(the_first_revisions_give_no_wrong_answer: assert_clean(Focus::Revisions, 1..=24, 10));
in_parts!(the_first_cases_of_living_records_give_no_wrong_answer: assert_clean(Focus::Living, 1..=64, 10));
in_parts!(the_first_cases_of_partial_copies_give_no_wrong_answer: assert_clean(Focus::Copies, 1..=72, 10));
in_parts!(the_first_cases_with_a_keep_give_no_wrong_answer: assert_clean(Focus::Keep, 1..=12, 10));
in_parts!(the_first_cases_of_full_teams_give_no_wrong_answer: assert_clean(Focus::Full, 1..=16, 10));
in_parts!(the_first_cases_of_crowds_give_no_wrong_answer: assert_clean(Focus::Crowds, 1..=16, 10));
in_parts!(the_first_cases_of_crashes_give_no_wrong_answer: assert_clean(Focus::Crashes, 1..=320, 10));
in_parts!(the_first_cases_with_guests_give_no_wrong_answer: assert_clean(Focus::Guests, 1..=16, 10));
in_parts!(the_first_cases_of_many_hops_give_no_wrong_answer: assert_clean(Focus::Hops, 1..=16, 10));
in_parts!(the_first_large_teams_give_no_wrong_answer: assert_clean(Focus::Large, 1..=4, 10));
in_parts!(the_first_cases_with_detours_give_no_wrong_answer: assert_clean(Focus::Detours, 1..=16, 10));
in_parts!(the_first_cases_with_prefixes_give_no_wrong_answer: assert_clean(Focus::Prefixes, 1..=48, 10));
in_parts!(the_cases_that_found_bugs_give_no_wrong_answer: assert_files_clean());
in_parts!(the_cases_of_open_bugs_are_expected_to_fail: expect_files_to_fail());

/// Each file once broke a promise other than P6, which the journal explains. A seed draws another case whenever the
/// swarm changes, so keep what `rille sim --swarm --seed N --print` prints.
fn assert_files_clean(part: usize) {
    let late = RefCell::new(Vec::new());
    assert_none_fails(part, files("regressions"), |path| {
        let scenario = Scenario::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        let report = rille_sim::simulate(&scenario).unwrap().report;
        let count = report.violations_by_promise.get(&Promise::P6);
        late.borrow_mut().extend(count.map(|count| (scenario.name.clone(), *count)));
        let is_wrong =
            report.violations.iter().any(|it| it.promise != Promise::P6 && !is_known_anywhere(&it.evidence));
        if is_wrong { format!("{}: {report}", path.display()) } else { String::new() }
    });
    let late = late.into_inner();
    assert!(
        late.iter().map(|(_, count)| count).sum::<u64>() <= MOST_LATE_IN_FILES,
        "late, by case: {late:?}"
    );
}

/// Once a case is cured, move its file to `regressions`.
fn expect_files_to_fail(part: usize) {
    assert_none_fails(part, files("open"), |path| {
        let case = OpenCase::read(&path);
        case.play([case.scenario.seed]).err().unwrap_or_default()
    });
}

fn files(folder: &str) -> Vec<PathBuf> {
    let files = std::fs::read_dir(format!("{}/tests/{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let mut paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths
}

/// A seed that has a case in `open` may show the faults that its `# Shows: ` lines name.
///
/// On a lossy radio P6 is statistical, so the cases of one part may break it `max_late` times in all, in a few seeds.
fn assert_clean(part: usize, focus: Focus, seeds: RangeInclusive<u64>, max_late: u64) {
    let (may_be_late, late) = (max_late > 0, RefCell::new(Vec::new()));
    assert_none_fails(part, seeds, |seed| {
        let open = files("open").into_iter().find(|path| path.ends_with(format!("{focus}-{seed}.toml")));
        let open = open.map(|path| OpenCase::read(&path));
        let is_wrong = |evidence: &String| {
            !(may_be_late && evidence.starts_with("P6")
                || is_known_anywhere(evidence)
                || open.iter().any(|case| case.is_known(evidence)))
        };
        let wrong = match rille_sim::play_case(&Scenario::parse(&rille_sim::swarm_case(focus, seed)).unwrap())
        {
            Ok(outcome) => {
                let is_known = open.iter().any(|case| case.is_known("P6"));
                let count = outcome
                    .report
                    .violations_by_promise
                    .get(&Promise::P6)
                    .filter(|_| may_be_late && !is_known);
                late.borrow_mut().extend(count.map(|count| (seed, *count)));
                outcome.report.violations.iter().map(ToString::to_string).find(is_wrong)
            }
            Err(error) => Some(error),
        };
        wrong.map_or(String::new(), |evidence| {
            format!("rille sim --swarm --focus {focus} --seed {seed}\n  {evidence}\n")
        })
    });
    let late = late.into_inner();
    assert!(
        late.iter().map(|(_, count)| count).sum::<u64>() <= max_late && late.len() <= MOST_LATE_SEEDS,
        "late in {focus}, by seed: {late:?}"
    );
}

/// Plays one part of the cases. `play` returns what went wrong.
fn assert_none_fails<T>(part: usize, cases: impl IntoIterator<Item = T>, play: impl Fn(T) -> String) {
    let failures: String = cases.into_iter().skip(part).step_by(PARTS).map(play).collect();
    assert!(failures.is_empty(), "{failures}");
}

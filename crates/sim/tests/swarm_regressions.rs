//! The swarm's first seeds, and those that have found bugs.

use std::num::NonZeroUsize;

use rille_sim::Focus;

/// Each of these once broke a promise other than P6, which the journal explains.
const REGRESSIONS: [u64; 82] = [
    36, 76, 83, 88, 300, 311, 333, 366, 381, 411, 463, 496, 533, 539, 562, 585, 588, 693, 730, 748, 792, 813,
    934, 979, 988, 1005, 1152, 1154, 1157, 1328, 1395, 1421, 1451, 1474, 1787, 1814, 1862, 2078, 2229, 4910,
    5289, 5338, 5681, 6064, 6158, 6369, 7535, 30885, 31440, 31714, 100209, 100739, 100789, 101595, 103516,
    104042, 110338, 112121, 122764, 122910, 123443, 400416, 400506, 400720, 401162, 401493, 407142, 407824,
    409223, 510885, 601343, 708695, 781033, 804171, 901465, 2000057, 2102137, 3000101, 3001364, 3006362,
    3009092, 3010064,
];

/// The same for the cases with a focus on disks.
const DISK_REGRESSIONS: [u64; 34] = [
    469, 1485, 3720, 10329, 10486, 13196, 13528, 15810, 18286, 18988, 21299, 21970, 23291, 25180, 28996,
    34663, 36791, 45088, 45974, 68282, 69773, 70396, 114439, 114623, 115221, 120752, 371936, 772991, 777499,
    2101475, 2102987, 2103544, 3009399, 3014244,
];

#[test]
fn the_first_hundred_seeds_keep_every_promise() {
    let seeds: Vec<_> = (1..=100).collect();
    assert_clean(Focus::Everything, &seeds, false);
}

#[test]
fn the_seeds_that_found_bugs_give_no_wrong_answer() {
    assert_clean(Focus::Everything, &REGRESSIONS, true);
    assert_clean(Focus::Disks, &DISK_REGRESSIONS, true);
}

#[test]
fn the_first_four_hundred_disk_cases_give_no_wrong_answer() {
    assert_clean(Focus::Disks, &Vec::from_iter(1..=400), true);
}

fn assert_clean(focus: Focus, seeds: &[u64], may_be_late: bool) {
    let play = |&seed: &u64| {
        let failures = rille_sim::swarm(focus, seed..=seed, NonZeroUsize::MIN, |_, _| {}).failures;
        let is_wrong = |evidence: &String| !(evidence.starts_with("P6") && may_be_late);
        let wrong = failures.into_iter().filter(|failure| failure.evidence.iter().any(is_wrong));
        wrong.map(|failure| failure.to_string()).collect::<String>()
    };
    let failures: String = std::thread::scope(|scope| {
        let spawn = |seeds: &[u64]| {
            let seeds = seeds.to_vec();
            scope.spawn(move || seeds.iter().map(play).collect::<String>())
        };
        let threads: Vec<_> = seeds.chunks(seeds.len().div_ceil(10)).map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{failures}");
}

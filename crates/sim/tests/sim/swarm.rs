//! The swarm's cases.

use std::collections::BTreeSet;

use rille_radio::Access;
use rille_scenario::Scenario;
use rille_sim::{Focus, swarm_case};
use rille_types::MAX_RECORD_BYTES;

#[test]
fn the_cases_are_valid_and_span_what_rille_is_designed_for() {
    let cases: Vec<_> =
        (1..=2000).map(|seed| Scenario::parse(&swarm_case(Focus::Everything, seed)).unwrap()).collect();
    let sizes: BTreeSet<_> = cases.iter().map(|case| case.nodes.len()).collect();
    assert_eq!((sizes.first(), sizes.last()), (Some(&2), Some(&32)));
    assert!(cases.iter().flat_map(|case| &case.loads).any(|load| *load.bytes.end() == MAX_RECORD_BYTES));
    assert!(cases.iter().any(|case| case.radio().mtu == 250 && !case.radio().broadcast));
    assert!(
        cases
            .iter()
            .any(|case| case.radio().access == Access::CarrierSense && !case.radio().jitter.is_zero())
    );
    assert!(cases.iter().any(|case| case.team.types.iter().any(|kind| kind.name == "overload")));
    assert!(cases.iter().flat_map(|case| &case.nodes).any(|node| node.batch_every.is_some()));
    let with_deadline = cases.iter().filter(|case| case.check_deadline).count();
    assert!(with_deadline > cases.len() / 3, "only {with_deadline} cases check the deadline");
}

#[test]
fn the_disk_cases_are_small_and_most_of_their_faults_hit_disks() {
    let draw = |seed| swarm_case(Focus::Disks, seed);
    let cases: Vec<_> = (1..=500).map(|seed| Scenario::parse(&draw(seed)).unwrap()).collect();
    assert_eq!(cases.iter().map(|case| case.nodes.len()).collect::<BTreeSet<_>>(), (2..=6).collect());
    let text: String = (1..=500).map(draw).collect();
    let count = |kind: &str| text.matches(&format!("kind = \"{kind}\"")).count();
    let of_disks = ["wipe", "new-log", "rollback", "restore", "copy-back", "damage"].map(count);
    let of_clients =
        ["subscribe-now", "lose-floors", "foreign-token", "absurd-floor", "delete", "team-status"].map(count);
    assert!(of_disks.iter().chain(&of_clients).all(|&times| times > 20));
    // Calls of clients and operators are listed with the faults, but take nothing from a node.
    let calls =
        of_clients.into_iter().chain(["revoke", "join", "change-disk-faults"].map(count)).sum::<usize>();
    let of_disks: usize = of_disks.iter().sum();
    assert!(2 * of_disks > text.matches("[[fault]]").count() - calls);
    assert!(of_disks > 7 * cases.len(), "only {of_disks} disk faults");
    assert!(count("retire") > 0 && cases.iter().any(|case| case.team.disk_budget.is_some()));
}

#[test]
fn a_case_with_docks_leaves_time_for_its_backlog_to_cross_without_them() {
    for seed in 1..=20 {
        let case = Scenario::parse(&swarm_case(Focus::Docks, seed)).unwrap();
        let least_backlog = case.airtime(2000.0 * case.radio().mtu as f64);
        assert!(case.settle.as_secs_f64() > 1200.0 + 50.0 * least_backlog, "seed {seed}");
    }
}

#[test]
fn the_reports_of_two_ranges_merge_into_that_of_both() {
    let play = |seeds| rille_sim::swarm(Focus::Disks, seeds, std::num::NonZeroUsize::MIN, |_, _| {});
    let mut merged = play(4..=6);
    merged.merge(play(1..=3));
    assert_eq!(merged.to_string(), play(1..=6).to_string());
}

//! Keys that are written thousands of times a second do not get ahead of the clock.

use std::time::Duration;

use rille_core::{CallId, Keys, Notice, Refusal, Start, Token, Write};
use rille_types::{FIRST_VERSION, Policy, Time, TypeId, VERSIONS_PER_MS, version_at};

use crate::team::*;

const START_MS: u64 = 1_000_000;
/// A version that is a quarter of an hour ahead.
const FAR_AHEAD: u64 = FIRST_VERSION + START_MS * 2 * VERSIONS_PER_MS;

/// Two nodes that have met, and are apart.
fn apart() -> Script {
    let mut team = Script::new(2, None);
    team.run(5);
    team.group(&[]);
    step(&mut team);
    team
}

/// A step with right clocks.
fn step(team: &mut Script) {
    team.step();
    team.wall_ms = START_MS + (team.now - Time::ZERO).as_millis() as u64;
}

/// Returns how long node 0 took to answer a call.
fn answer(team: &mut Script, call: CallId) -> Duration {
    let start = team.now;
    while !team.notices[0].iter().any(|notice| matches!(notice, Notice::Saved(saved, _) if *saved == call)) {
        step(team);
    }
    team.now - start
}

fn rewrite(team: &mut Script, key: &str, times: usize) -> CallId {
    team.call_write(0, LATEST, &vec![(key, &b"go"[..]); times]).unwrap()
}

fn assert_later_write_wins(team: &mut Script) {
    (0..3).for_each(|_| step(team));
    team.write(1, LATEST, "order", b"stop");
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "order").unwrap()), [b"stop"; 2]);
}

#[test]
fn a_later_write_beats_a_key_that_was_rewritten_fast_in_one_call_or_in_many() {
    for (calls, times) in [(1, 3000), (3000, 1)] {
        let mut team = apart();
        let last = (0..calls).map(|_| rewrite(&mut team, "order", times)).last().unwrap();
        answer(&mut team, last);
        assert_later_write_wins(&mut team);
    }
}

#[test]
fn a_later_write_beats_a_key_that_a_restart_has_left_ahead() {
    let mut team = apart();
    rewrite(&mut team, "order", 3000);
    (0..10).for_each(|_| step(&mut team));
    team.restart(0);
    let call = rewrite(&mut team, "order", 1);
    answer(&mut team, call);
    assert_later_write_wins(&mut team);
}

/// Three nodes each write a batch of one key as soon as their last is answered. Returns how far that is ahead in the end.
fn lead_of_shared_key(is_urgent: bool, sizes: [usize; 3]) -> Duration {
    let (mut team, [urgent, ..]) = trio();
    let kind = if is_urgent { urgent } else { LATEST };
    let (start, mut calls, mut top) = (team.now, [None; 3], 0);
    let end = start + Duration::from_secs(20);
    while team.now < end || calls.iter().any(Option::is_some) {
        for (node, call) in calls.iter_mut().enumerate() {
            for notice in team.notices[node].drain(..) {
                match notice {
                    Notice::Saved(_, receipts) => {
                        (*call, top) = (None, top.max(receipts[sizes[node] - 1].version))
                    }
                    Notice::Refused(..) => *call = None,
                    _ => {}
                }
            }
            if call.is_none() && (start + Duration::from_millis(300) * node as u32..end).contains(&team.now) {
                *call = team.call_write(node, kind, &vec![("order", &b"go"[..]); sizes[node]]).ok();
            }
        }
        step(&mut team);
    }
    Duration::from_millis(top.saturating_sub(version_at(0, team.wall_ms)) / VERSIONS_PER_MS)
}

#[test]
fn nodes_that_share_a_busy_key_do_not_drive_it_ever_further_ahead() {
    for sizes in [[900; 3], [50; 3], [2000, 300, 1]] {
        let lead = lead_of_shared_key(false, sizes);
        assert!(lead < Duration::from_millis(5), "{sizes:?}: {lead:?}");
    }
}

#[test]
fn nodes_that_share_a_busy_time_sensitive_key_do_not_drive_it_ahead() {
    assert!(lead_of_shared_key(true, [900; 3]) < Duration::from_millis(5));
}

#[test]
fn a_write_on_top_of_a_teammates_burst_loses_to_a_later_one() {
    let mut team = Script::new(3, None);
    team.run(5);
    team.group(&[0, 1]);
    step(&mut team);
    rewrite(&mut team, "order", 3000);
    (0..500).for_each(|_| step(&mut team));
    let earlier = team.write(1, LATEST, "order", b"go").version;
    (0..10).for_each(|_| step(&mut team));
    assert!(team.write(2, LATEST, "order", b"stop").version > earlier);
}

#[test]
fn a_key_that_a_teammate_has_put_far_ahead_holds_a_write_up_only_for_a_moment() {
    let mut team = apart();
    team.group(&[0, 1]);
    let write = Write { kind: LATEST, key: "order".into(), payload: "go".into(), after: FAR_AHEAD };
    team.nodes[1].write(team.now, team.wall_ms, vec![write]).unwrap();
    (0..2000).for_each(|_| step(&mut team));
    for _ in 0..10 {
        let call = rewrite(&mut team, "order", 1);
        assert!(answer(&mut team, call) < Duration::from_millis(5));
    }
}

#[test]
fn no_write_waits_for_another_key_or_for_a_clock_that_is_far_ahead() {
    let mut team = apart();
    rewrite(&mut team, "order", 3000);
    for after in [0, FAR_AHEAD, 0] {
        let write = Write { kind: LATEST, key: "other".into(), payload: "go".into(), after };
        let call = team.nodes[0].write(team.now, team.wall_ms, vec![write]).unwrap();
        assert!(answer(&mut team, call) < Duration::from_millis(5));
    }
}

#[test]
fn a_later_time_sensitive_write_beats_one_that_has_followed_a_burst() {
    let mut team = apart();
    let order = team.add_urgent_type(Policy::Latest, Duration::from_secs(60));
    (0..3000).for_each(|_| step(&mut team));
    let call = team.call_write(0, order, &vec![("order", &b"go"[..]); 1500]).unwrap();
    answer(&mut team, call);
    (0..3).for_each(|_| step(&mut team));
    team.write(1, order, "order", b"stop");
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!([0, 1].map(|node| team.get(node, order, "order").unwrap()), [b"stop"; 2]);
}

#[test]
fn the_largest_batches_of_one_key_are_answered_at_once_and_lead_by_a_millisecond_for_each_thousand() {
    let mut team = apart();
    for _ in 0..5 {
        let call = rewrite(&mut team, "order", 1 << 15);
        assert!(answer(&mut team, call) < Duration::from_millis(5));
        (0..16).for_each(|_| step(&mut team));
    }
    assert_later_write_wins(&mut team);
}

/// Three nodes in range, with two time-sensitive `latest` types and one of policy `all`.
fn trio() -> (Script, [TypeId; 3]) {
    let mut team = Script::new(3, None);
    let kinds = [Policy::Latest, Policy::Latest, Policy::All];
    let kinds = kinds.map(|policy| team.add_urgent_type(policy, Duration::from_secs(60)));
    (0..5000).for_each(|_| step(&mut team));
    (team, kinds)
}

/// Has node 2 write a key a moment after `first`, out of its range.
fn assert_third_node_wins(team: &mut Script, first: usize, kind: TypeId) {
    let call = team.call_write(first, kind, &[("order", b"go")]).unwrap();
    while !team.notices[first]
        .iter()
        .any(|notice| matches!(notice, Notice::Saved(saved, _) if *saved == call))
    {
        step(team);
    }
    (0..3).for_each(|_| step(team));
    team.write(2, kind, "order", b"stop");
    team.group(&[0, 1, 2]);
    team.run(20);
    assert_eq!(
        [0, 1, 2].map(|node| team.get(node, kind, "order").unwrap()),
        [b"stop"; 3],
        "{first}, {kind:?}"
    );
}

#[test]
fn a_burst_of_time_sensitive_records_helps_no_write_of_its_node_or_a_listener_to_win() {
    let keys: Vec<_> = (0..1000).map(|number| number.to_string()).collect();
    let records: Vec<_> = keys.iter().map(|key| (key.as_str(), &b""[..])).collect();
    for (burst, first) in [0, 1, 2].into_iter().flat_map(|burst| [(burst, 0), (burst, 1)]) {
        let (mut team, kinds) = trio();
        team.group(&[0, 1]);
        team.call_write(0, kinds[burst], &records).unwrap();
        (0..100).for_each(|_| step(&mut team));
        assert!(team.notices[0].iter().all(|notice| !matches!(notice, Notice::Refused(..))));
        assert_third_node_wins(&mut team, first, kinds[0]);
    }
}

#[test]
fn a_wrong_floor_stays_with_its_time_sensitive_key_and_a_listener_still_beats_that() {
    for first in [0, 1] {
        let (mut team, [kind, ..]) = trio();
        team.group(&[0, 1]);
        let write = Write { kind, key: "other".into(), payload: "old".into(), after: FAR_AHEAD };
        team.nodes[0].write(team.now, team.wall_ms, vec![write]).unwrap();
        (0..2000).for_each(|_| step(&mut team));
        team.write(1, kind, "other", b"new");
        assert_third_node_wins(&mut team, first, kind);
        assert_eq!([0, 1, 2].map(|node| team.get(node, kind, "other").unwrap()), [b"new"; 3]);
    }
}

#[test]
fn no_write_waits_after_a_restart_that_follows_a_burst() {
    for burst in [None, Some(0), Some(1)] {
        let (mut team, kinds) = trio();
        team.call_write(0, burst.map_or(LATEST, |burst| kinds[burst]), &vec![("order", &b"go"[..]); 1000])
            .unwrap();
        (0..100).for_each(|_| step(&mut team));
        team.restart(0);
        let call = team.call_write(0, kinds[0], &[("order", b"go")]).unwrap();
        assert!(answer(&mut team, call) < Duration::from_millis(5), "{burst:?}");
    }
}

#[test]
fn a_wrong_floor_stays_with_its_key_through_crashes_of_its_writer_and_a_listener() {
    for first in [0, 1] {
        let (mut team, _) = trio();
        let brief = team.add_urgent_type(Policy::Latest, Duration::from_secs(10));
        team.group(&[0, 1]);
        let write = Write { kind: brief, key: "other".into(), payload: "old".into(), after: FAR_AHEAD };
        team.nodes[0].write(team.now, team.wall_ms, vec![write]).unwrap();
        while team.get(1, brief, "other").is_none() {
            step(&mut team);
        }
        team.group(&[]);
        team.restart(first);
        // Any restart can put the clock 4 s ahead.
        (0..5000).for_each(|_| step(&mut team));
        assert!(team.write(first, brief, "other", b"new").version > FAR_AHEAD + 1, "{first}");
        assert!(
            team.write(first, brief, "order", b"go").version < version_at(0, team.wall_ms + 1),
            "{first}"
        );
    }
}

/// Two nodes apart, with a time-sensitive `latest` type of which the first may write 4,000 records a second.
fn with_fast_type() -> (Script, TypeId) {
    with_fast_type_of(Policy::Latest, 2)
}

fn with_fast_type_of(policy: Policy, expiry_seconds: u64) -> (Script, TypeId) {
    let mut team = apart();
    let kind = team.add_urgent_type(policy, Duration::from_secs(expiry_seconds));
    team.team.types[kind.index()].limits.as_mut().unwrap().max_rate = 4000.0;
    team.restart(0);
    (0..5000).for_each(|_| step(&mut team));
    (team, kind)
}

#[test]
fn the_answers_keep_up_with_many_time_sensitive_keys_within_max_rate() {
    let (mut team, kind) = with_fast_type();
    let keys: Vec<_> = (0..200).map(|number| number.to_string()).collect();
    let records: Vec<_> = keys.iter().map(|key| (key.as_str(), &b""[..])).collect();
    for _ in 0..30 {
        let call = team.call_write(0, kind, &records).unwrap();
        assert!(answer(&mut team, call) < Duration::from_millis(20));
        (0..50).for_each(|_| step(&mut team));
    }
}

#[test]
fn a_later_write_beats_one_that_has_followed_a_burst_of_its_fast_type() {
    let (mut team, kind) = with_fast_type();
    let keys: Vec<_> = (0..1000).map(|number| number.to_string()).collect();
    let records: Vec<_> = keys.iter().map(|key| (key.as_str(), &b""[..])).collect();
    team.call_write(0, kind, &records).unwrap();
    let earlier = team.write(0, kind, "order", b"go").version;
    (0..3).for_each(|_| step(&mut team));
    assert!(team.write(1, kind, "order", b"stop").version > earlier, "the earlier write wins");
}

#[test]
fn the_keys_of_a_batch_keep_their_identities_everywhere() {
    let (mut team, kind) = with_fast_type_of(Policy::Latest, 60);
    let records = ["a", "b", "c"].map(|key| (key, &b"go"[..]));
    let receipts = team.write_all(0, kind, &records).unwrap();
    assert!(receipts.is_sorted_by(|left, right| left.version < right.version && left.id.seq < right.id.seq));
    let assert_read = |team: &mut Script, node| {
        let values = team.read(node, kind, Keys::Prefix { prefix: String::new(), from: None }).records;
        assert!(
            values.iter().map(|it| (it.id, it.version)).eq(receipts.iter().map(|it| (it.id, it.version)))
        );
    };
    team.group(&[0, 1]);
    for restarts in [false, true] {
        if restarts {
            team.restart_process(0);
            team.restart(1);
        }
        let calls: Vec<_> = receipts
            .iter()
            .map(|receipt| team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap())
            .collect();
        (0..1000).for_each(|_| step(&mut team));
        assert!(
            calls.into_iter().all(|call| team.notices[0].contains(&Notice::Replicated(call))),
            "{restarts}"
        );
        (0..2).for_each(|node| assert_read(&mut team, node));
    }
}

/// Restarts the first node, and has the second write a key just after it.
fn assert_later_write_wins_after_restart(team: &mut Script, order: TypeId) {
    team.restart_process(0);
    // Any restart can put the clock 4 s ahead.
    (0..2000).for_each(|_| step(team));
    let earlier = team.write(0, order, "order", b"go").version;
    (0..3).for_each(|_| step(team));
    assert!(team.write(1, order, "order", b"stop").version > earlier, "the earlier write wins");
}

#[test]
fn a_restart_after_a_burst_of_a_fast_stream_helps_no_write_to_win() {
    let (mut team, kind) = with_fast_type_of(Policy::All, 2);
    let order = team.add_urgent_type(Policy::Latest, Duration::from_secs(60));
    (0..5000).for_each(|_| step(&mut team));
    for _ in 0..8 {
        team.write_all(0, kind, &vec![("", &b""[..]); 1000]).unwrap();
        (0..125).for_each(|_| step(&mut team));
    }
    assert_later_write_wins_after_restart(&mut team, order);
}

#[test]
fn a_fast_stream_has_a_gap_after_a_reboot_only_for_a_subscriber_that_has_missed_a_record() {
    let (mut team, kind) = with_fast_type_of(Policy::All, 60);
    team.write_all(0, kind, &[("", b"a"), ("", b"b")]).unwrap();
    let (subscription, mut token) = team.subscribe(0, kind, Start::Token(Token::default()));
    let events = team.drain(0, subscription);
    team.restart(0);
    team.write(0, kind, "", b"c");
    for (event, expected) in events.iter().zip([vec![None, Some(b"c".into())], records(["c"])]) {
        token.advance(event);
        assert_eq!(team.events(0, kind, Start::Token(token.clone())), expected);
    }
}

#[test]
fn a_busy_key_of_a_fast_type_gets_so_little_ahead_that_a_restart_neither_stops_nor_helps_other_keys() {
    let (mut team, kind) = with_fast_type();
    for times in [3000, 1500, 1500, 1500, 1500] {
        let outcome = team.call_write(0, kind, &vec![("hot", &b""[..]); times]);
        assert!(matches!(outcome, Ok(_) | Err(Refusal::OverRate(_))), "{outcome:?}");
        (0..100).for_each(|_| step(&mut team));
    }
    assert!(team.get(0, kind, "hot").is_some());
    team.restart_process(0);
    let call = team.call_write(0, kind, &[("other", b"")]).unwrap();
    assert!(answer(&mut team, call) < Duration::from_millis(20));
    assert_later_write_wins_after_restart(&mut team, kind);
}

#[test]
fn a_teammate_exports_each_record_of_a_fast_stream_once() {
    let (mut team, kind) = with_fast_type_of(Policy::All, 60);
    team.group(&[0, 1]);
    for rounds in 1..=2 {
        let last = team.write_all(0, kind, &[("imu", &b"same"[..]); 3]).unwrap().remove(2);
        let call = team.nodes[0].wait_replicated(team.now, last).unwrap();
        team.run(3);
        assert!(team.notices[0].contains(&Notice::Replicated(call)));
        assert_eq!(team.export(1, kind), vec![Some(b"same".to_vec()); 3 * rounds]);
        team.restart(1);
    }
}

#[test]
fn a_teammate_exports_a_stream_in_order_after_it_has_logged_records_again_and_pruned() {
    for is_restarted in [true, false] {
        let mut team = Script::new(2, BUDGET);
        let kind = team.add_urgent_type(Policy::All, Duration::from_secs(20));
        let run = |team: &mut Script, seconds: u64| (0..seconds * 500).for_each(|_| step(team));
        let warn = |team: &mut Script, numbers: std::ops::Range<u8>| {
            for number in numbers {
                let receipt = team.write(0, kind, "", &[number]);
                team.nodes[0].wait_replicated(team.now, receipt).unwrap();
                run(team, 1);
            }
        };
        run(&mut team, 5);
        warn(&mut team, 0..3);
        if is_restarted {
            team.restart_process(0);
        }
        run(&mut team, 2);
        warn(&mut team, 3..6);
        team.restart_process(1);
        run(&mut team, 2);
        warn(&mut team, 6..7);
        // The first copies go one by one.
        for _ in 0..10 {
            team.prune(1);
            let numbers: Vec<_> = team.export(1, kind).into_iter().flatten().collect();
            assert!(numbers.is_sorted_by(|left, right| left < right), "{numbers:?}");
        }
    }
}

/// Has node 0 write these records, and wait for node 1 to log each.
fn warn(team: &mut Script, kind: TypeId, numbers: std::ops::Range<u8>) {
    for number in numbers {
        let receipt = team.write(0, kind, "", &[number]);
        team.nodes[0].wait_received(team.now, receipt, rille_types::NodeId(1)).unwrap();
        team.run(1);
    }
}

#[test]
fn a_teammate_exports_the_records_of_a_new_disk_once_and_last_though_their_versions_were_lower() {
    let mut team = Script::new(3, None);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    let numbers = |team: &Script| team.export(1, kind).into_iter().flatten().flatten().collect::<Vec<_>>();
    team.wall_ms = START_MS;
    team.run(5);
    warn(&mut team, kind, 0..2);
    team.group(&[0, 1]);
    team.wall_ms -= 60_000;
    team.restart(1);
    team.replace_disk(0, rille_log::SimDisk::new(9));
    warn(&mut team, kind, 2..4);
    team.run(5);
    assert_eq!(numbers(&team), [0, 1, 2, 3]);
    team.group(&[0, 1, 2]);
    team.run(5);
    warn(&mut team, kind, 4..5);
    assert_eq!(numbers(&team), [0, 1, 2, 3, 4]);
}

#[test]
fn a_teammate_exports_an_earlier_boot_first_though_it_has_logged_that_last() {
    let mut team = Script::new(3, None);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    team.run(5);
    team.group(&[0, 2]);
    team.write(0, kind, "", &[0]);
    team.run(1);
    team.restart(0);
    team.group(&[0, 1]);
    team.run(5);
    warn(&mut team, kind, 1..2);
    team.group(&[0, 1, 2]);
    // A question that comes before the last of these survivors has the earlier boots logged.
    for _ in 0..500 {
        team.write(0, kind, "", &[1; 1000]);
        team.run_lossy(10, 0, 0);
    }
    team.wall_ms += 10_000;
    team.restart_process(0);
    warn(&mut team, kind, 2..3);
    let mut numbers: Vec<_> = team.export(1, kind).into_iter().flatten().flatten().collect();
    numbers.dedup();
    assert_eq!(numbers, [0, 1, 2]);
}

#[test]
fn the_leads_of_restarts_in_turn_do_not_add_up() {
    let mut team = Script::new(3, None);
    team.wall_ms = START_MS;
    let [pose, mark] = [2, 3600].map(|it| team.add_urgent_type(Policy::Latest, Duration::from_secs(it)));
    team.run(3);
    team.group(&[0, 1]);
    for turn in 0..20 {
        team.restart_process(turn % 2);
        for kind in [pose, mark] {
            team.write(turn % 2, kind, "shared", &[turn as u8]);
        }
        team.run(1);
        team.wall_ms += 1000;
        assert_eq!(team.get(1 - turn % 2, pose, "shared"), Some(vec![turn as u8]));
    }
    team.write(0, mark, "other", b"earlier");
    team.run(4);
    team.wall_ms += 4000;
    for key in ["shared", "other"] {
        team.write(2, mark, key, b"later");
    }
    team.group(&[0, 1, 2]);
    team.run(5);
    for key in ["shared", "other"] {
        assert_eq!([0, 1, 2].map(|node| team.get(node, mark, key).unwrap()), [b"later"; 3], "{key}");
    }
}

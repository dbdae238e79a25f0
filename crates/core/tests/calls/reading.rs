//! Reads, subscriptions and waits.

use rille_core::{Keys, Notice, RecordId, Start, Token};
use rille_types::TypeId;

use crate::team::*;

#[test]
fn a_scan_gives_each_key_of_a_prefix_once_across_pages() {
    let mut team = Script::new(2, None);
    let keys: Vec<_> = (0..2500).map(|number| format!("b/{number:04}")).collect();
    let others = ["", "a", "b", "b0"].map(String::from);
    for (node, payload) in [(0, b"old"), (1, b"new")] {
        let batch: Vec<_> = keys.iter().chain(&others).map(|key| (key.as_str(), &payload[..])).collect();
        team.write_all(node, LATEST, &batch).unwrap();
        team.run(3);
    }
    let (mut found, mut from, mut pages) = (Vec::new(), None, 0);
    while pages == 0 || from.is_some() {
        let values = team.read(0, LATEST, Keys::Prefix { prefix: "b/".into(), from });
        assert!(values.records.iter().all(|record| record.payload == "new"));
        found.extend(values.records.into_iter().map(|record| record.key));
        (from, pages) = (values.next, pages + 1);
    }
    assert_eq!((found, pages), (keys, 3));
}

#[test]
fn a_subscription_from_now_skips_what_is_here_and_its_token_resumes() {
    let mut team = Script::new(2, None);
    for payload in ["a", "b"] {
        team.write(0, ALL, "", payload.as_bytes());
        team.restart(0);
    }
    team.write(0, ALL, "", b"c");
    team.run(3);
    let (subscription, token) = team.subscribe(1, ALL, Start::Now);
    assert_eq!(team.drain(1, subscription), []);
    team.write(0, ALL, "", b"d");
    team.run(1);
    assert_eq!(team.drain(1, subscription).len(), 1);
    team.restart(1);
    assert_eq!(team.events(1, ALL, Start::Token(token)), records(["d"]));
}

#[test]
fn a_subscription_from_now_gives_a_half_received_record_of_any_size() {
    for (size, steps) in [(500_000, 60), (8 << 20, 1200)] {
        let mut team = Script::new(2, None);
        team.run(1);
        team.write_all(0, ALL, &[("", b"before"), ("", &vec![5; size])]).unwrap();
        (0..steps).for_each(|_| team.step());
        team.in_range[0] = false;
        team.run(1);
        assert_eq!(team.history(1, ALL), records(["before"]));
        let (subscription, _) = team.subscribe(1, ALL, Start::Now);
        team.in_range[0] = true;
        team.write(0, ALL, "", b"after");
        team.run(30);
        let sizes: Vec<_> =
            team.drain(1, subscription).into_iter().map(|event| Some(event.record?.payload.len())).collect();
        assert_eq!(sizes, [Some(size), Some(5)]);
    }
}

#[test]
fn a_large_record_that_a_crash_tore_holds_up_nothing() {
    for kind in [ALL, LATEST, NONE] {
        let mut team = Script::new(2, None);
        team.write(0, kind, "a", b"before");
        team.call_write(0, kind, &[("b", &vec![5; 12 << 20])]).unwrap();
        team.step();
        team.restart(0);
        team.write(0, kind, "c", b"after");
        team.run(30);
        for node in 0..if kind == NONE { 1 } else { 2 } {
            assert_eq!(team.history(node, kind), records(["before", "after"]), "{kind:?} at {node}");
        }
    }
}

#[test]
fn thousands_of_waits_are_each_answered_once() {
    for (kind, restarts) in [(ALL, false), (ALL, true), (LATEST, false), (LATEST, true)] {
        let mut team = Script::new(2, None);
        team.in_range[1] = false;
        let keys: Vec<_> = (0..5000).map(|number| (number % 100).to_string()).collect();
        let batch: Vec<_> = keys.iter().map(|key| (key.as_str(), &b"value"[..])).collect();
        let receipts = team.write_all(0, kind, &batch).unwrap();
        if restarts {
            team.restart(0);
        }
        let wait = |receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        let calls: Vec<_> = receipts.into_iter().map(wait).collect();
        team.run(2);
        assert_eq!(team.notices[0], []);
        team.in_range[1] = true;
        team.run(5);
        let answer = |notice: &Notice| if let Notice::Replicated(call) = notice { Some(*call) } else { None };
        let mut answers: Vec<_> = team.notices[0].iter().filter_map(answer).collect();
        answers.sort_unstable();
        assert!(answers == calls, "{} answers for {kind:?}, restarted: {restarts}", answers.len());
    }
}

#[test]
fn a_type_that_leaves_the_team_file_and_returns_keeps_its_records() {
    let mut team = Script::new(2, None);
    team.write(0, ALL, "", b"first");
    team.write(0, LATEST, "key", b"old");
    let removed = team.team.types.remove(0);
    team.restart(0);
    team.run(3);
    assert_eq!(team.get(0, TypeId(0), "key").unwrap(), b"old");
    team.write(0, TypeId(0), "key", b"new");
    team.write(1, ALL, "", b"meanwhile");
    team.run(3);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"new");

    team.team.types.push(removed);
    team.restart(0);
    team.write(0, TypeId(2), "", b"second");
    team.run(5);
    for (node, kind) in [(0, TypeId(2)), (1, ALL)] {
        let mut history = team.history(node, kind);
        history.retain(|payload| payload.as_deref() != Some(b"meanwhile"));
        assert_eq!(history, records(["first", "second"]));
        assert_eq!(team.history(node, kind).len(), 3);
    }
}

#[test]
fn damage_to_the_newest_local_record_holds_up_nothing() {
    let value = [0xa5; 3000];
    let mut team = Script::new(2, None);
    team.write(0, NONE, "a", b"before");
    team.write(0, NONE, "b", &value);
    team.damage_first(0, &value[..100]);
    let (subscription, _) = team.subscribe(0, NONE, Start::Token(Default::default()));
    let mut events = team.drain(0, subscription);
    team.run(2);
    team.write(0, NONE, "c", b"after");
    events.extend(team.drain(0, subscription));
    let payloads: Vec<_> =
        events.into_iter().map(|event| event.record.map(|record| record.payload.to_vec())).collect();
    assert_eq!(payloads, [Some(b"before".to_vec()), None, Some(b"after".to_vec())]);
}

#[test]
fn a_token_inside_a_record_that_has_come_back_is_given_that_record() {
    for (lead, last) in [(0, None), (0, Some(&b"after"[..])), (3_000_000, None), (3_000_000, Some(b"after"))]
    {
        let torn = [&vec![7; lead][..], &[0xa5; 100], &[7; 300_000]].concat();
        let payloads: Vec<_> = [&b"before"[..], &torn].into_iter().chain(last).collect();
        let mut team = Script::new(2, None);
        team.in_range[1] = false;
        payloads.iter().for_each(|payload| drop(team.write(0, ALL, "", payload)));
        let backups = [team.disks[0].snapshot(), team.disks[1].snapshot()];
        team.damage_first(0, &[0xa5; 100]);
        team.in_range[1] = true;
        team.run(20);
        // The application gets as far as the first gap, which ends where the damage does.
        let (subscription, mut token) = team.subscribe(1, ALL, Start::Token(Default::default()));
        let events = team.drain(1, subscription);
        let gap = events.iter().position(|event| event.record.is_none()).unwrap();
        assert!(gap == 1 && events[gap].place.seq < torn.len() as u64);
        events[..=gap].iter().for_each(|event| token.advance(event));

        for (node, backup) in backups.into_iter().enumerate() {
            team.replace_disk(node, backup);
        }
        let (subscription, _) = team.subscribe(1, ALL, Start::Token(token));
        let mut sizes = Vec::new();
        for _ in 0..5000 {
            team.step();
            let events = team.drain(1, subscription).into_iter();
            sizes.extend(events.map(|event| Some(event.record?.payload.len())));
        }
        assert_eq!(sizes, payloads[1..].iter().map(|payload| Some(payload.len())).collect::<Vec<_>>());
    }
}

/// A mark of a boot that began on a backup stands for its parent up to where that backup ended, which may be anywhere.
#[test]
fn a_token_inside_a_value_is_given_that_value() {
    for size in [100, 3_000_000] {
        let mut team = Script::new(2, None);
        team.write(0, LATEST, "before", b"x");
        let (_, mut token) = team.subscribe(0, LATEST, Start::Now);
        let RecordId { kind, origin, boot, seq } = team.write(0, LATEST, "cut", &vec![7; size]).id;
        team.write(0, LATEST, "after", b"x");
        token.0.get_mut(&(kind, origin, boot)).unwrap().seq = seq - 50;
        let sizes: Vec<_> =
            team.events(0, LATEST, Start::Token(token)).iter().flatten().map(Vec::len).collect();
        assert_eq!(sizes, [size, 1]);
    }
}

/// With a teammate away a token keeps a mark for each boot. Otherwise its last marks stand for the boots before.
#[test]
fn a_token_from_any_of_many_boots_gives_just_the_rest() {
    for is_team_whole in [true, false] {
        let mut team = Script::new(3, None);
        team.in_range[2] = is_team_whole;
        let payloads: Vec<_> = (0..80).map(|number| Some(vec![number])).collect();
        for boot in payloads.chunks(2) {
            boot.iter().flatten().for_each(|payload| _ = team.write(0, ALL, "", payload));
            team.restart(0);
        }
        // The chain is learned from its end, a link at each tick.
        team.run(30);
        let (subscription, mut token) = team.subscribe(1, ALL, Start::Token(Token::default()));
        let events = team.drain(1, subscription);
        assert_eq!(events.len(), payloads.len());
        team.restart(1);
        for (index, event) in events.iter().enumerate() {
            token.advance(event);
            assert_eq!(team.events(1, ALL, Start::Token(token.clone())), payloads[index + 1..]);
        }
        assert_eq!(token.0.len() <= 2, is_team_whole, "{token:?}");
    }
}

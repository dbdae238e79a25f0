//! Where a subscription starts, if it is from now or its token is of an earlier release.

use std::time::Duration;

use rille_core::{Start, Token};
use rille_log::SimDisk;
use rille_types::Policy;

use crate::deltas::noise;
use crate::team::*;

#[test]
fn from_now_is_past_a_record_that_has_overtaken_the_backlog_of_a_restarted_node() {
    for was_given in [true, false] {
        let mut team = Script::new(2, None);
        team.team.radio.rate_bps = 1_000_000;
        let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
        // So node 1 cannot date its copies after its restart, and needs the backlog again.
        (0..2).for_each(|node| team.restart_undated(node));
        team.run(3);
        let (before, mut token) = team.subscribe(1, kind, Start::Token(Token::default()));
        for payload in noise(400_000).chunks(1000) {
            team.write(0, kind, "", payload);
            team.run_lossy(100, 0, 0);
        }
        team.drain(1, before).iter().for_each(|event| token.advance(event));
        team.restart(1);
        team.run(1);
        team.write(0, kind, "", b"early");
        team.run_lossy(490, 0, 0);
        if was_given {
            assert_eq!(team.events(1, kind, Start::Token(token)), records(["early"]));
        }
        let (subscription, _) = team.subscribe(1, kind, Start::Now);
        team.write(0, kind, "", b"next");
        team.run(60);
        let events = team.drain(1, subscription).into_iter();
        let got = Vec::from_iter(events.map(|event| Some(event.record?.payload.into())));
        // One that has waited for all subscribers is still to come.
        assert!(
            if was_given { got == records(["next"]) } else { got.ends_with(&records(["early", "next"])) },
            "{}",
            got.len()
        );
    }
}

#[test]
fn from_now_gets_the_records_that_its_node_has_missed_whatever_tokens_others_bring() {
    // Whether the other program subscribes twice with its token, and whether the node restarts in between.
    for case @ (resumes, restarts) in [(false, false), (true, false), (true, true)] {
        let mut team = Script::new(2, None);
        team.team.radio.rate_bps = 1_000_000;
        let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
        team.run(3);
        team.group(&[]);
        let backlog = noise(400_000);
        for payload in backlog.chunks(1000) {
            team.write(0, kind, "", payload);
            team.run_lossy(100, 0, 0);
        }
        let (elsewhere, mut token) = team.subscribe(0, kind, Start::Token(Token::default()));
        team.drain(0, elsewhere).iter().for_each(|event| token.advance(event));
        if resumes {
            token = team.subscribe(1, kind, Start::Token(token)).1;
        }
        if restarts {
            team.restart(1);
        }
        team.group(&[0, 1]);
        team.run(1);
        team.write(0, kind, "", b"early");
        team.run_lossy(490, 0, 0);
        assert_eq!(team.events(1, kind, Start::Token(token)), records(["early"]), "{case:?}");
        let arrived = team.history(1, kind).len();
        assert!(arrived < 400, "{case:?}");
        let (subscription, _) = team.subscribe(1, kind, Start::Now);
        team.write(0, kind, "", b"next");
        team.run(60);
        let events = team.drain(1, subscription).into_iter();
        let got = Vec::from_iter(events.map(|event| Some(event.record?.payload)));
        let due = backlog.chunks(1000).skip(arrived).chain([&b"early"[..], b"next"]);
        assert!(
            got.iter().map(Option::as_deref).eq(due.map(Some)),
            "{case:?}: {} after {arrived}",
            got.len()
        );
    }
}

#[test]
fn a_token_without_links_is_refused_only_if_it_may_have_passed_the_backups() {
    // The disks that go back to their first record or are emptied, and the version in place of each link.
    let cases = [(2, false, 0), (2, false, 1), (1, false, 0), (1, true, 0), (2, true, 0)];
    for case @ (faults, is_emptied, version) in cases {
        let (mut team, mut token, mut backups) = (Script::new(2, None), Token::default(), Vec::new());
        for boot in 0..5 {
            let subscription;
            team.restart(0);
            (subscription, token) = team.subscribe(0, ALL, Start::Token(token));
            // The last boot's record is lost in each case.
            team.group(if boot < 4 { &[0, 1] } else { &[] });
            team.write(0, ALL, "", &[boot]);
            team.run(3);
            team.drain(0, subscription).iter().for_each(|event| token.advance(event));
            backups.extend(team.disks.iter().map(SimDisk::snapshot));
        }
        token.0.values_mut().for_each(|mark| mark.version = version);
        for (node, backup) in backups.into_iter().enumerate().take(faults) {
            team.replace_disk(node, if is_emptied { SimDisk::new(8 + node as u64) } else { backup });
        }
        team.group(&[0, 1]);
        team.write(0, ALL, "", b"next");
        team.restart(0);
        let (subscription, _) = team.subscribe(0, ALL, Start::Token(token));
        team.run(20);
        let got =
            Vec::from_iter(team.drain(0, subscription).into_iter().map(|it| it.record.unwrap().payload[0]));
        let expected = match case {
            (2, false, 0) => None,
            (2, false, _) => Some(vec![0, b'n']),
            _ => Some(vec![b'n']),
        };
        let is_refused = team.nodes[0].check_subscription(subscription).is_err();
        assert_eq!((is_refused, got), (expected.is_none(), expected.unwrap_or_default()), "{case:?}");
    }
}

//! Wanted values pass a backlog, and change nothing else.

use std::time::Duration;

use rille_content::{Content, Source};
use rille_core::{Deferred, Floor, Keys, Notice, Read, Receipt, Refusal, Start, SubscriptionId, Token, Want};
use rille_log::SimDisk;
use rille_types::{NodeId, NodeSet, Policy, TypeId};

use crate::team::*;

/// The seconds in which a few small wanted values arrive, and those in which a backlog does.
const SOON: u64 = 4;
const DRAINED: u64 = 150;

/// A team on a slow radio, which has met.
fn slow_team(size: usize, disk_budget: Option<u64>) -> Script {
    let mut team = Script::new(size, disk_budget);
    team.team.radio.rate_bps = 250_000;
    (0..size).for_each(|node| team.restart(node));
    team.run(3);
    team
}

impl Script {
    /// Has a node write about a minute of values.
    fn pile_up(&mut self, node: usize) {
        (0..100).for_each(|index| drop(self.write(node, LATEST, &format!("old/{index}"), &[7; 15_000])));
    }

    fn try_want(
        &mut self,
        node: usize,
        kind: TypeId,
        keys: &[&str],
        prefixes: &[&str],
    ) -> Result<SubscriptionId, Refusal> {
        let [keys, prefixes] = [keys, prefixes].map(|texts| texts.iter().map(|it| it.to_string()).collect());
        self.nodes[node].want(self.now, Want { kind, keys, prefixes, floors: Vec::new() })
    }

    fn want(&mut self, node: usize, key: &str) -> SubscriptionId {
        self.try_want(node, LATEST, &[key], &[]).unwrap()
    }

    /// The keys and payloads that a want gives within some seconds. `None` is a deletion.
    fn wanted(&mut self, node: usize, want: SubscriptionId, seconds: u64) -> Vec<(String, Option<Vec<u8>>)> {
        let (end, mut given) = (self.now + Duration::from_secs(seconds), Vec::new());
        while self.now < end {
            self.step();
            self.nodes.iter().for_each(|node| node.check_invariants());
            let mut deferred = Deferred::default();
            if let Some(values) = self.nodes[node].next_wanted(self.now, want, &mut deferred) {
                let values = deferred.fill_values(values);
                given.extend(values.records.into_iter().map(|it| (it.key, Some(it.payload.into()))));
                given.extend(values.deletions.into_iter().map(|it| (it.key, None)));
            }
        }
        given
    }

    /// What a new want of one key gives soon.
    fn fetch(&mut self, node: usize, key: &str) -> Vec<Option<Vec<u8>>> {
        let want = self.want(node, key);
        let given = self.wanted(node, want, SOON);
        self.nodes[node].end_want(self.now, want);
        given.into_iter().map(|(_, payload)| payload).collect()
    }

    /// Has node 1 get a value of node 0 ahead of a backlog.
    fn get_early(&mut self, payload: &[u8]) -> rille_core::Receipt {
        self.pile_up(0);
        let receipt = self.write(0, LATEST, "tile", payload);
        assert_eq!(self.fetch(1, "tile").last(), Some(&Some(payload.into())));
        assert_eq!(self.nodes[1].early_values(), 1);
        receipt
    }

    fn askers(&self, node: usize) -> Vec<u8> {
        self.nodes[node].status(self.now).wants.iter().map(|(node, _)| node.0).collect()
    }
}

#[test]
fn keys_come_in_their_order_and_then_a_prefix_newest_first() {
    for mut team in [slow_team(2, None), slow_team(3, None).without_broadcast()] {
        team.pile_up(0);
        for key in ["a", "b", "new/2", "new/3", "new/1"] {
            team.write(0, LATEST, key, &[1; 8000]);
        }
        let want = team.try_want(1, LATEST, &["b", "a"], &["new/"]).unwrap();
        let keys: Vec<_> = team.wanted(1, want, 2 * SOON).into_iter().map(|(key, _)| key).collect();
        assert_eq!(keys, ["b", "a", "new/1", "new/3", "new/2"]);
    }
}

#[test]
fn a_fetch_on_an_idle_link_waits_for_no_beacon_and_no_lazy_commit() {
    for (broadcast, bytes) in [(true, 10), (true, 20_000), (false, 10), (false, 20_000)] {
        let mut team = Script::new(2, None);
        (team.team.radio.rate_bps, team.team.radio.broadcast) = (20_000_000, broadcast);
        (0..2).for_each(|node| team.restart(node));
        team.run(30);
        let fetch = |key: &str| {
            team.write(0, LATEST, key, &vec![1; bytes]);
            let (want, began) = (team.want(1, key), team.now);
            while team.get(1, LATEST, key).is_none() {
                team.step();
            }
            team.nodes[1].end_want(team.now, want);
            (team.now - began).as_millis()
        };
        let times = ["a", "b", "c", "d", "e"].map(fetch);
        // With broadcast, each of the two waits for its slot.
        let most = if broadcast { 200 } else { 60 };
        assert!(times.iter().all(|ms| *ms < most), "{times:?} ms for {bytes} bytes, broadcast = {broadcast}");
    }
}

#[test]
fn an_early_value_outlasts_a_crash_at_once_and_is_entered_in_its_turn() {
    let mut team = slow_team(2, None);
    team.slow_commits = true;
    team.pile_up(0);
    team.write(0, LATEST, "tile", b"new");
    team.want(1, "tile");
    while team.get(1, LATEST, "tile").is_none() {
        team.step();
    }
    team.restart(1);
    assert_eq!((team.get(1, LATEST, "tile"), team.nodes[1].early_values()), (Some(b"new".into()), 1));
    team.run(DRAINED);
    team.restart(1);
    assert_eq!((team.get(1, LATEST, "tile"), team.nodes[1].early_values()), (Some(b"new".into()), 0));
}

#[test]
fn a_scan_pages_through_early_and_entered_values_alike() {
    let mut team = slow_team(2, None);
    let keys: Vec<_> = (0..2600).map(|index| format!("k/{index:04}")).collect();
    let records = |skip| keys.iter().skip(skip).step_by(2).map(|key| (&**key, &b""[..])).collect::<Vec<_>>();
    team.write_all(0, LATEST, &records(0)).unwrap();
    team.run(SOON);
    team.pile_up(0);
    team.write_all(0, LATEST, &records(1)).unwrap();
    let want = team.try_want(1, LATEST, &[], &["k/"]).unwrap();
    assert_eq!((team.wanted(1, want, 20).len(), team.nodes[1].early_values()), (2600, 1300));
    let (mut scanned, mut from) = (Vec::new(), Some(String::new()));
    while from.is_some() {
        let page = team.read(1, LATEST, Keys::Prefix { prefix: "k/".into(), from });
        assert!(page.records.len() <= 1000);
        scanned.extend(page.records.into_iter().map(|record| record.key));
        from = page.next;
    }
    assert_eq!(scanned, keys);
}

#[test]
fn a_write_beats_an_early_value_whatever_the_clocks_say() {
    let mut team = slow_team(2, None);
    team.wall_ms = 1_000_000;
    let early = team.get_early(b"theirs");
    team.wall_ms = 1;
    assert!(team.write(1, LATEST, "tile", b"mine").version > early.version);
}

#[test]
fn a_delta_comes_with_its_bases() {
    let mut team = slow_team(3, None);
    team.group(&[0, 2]);
    team.pile_up(0);
    team.team.types[LATEST.index()].compress = true;
    team.restart(0);
    team.run(DRAINED);
    let mut source = Source::new(Content::Terrain, 16 << 10, 1);
    let versions = [(); 3].map(|()| source.next_version());
    for version in &versions {
        team.write(0, LATEST, "tile", version);
        team.run(SOON);
    }
    let whole = rille_codec::encode(&versions[0]).unwrap().len() as u64;
    assert!(team.nodes[0].type_bytes()[LATEST.index()].sent < 2 * whole, "they are deltas");
    team.group(&[0, 1]);
    team.run(SOON);
    assert_eq!(team.fetch(1, "tile"), [Some(versions[2].clone())]);
    assert_eq!(team.nodes[1].early_values(), 1);
    team.run(DRAINED);
    assert_eq!(team.get(1, LATEST, "tile"), Some(versions[2].clone()));
}

#[test]
fn versions_that_a_want_has_passed_are_still_cancelled() {
    let mut team = slow_team(2, None);
    team.get_early(b"new");
    team.pile_up(0);
    team.run(2 * DRAINED);
    let sent = team.nodes[0].counters().sent.bulk;
    assert!((1_500_000..1_900_000).contains(&sent), "{sent}");
}

#[test]
fn a_key_that_changes_faster_than_it_crosses_arrives_and_holds_up_no_other() {
    let mut team = slow_team(2, None);
    team.pile_up(0);
    team.write(0, LATEST, "calm", &[0; 20_000]);
    let (want, mut given) = (team.try_want(1, LATEST, &["busy", "calm"], &[]).unwrap(), Vec::new());
    for version in 0..12 {
        team.write(0, LATEST, "busy", &[version; 100_000]);
        given.extend(team.wanted(1, want, 1).into_iter().map(|(key, _)| key));
    }
    assert!(
        given.iter().filter(|key| *key == "busy").count() >= 2 && given.contains(&"calm".into()),
        "{given:?}"
    );
}

#[test]
fn a_deletion_comes_early_and_hides_every_origins_value() {
    let mut team = slow_team(3, None);
    team.write(2, LATEST, "tile", b"old");
    team.run(SOON);
    team.pile_up(0);
    let call = team.nodes[0].delete(team.now, 1, LATEST, "tile", 0).unwrap();
    team.receipts(0, call);
    assert_eq!(team.fetch(1, "tile"), [Some(b"old".into()), None]);
    assert_eq!(team.read_each(1, LATEST, Keys::One("tile".into())).records, []);
    team.write(0, LATEST, "tile", b"back");
    assert_eq!(team.fetch(1, "tile"), [None, Some(b"back".into())]);
}

#[test]
fn subscriptions_and_waits_know_nothing_of_an_early_value() {
    let mut team = slow_team(2, None);
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    let receipt = team.get_early(b"new");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    let outcome = |team: &mut Script, seconds| {
        team.run(seconds);
        let records = team.drain(1, subscription).into_iter().filter_map(|event| event.record);
        (
            records.filter(|record| record.key == "tile").count(),
            team.notices[0].contains(&Notice::Replicated(call)),
        )
    };
    assert_eq!(outcome(&mut team, SOON), (0, false));
    assert_eq!(outcome(&mut team, DRAINED), (1, true));
}

#[test]
fn a_subscription_gives_no_value_below_an_early_one_that_reads_have_shown() {
    let mut team = slow_team(2, None);
    team.write(0, LATEST, "tile", b"old");
    team.run(SOON);
    team.get_early(b"new");
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    let given = [0, DRAINED].map(|seconds| {
        team.run(seconds);
        let records = team.drain(1, subscription).into_iter().filter_map(|event| event.record);
        let (tiles, others): (Vec<_>, Vec<_>) = records.partition(|record| record.key == "tile");
        (Vec::from_iter(tiles.into_iter().map(|tile| Some(tile.payload.into()))), others.len())
    });
    assert_eq!([&given[0].0, &given[1].0], [&records(["new"]), &vec![]]);
    assert_eq!(given[0].1 + given[1].1, 100);
}

#[test]
fn a_token_or_a_cursor_that_has_had_an_early_value_does_not_get_it_again() {
    for has_cursor in [false, true] {
        let mut team = slow_team(2, None);
        team.write(0, LATEST, "tile", b"old");
        team.run(SOON);
        team.get_early(b"new");
        team.write(0, LATEST, "last", b"");
        let (mut token, mut keys) = (Token::default(), Vec::new());
        for seconds in [0, 0, DRAINED, 0] {
            team.run(seconds);
            let start = if has_cursor { Start::Cursor("reader".into()) } else { Start::Token(token) };
            let subscription;
            (subscription, token) = team.subscribe(1, LATEST, start);
            for event in team.drain(1, subscription) {
                token.advance(&event);
                keys.extend(event.record.map(|record| record.key));
            }
            team.nodes[1].set_cursor(team.now, "reader", Some(&token)).unwrap();
        }
        assert_eq!((keys.iter().filter(|key| *key == "tile").count(), keys.len()), (1, 102));
        assert_eq!(token.0.len(), 2, "only a stamp and an offset are left: {token:?}");
    }
}

#[test]
fn a_held_value_is_not_sent_for_a_want() {
    let mut team = slow_team(3, None);
    team.group(&[0, 1]);
    (0..2).for_each(|node| team.replace_disk(node, SimDisk::new(9)));
    team.write(0, LATEST, "tile", b"held");
    assert_eq!(team.fetch(1, "tile"), []);
    team.group(&[0, 1, 2]);
    assert_eq!(team.fetch(1, "tile"), records(["held"]));
}

#[test]
fn an_early_version_shows_a_restored_origin_that_it_is_behind() {
    let mut team = slow_team(2, None);
    let backup = team.disks[0].snapshot();
    team.pile_up(0);
    team.wall_ms = 1_000_000;
    team.write(0, LATEST, "tile", b"forgotten");
    assert_eq!(team.fetch(1, "tile"), records(["forgotten"]));
    team.wall_ms = 1;
    team.replace_disk(0, backup);
    team.write(0, LATEST, "tile", b"later");
    team.run(SOON);
    assert_eq!(team.fetch(1, "tile").last(), Some(&Some(b"later".into())));
    team.run(DRAINED);
    assert_eq!((team.get(1, LATEST, "tile"), team.nodes[1].early_values()), (Some(b"later".into()), 0));
}

#[test]
fn a_want_goes_on_while_reads_wait_for_the_node_to_catch_up() {
    let mut team = slow_team(2, None);
    team.pile_up(0);
    team.write(0, LATEST, "tile", b"new");
    team.replace_disk(1, SimDisk::new(9));
    assert_eq!(team.fetch(1, "tile"), records(["new"]));
    let read = Read { kind: LATEST, keys: Keys::One("tile".into()), each_origin: false, floors: Vec::new() };
    assert!(matches!(team.nodes[1].read(team.now, &read), Err(Refusal::CatchingUp(_))));
}

#[test]
fn a_damaged_early_value_is_never_taken_back_and_a_want_mends_it() {
    let mut team = slow_team(2, None);
    team.write(0, LATEST, "tile", b"old");
    team.run(SOON);
    let payload = b"an early value".repeat(50);
    team.get_early(&payload);
    team.run(SOON);
    team.restart(1);
    team.run(SOON);
    team.damage_first(1, b"an early value");
    let read = Read { kind: LATEST, keys: Keys::One("tile".into()), each_origin: false, floors: Vec::new() };
    assert!(matches!(team.nodes[1].read(team.now, &read), Err(Refusal::CatchingUp(_))));
    assert_eq!(team.fetch(1, "tile"), [Some(payload)]);
    assert_eq!(team.nodes[1].early_values(), 1);
}

#[test]
fn a_full_node_takes_no_wanted_bytes() {
    let mut team = slow_team(2, BUDGET);
    for key in 0.. {
        if team.write_all(1, NONE, &[(&key.to_string(), &[1; 10_000])]).is_err() {
            break;
        }
    }
    team.pile_up(0);
    team.write(0, LATEST, "tile", &[1; 20_000]);
    team.run(2 * SOON);
    assert_eq!(team.fetch(1, "tile"), []);
}

#[test]
fn old_versions_of_a_busy_key_pause_wants_before_they_fill_a_budget() {
    let mut team = slow_team(2, Some(8 << 20));
    team.pile_up(0);
    let want = team.want(1, "busy");
    for version in 0..15 {
        team.write(0, LATEST, "busy", &[version; 80_000]);
        team.wanted(1, want, 3);
    }
    assert!((7..=10).contains(&team.nodes[1].early_values()), "{}", team.nodes[1].early_values());
    assert!(team.nodes[1].problems(team.now).iter().any(|it| it.starts_with("Wants are paused")));
    assert_eq!(team.wanted(1, want, DRAINED).last(), Some(&("busy".into(), Some(vec![14; 80_000]))));
    assert_eq!(team.askers(0), [1]);
}

#[test]
fn relays_pass_a_value_on_although_they_are_no_recipients() {
    for broadcast in [true, false] {
        let mut team = slow_team(4, None);
        team.team.types[LATEST.index()].to = Some(NodeSet::of(NodeId(3)));
        team.team.radio.broadcast = broadcast;
        team.cut = vec![(0, 2), (2, 0), (0, 3), (3, 0), (1, 3), (3, 1)];
        (0..4).for_each(|node| team.restart(node));
        team.run(30);
        team.pile_up(0);
        team.write(0, LATEST, "tile", b"far");
        assert_eq!(team.fetch(3, "tile"), records(["far"]));
    }
}

#[test]
fn a_carrier_takes_the_want_there_and_the_value_back() {
    let mut team = slow_team(3, None);
    team.group(&[1, 2]);
    team.pile_up(0);
    team.write(0, LATEST, "tile", b"far");
    let want = team.want(2, "tile");
    for (group, seconds) in [(&[1, 2][..], SOON), (&[], 300), (&[0, 1], 2 * SOON), (&[], 300)] {
        team.group(group);
        team.run(seconds);
    }
    team.restart(1);
    team.group(&[1, 2]);
    assert_eq!(team.wanted(2, want, SOON), [("tile".into(), Some(b"far".into()))]);
}

#[test]
fn connected_nodes_agree_on_an_early_value_while_its_origin_is_away() {
    let mut team = slow_team(4, None);
    team.group(&[0, 1]);
    team.get_early(b"new");
    team.cut = vec![(1, 3), (3, 1)];
    team.group(&[1, 2, 3]);
    team.run(60);
    assert_eq!([2, 3].map(|node| team.get(node, LATEST, "tile")), [Some(b"new".into()), Some(b"new".into())]);
}

/// Four nodes in a line, of which only node 0 writes.
fn slow_line(broadcast: bool) -> Script {
    let mut team = slow_team(4, None);
    team.team.radio.broadcast = broadcast;
    team.cut = vec![(0, 2), (2, 0), (0, 3), (3, 0), (1, 3), (3, 1)];
    (0..4).for_each(|node| team.restart(node));
    team.write(0, LATEST, "tile", b"old");
    team.run(30);
    team
}

#[test]
fn neighbours_soon_agree_on_an_early_value_while_the_backlog_moves() {
    for broadcast in [true, false] {
        let mut team = slow_line(broadcast);
        team.get_early(b"new");
        team.run(SOON);
        assert_eq!([2, 3].map(|node| team.get(node, LATEST, "tile")), *records(["new", "new"]));
        assert_eq!(team.get(1, LATEST, "old/99"), None, "the backlog has yet to cross");
    }
}

#[test]
fn a_wanted_deletion_reaches_the_neighbours_of_its_asker_although_its_origin_leaves() {
    let mut team = slow_line(true);
    team.pile_up(0);
    let want = team.want(1, "tile");
    assert_eq!(team.wanted(1, want, SOON).len(), 1);
    let call = team.nodes[0].delete(team.now, 1, LATEST, "tile", 0).unwrap();
    team.receipts(0, call);
    assert_eq!(team.wanted(1, want, 1), [("tile".into(), None)]);
    team.group(&[1, 2, 3]);
    team.run(2);
    assert_eq!([2, 3].map(|node| team.get(node, LATEST, "tile")), [None, None]);
}

#[test]
fn a_node_that_wakes_is_not_in_step_without_its_neighbours_early_value() {
    let mut team = slow_team(3, None);
    team.group(&[0, 1]);
    team.run(30);
    team.group(&[]);
    team.want(1, "tile");
    team.pile_up(0);
    team.write(0, LATEST, "tile", &[1; 200_000]);
    team.group(&[0, 1]);
    while team.get(1, LATEST, "tile").is_none() {
        team.step();
    }
    team.group(&[1, 2]);
    team.restart(2);
    let end = team.now + Duration::from_secs(30);
    while !team.read(2, LATEST, Keys::One("other".into())).in_step {
        assert!(team.now < end);
        team.step();
    }
    assert!(team.get(2, LATEST, "tile").is_some());
}

#[test]
fn a_node_is_level_with_a_neighbour_only_once_it_has_that_ones_early_value() {
    let mut team = slow_team(3, None);
    team.write(0, LATEST, "tile", b"old");
    team.run(30);
    team.group(&[]);
    team.want(1, "tile");
    // No record of the backlog is whole before the wanted one, so the two tables stay the same.
    team.write(0, LATEST, "backlog", &vec![7; 2_000_000]);
    team.write(0, LATEST, "tile", &vec![1; 600_000]);
    team.group(&[0, 1]);
    while team.nodes[1].early_values() == 0 {
        team.step();
    }
    team.group(&[]);
    team.run(30);
    let (shown_at, mut age) = (team.now, Duration::MAX);
    assert_ne!(team.get(1, LATEST, "tile").unwrap(), b"old");
    team.group(&[1, 2]);
    for second in 0..200 {
        team.run(1);
        let values = team.read(2, LATEST, Keys::One("tile".into()));
        age = values.level_with.iter().find(|(node, _)| node.index() == 1).unwrap().1;
        assert!(values.records[0].payload != b"old"[..] || team.now - age < shown_at, "level at {second} s");
    }
    assert!(age <= Duration::from_secs(40), "they agree, and were last level {age:?} ago");
    assert_eq!([1, 2].map(|node| team.nodes[node].early_values()), [1, 1]);
}

#[test]
fn an_origin_that_has_lost_its_disk_regains_a_value_that_its_neighbour_has_early() {
    let mut team = slow_team(3, None);
    team.group(&[0, 1]);
    team.get_early(b"new");
    // The hole stands, since node 2 may be able to fill it.
    team.replace_disk(0, SimDisk::new(9));
    team.run(30);
    assert_eq!(team.get(0, LATEST, "tile"), Some(b"new".into()));
}

#[test]
fn the_longest_list_crosses_lossy_links_and_ends_with_its_want() {
    let mut team = slow_team(3, None);
    team.cut = vec![(0, 2), (2, 0)];
    let keys: Vec<_> = (0..256).map(|index| format!("{index:014}")).collect();
    let want = team.try_want(2, LATEST, &keys.iter().map(String::as_str).collect::<Vec<_>>(), &[]).unwrap();
    team.run_lossy(30_000, 30, 1);
    assert_eq!(team.nodes[0].status(team.now).wants[0].1.keys, keys);
    team.nodes[2].end_want(team.now, want);
    team.run_lossy(20_000, 30, 2);
    assert_eq!(team.askers(0), []);
}

#[test]
fn a_list_outlasts_its_boot_briefly_and_its_node_by_half_an_hour() {
    let mut team = slow_team(2, None);
    team.want(1, "tile");
    team.run(SOON);
    team.restart(1);
    team.run(8);
    assert_eq!(team.askers(0), [1]);
    team.run(SOON);
    assert_eq!(team.askers(0), []);

    team.restart(1);
    team.want(1, "tile");
    team.run(SOON);
    team.group(&[]);
    team.run(29 * 60);
    assert_eq!(team.askers(0), [1]);
    team.run(6 * 60);
    assert_eq!(team.askers(0), []);
}

#[test]
fn a_bad_want_is_refused_and_changes_nothing() {
    let mut team = Script::new(2, None);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    let numbered = |count: usize, width: usize| (0..count).map(|index| format!("{index:0width$}")).collect();
    let cases: [(_, Vec<String>, _); 9] = [
        (ALL, numbered(1, 1), "cannot be wanted"),
        (NONE, numbered(1, 1), "cannot be wanted"),
        (pose, numbered(1, 1), "cannot be wanted"),
        (TypeId(99), numbered(1, 1), "no type number 99"),
        (LATEST, Vec::new(), "a key or a prefix"),
        (LATEST, vec!["a\0".into()], "zero byte"),
        (LATEST, numbered(1, 300), "and this has 300"),
        (LATEST, numbered(257, 1), "would make 257"),
        (LATEST, numbered(20, 250), "would make 20 in 5"),
    ];
    for (kind, keys, words) in cases {
        let refusal = team.try_want(1, kind, &keys.iter().map(String::as_str).collect::<Vec<_>>(), &[]);
        assert!(refusal.as_ref().is_err_and(|it| it.to_string().contains(words)), "{refusal:?}");
    }
    team.run(SOON);
    assert_eq!([team.askers(0), team.askers(1)], [[], []]);
}

#[test]
fn a_carried_want_beats_the_list_of_its_askers_earlier_boot() {
    let mut team = slow_team(3, None);
    for key in ["a", "b"] {
        let want = team.want(2, key);
        team.run(2);
        team.nodes[2].end_want(team.now, want);
        team.run(2);
    }
    team.group(&[1, 2]);
    team.pile_up(0);
    team.write(0, LATEST, "key", b"value");
    [1, 2].into_iter().for_each(|node| team.restart(node));
    team.run(12);
    team.want(2, "key");
    team.run(SOON);
    team.group(&[0, 1]);
    team.run(15);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"value");
}

#[test]
fn a_want_gives_the_deletion_that_made_its_floor() {
    let mut team = slow_team(2, None);
    let call = team.nodes[0].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
    let Receipt { key, version, .. } = team.receipts(0, call).remove(0);
    let floors = vec![Floor { kind: LATEST, key: key.clone(), origin: NodeId(0), version }];
    let want = Want { kind: LATEST, keys: vec![key.clone()], prefixes: Vec::new(), floors };
    let want = team.nodes[0].want(team.now, want).unwrap();
    assert_eq!(team.wanted(0, want, 1), [(key, None)]);
}

#[test]
fn an_early_value_that_follows_an_older_deletion_comes_once_wherever_the_token_is_stored() {
    for events_per_run in [1, usize::MAX] {
        let (mut team, mut token, mut given) =
            (slow_team(3, None), Token::default(), Vec::<bytes::Bytes>::new());
        let mut read = |team: &mut Script| {
            loop {
                let subscription;
                (subscription, token) = team.subscribe(1, LATEST, Start::Token(token.clone()));
                let events = team.drain(1, subscription);
                for event in events.iter().take(events_per_run) {
                    token.advance(event);
                    given.extend(event.deletion.iter().map(|_| "deleted".into()));
                    given.extend(
                        event.record.iter().filter(|it| it.key == "tile").map(|it| it.payload.clone()),
                    );
                }
                if events.is_empty() {
                    return given.clone();
                }
            }
        };
        team.group(&[0, 1]);
        team.nodes[2].delete(team.now, team.wall_ms, LATEST, "tile", 0).unwrap();
        team.wall_ms += 1;
        team.write(0, LATEST, "tile", b"old");
        team.run(SOON);
        read(&mut team);
        team.get_early(b"new");
        team.group(&[1, 2]);
        team.run(30);
        assert_eq!(read(&mut team), ["old", "deleted", "new"]);
        team.group(&[0, 1, 2]);
        team.run(DRAINED);
        assert_eq!(read(&mut team), ["old", "deleted", "new"]);
    }
}

#[test]
fn a_token_has_a_mark_for_each_of_many_early_values_until_their_turn_has_passed() {
    for is_deleted in [false, true] {
        let mut team = slow_team(2, None);
        let keys: Vec<_> = (0..1500).map(|number| format!("near/{number}")).collect();
        let write = |team: &mut Script, payload: &[u8]| {
            team.write_all(0, LATEST, &Vec::from_iter(keys.iter().map(|key| (&**key, payload)))).unwrap();
        };
        write(&mut team, b"old");
        team.run(10);
        team.pile_up(0);
        write(&mut team, b"new");
        team.try_want(1, LATEST, &[], &["near/"]).unwrap();
        while team.nodes[1].early_values() < keys.len() {
            team.step();
        }
        let (mut token, mut given) = (Token::default(), 0);
        for seconds in [1, DRAINED] {
            team.run(seconds);
            let subscription;
            (subscription, token) = team.subscribe(1, LATEST, Start::Token(token));
            for event in team.drain(1, subscription) {
                token.advance(&event);
                given += usize::from(event.record.is_some_and(|it| it.key.starts_with("near/")));
            }
            team.nodes[1].set_cursor(team.now, "acknowledged", Some(&token)).unwrap();
            for name in ["acknowledged", "new"] {
                let (subscription, mut token) = team.subscribe(1, LATEST, Start::Cursor(name.into()));
                team.drain(1, subscription).iter().for_each(|event| token.advance(event));
                assert!(token.0.len() < 1030, "a cursor is written whole, so it must stay short");
            }
            if is_deleted {
                crate::prefixes::delete_prefix(&mut team, 0, "near/");
            }
            team.write(0, LATEST, "last", b"");
        }
        let key_marks =
            token.0.values().filter(|mark| mark.seq == 0 && mark.version >= rille_types::FIRST_VERSION);
        assert_eq!((given, key_marks.count()), (keys.len(), 0), "deleted: {is_deleted}");
    }
}

#[test]
fn a_want_that_was_not_read_while_very_many_keys_changed_gives_each_change_once() {
    let mut team = Script::new(2, None);
    team.run(3);
    team.group(&[]);
    let keys: Vec<_> = (0..30_000).map(|number| format!("{number:05}")).collect();
    let want = team.try_want(0, LATEST, &[], &[""]).unwrap();
    for (keys, payload) in [(&keys[..], &b"old"[..]), (&keys[10_000..], b"new")] {
        for batch in keys.chunks(1000) {
            team.write_all(0, LATEST, &Vec::from_iter(batch.iter().map(|key| (&**key, payload)))).unwrap();
        }
        let mut given = Vec::new();
        for _ in 0..100 {
            team.step();
            let values = team.nodes[0].next_wanted(team.now, want, &mut Deferred::default());
            given.extend(values.into_iter().flat_map(|it| it.records).map(|it| it.key));
        }
        assert!(given == keys, "{} of {}", given.len(), keys.len());
    }
}

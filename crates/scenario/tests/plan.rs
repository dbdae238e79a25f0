//! The plan that a scenario stands for.

use std::time::Duration;

use rille_claims::{Outcome, Request};
use rille_scenario::{Change, PlannedClaim, Scenario, TaskKeeper};
use rille_types::{NodeId, Time};

const A: NodeId = NodeId(0);

fn seconds(seconds: u64) -> Time {
    Time(seconds * 1_000_000)
}

fn pair(body: &str) -> Scenario {
    Scenario::parse(&format!("name = \"test\"\nnode = [{{ name = \"a\" }}, {{ name = \"b\" }}]\n{body}"))
        .unwrap()
}

#[test]
fn overlapping_faults_add_up_and_settling_ends_them() {
    let scenario = pair(
        r#"duration = "60s"
        settle = "1m"
        fault = [
          { at = "10s", node = "a", kind = "kill", for = "10s" },
          { at = "15s", node = "a", kind = "rollback", for = "10s", to = "5s" },
          { at = "22s", node = "a", kind = "pause", for = "8s" },
          { at = "50s", node = "a", kind = "wipe", for = "1h" },
          { at = "70s", node = "a", kind = "kill", for = "1s" },
        ]"#,
    );
    let changes = scenario.timeline().filter(|(at, _)| *at > Time::ZERO);
    let expected = [
        (5, Change::Snapshot(A, 1)),
        (10, Change::PowerOff(A)),
        (15, Change::Rollback(A, 1)),
        (25, Change::PowerOn(A)),
        (25, Change::Pause(A)),
        (30, Change::Resume(A)),
        (31, Change::Awake(A)),
        (50, Change::PowerOff(A)),
        (50, Change::Wipe(A)),
        (60, Change::End),
        (60, Change::PowerOn(A)),
        (61, Change::Awake(A)),
    ];
    assert_eq!(changes.collect::<Vec<_>>(), expected.map(|(at, change)| (seconds(at), change)));
    assert_eq!(scenario.awake_spans(A), [seconds(0)..seconds(10), seconds(31)..seconds(50)]);
}

#[test]
fn a_link_is_up_for_its_share_of_the_time_and_throughout_settling() {
    let scenario = pair("duration = \"100h\"\nsettle = \"1h\"\noutages = { up = 0.4, mean_up = \"60s\" }");
    let (mut since, mut periods) = (None, Vec::new());
    for (at, change) in scenario.timeline() {
        match change {
            Change::Link { from: A, loss: Some(_), .. } => since = Some(at),
            Change::Link { from: A, loss: None, .. } => {
                periods.push((at - since.take().unwrap()).as_secs_f64())
            }
            _ => {}
        }
    }
    assert!(since.is_some());
    assert!((periods.iter().sum::<f64>() / 360_000.0 - 0.4).abs() < 0.01);
    assert!(periods[1..].iter().all(|period| (15.0..=105.0).contains(period)));
}

#[test]
fn a_rover_writes_its_shift_while_it_is_awake() {
    let kestrel = Scenario::load("kestrel").unwrap();
    let rover = kestrel.team.node_id("rover-1").unwrap();
    let (writes, awake) = (kestrel.writes(rover).collect::<Vec<_>>(), kestrel.awake_spans(rover));
    assert!(writes.is_sorted_by_key(|write| write.at));
    assert!(writes.iter().all(|write| awake.iter().any(|span| span.contains(&write.at))));
    let awake_s: f64 = awake.iter().map(|span| (span.end - span.start).as_secs_f64()).sum();
    let of = |name| {
        writes.iter().filter(|write| Some(write.kind) == kestrel.team.type_id(name)).collect::<Vec<_>>()
    };
    assert!((of("pose").len() as f64 - awake_s * 10.0).abs() < 10.0);
    let tile_bytes: usize = of("map.fine").iter().map(|write| write.size).sum();
    assert!((tile_bytes as f64 / (awake_s * 5000.0) - 1.0).abs() < 0.06);
    let count_of_key = |key| of("map.coarse").iter().filter(|write| write.key == key).count();
    assert!(count_of_key("2/0") > 5 * count_of_key("2/20"));
}

#[test]
fn the_seed_alone_decides_the_plan() {
    let plan = |seed| {
        let scenario = Scenario { seed, ..Scenario::load("havoc").unwrap() };
        let payloads: Vec<_> = scenario.writes(NodeId(2)).map(|write| (write.at, write.payload())).collect();
        (scenario.timeline().collect::<Vec<_>>(), payloads, scenario.claims(NodeId(2)).collect::<Vec<_>>())
    };
    let (first, again, other) = (plan(1), plan(1), plan(2));
    assert!(first == again);
    assert!(first.0 != other.0 && first.1 != other.1 && first.2 != other.2);
}

#[test]
fn the_application_repeats_cut_off_calls_and_asks_after_a_wipe() {
    let scenario =
        pair("duration = \"1m\"\nclaims = [{ nodes = [\"a\"], every = \"1s\", tasks = 1, hold = \"5s\" }]");
    let planned = PlannedClaim {
        at: Time::ZERO,
        task: "t".into(),
        hold: Duration::from_secs(5),
        complete: false,
        within: None,
        fallbacks: Vec::new(),
        closes: None,
    };
    let (claim, release) = (Request::Claim("t".into()), Request::Release("t".into()));
    let mut keeper = TaskKeeper::new(&scenario, A);
    keeper.claim(planned.clone());
    assert_eq!(keeper.poll(seconds(0)), Some(claim.clone()));
    keeper.claim(planned);
    assert_eq!(keeper.poll(seconds(1)), None);
    keeper.disconnected();
    assert_eq!(keeper.poll(seconds(2)), Some(claim.clone()));
    keeper.answered(seconds(3), &claim, &Outcome::Granted { fence: 1 });
    assert_eq!(keeper.poll_at(), seconds(8));

    keeper.wiped();
    assert_eq!(keeper.poll(seconds(9)), Some(Request::Mine));
    keeper.answered(seconds(10), &Request::Mine, &Outcome::Mine(vec![("t".into(), 1)]));
    assert!(keeper.is_idle(seconds(14)));
    assert_eq!(keeper.poll(seconds(15)), Some(release.clone()));
    keeper.answered(seconds(16), &release, &Outcome::Done);
    assert_eq!(keeper.poll_at(), Time::NEVER);
}

#[test]
fn a_key_with_content_keeps_its_size_and_gives_way_after_its_versions() {
    let survey = Scenario::load("survey").unwrap();
    let (rover, coarse) =
        (survey.team.node_id("rover-1").unwrap(), survey.team.type_id("map.coarse").unwrap());
    let tiles = survey.writes(rover).filter(|write| write.kind == coarse).take(150);
    let mut keys = std::collections::BTreeMap::<_, Vec<_>>::new();
    tiles.for_each(|write| keys.entry(write.key.clone()).or_default().push(write.payload()));
    assert_eq!(keys.values().map(Vec::len).max(), Some(16));
    assert!(keys.contains_key("2/20"));
    let first = &keys["2/0"];
    assert!(first.iter().all(|tile| tile.len() == 4096));
    let same = first[14].iter().zip(&first[15]).filter(|(old, new)| old == new).count();
    assert!((2048..4096).contains(&same), "{same}");
}

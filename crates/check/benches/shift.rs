//! What checking costs on a history the size of `reunion`'s, with every record delivered to every node.
//!
//! Run it with `cargo bench -p rille-check`.

use std::time::{Duration, Instant};

use rille_check::{Checker, Digest, Observation, Phase, Record, RecordId, Setup};
use rille_types::{BootId, NodeId, Policy, Radio, Team, Time, TypeDef, TypeId, Urgency, UrgentLimits};

const NODES: u8 = 8;
const HISTORY_RECORDS: u64 = 4_000_000;
const DURATION: Duration = Duration::from_secs(6 * 3600);
/// Writes alternate between a pose and an event, 64 a second of each.
const GAP: Duration = Duration::from_micros(7812);
const POSE: TypeId = TypeId(0);
const EVENT: TypeId = TypeId(1);

fn main() {
    let started = Instant::now();
    let mut checker = Checker::new(setup());
    for call in 0..HISTORY_RECORDS {
        write(&mut checker, Time::ZERO, call, EVENT, Phase::History);
    }
    let (mut now, mut writes) = (Time::ZERO, 0);
    while now < Time::ZERO + DURATION {
        let kind = [POSE, EVENT][(writes / u64::from(NODES) % 2) as usize];
        let record = write(&mut checker, now, HISTORY_RECORDS + writes, kind, Phase::Run);
        now += GAP;
        for node in (0..NODES).map(NodeId) {
            checker.observe(now, Observation::Delivered { node, record: record.clone() });
        }
        writes += 1;
    }
    assert!(checker.is_settled(now));
    assert_eq!(checker.finish(now).violations, []);

    let deliveries = writes * u64::from(NODES);
    println!(
        "{HISTORY_RECORDS} history records, {writes} writes, {deliveries} deliveries: {:.1?}",
        started.elapsed()
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|peak_memory| println!("{peak_memory}"));
}

fn write(checker: &mut Checker, at: Time, call: u64, kind: TypeId, phase: Phase) -> Record {
    let (node, payload) = (NodeId((call % u64::from(NODES)) as u8), Digest::of(&call.to_le_bytes()));
    let id = RecordId { kind, origin: node, boot: BootId::from_u64(1), seq: call };
    checker.observe(at, Observation::WriteCalled { call, node, kind, key: "key".to_owned(), payload, phase });
    checker.observe(at, Observation::WriteSaved { call, id, version: call });
    Record { id, key: "key".to_owned(), version: call, payload }
}

fn setup() -> Setup {
    let radio = Radio { rate_bps: 1_000_000, mtu: 1500, broadcast: true };
    let event = TypeDef::plain("event", Policy::All, Urgency::MissionCritical);
    let limits = Some(UrgentLimits::new(Duration::from_secs(2), None, None, &radio));
    let (name, policy, urgency) = ("pose".to_owned(), Policy::Latest, Urgency::TimeSensitive);
    let types = vec![TypeDef { name, policy, urgency, limits, ..event.clone() }, event];
    let nodes = (0..NODES).map(|node| format!("node-{node}")).collect();
    let team = Team {
        name: "bench".to_owned(),
        nodes,
        newcomers: 0,
        roles: Default::default(),
        types,
        radio,
        radio_plan: Default::default(),
        disk_faults: 2,
        disk_budget: None,
    };
    Setup {
        name: "bench".to_owned(),
        seed: 1,
        cast: rille_check::Cast::fixed(&team),
        team,
        duration: DURATION,
        settle: DURATION,
        slowest_sync: Duration::ZERO,
        deadline_is_possible: true,
        overloads: Vec::new(),
        further_overloads: Vec::new(),
        tries: 1.0,
        slowness: 1.0,
        is_quiet: false,
        clocks_are_right: true,
        further_radios: Vec::new(),
        distant_radios: Vec::new(),
        routes: Vec::new(),
        spells: Default::default(),
        expiries: Default::default(),
        coded: Vec::new(),
        age_doubt: Duration::ZERO,
        may_prune: false,
        named_cursors: rille_types::NodeSet::EMPTY,
        applications_may_lag: false,
        wants: Vec::new(),
        payload_rate: 100_000.0,
    }
}

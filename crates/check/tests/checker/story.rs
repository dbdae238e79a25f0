//! A short way to write a history down.

use std::time::Duration;

use rille_check::*;
use rille_types::{
    BootId, NodeId, NodeSet, Policy, Radio, Team, Time, TypeDef, TypeId, Urgency, UrgentLimits,
};

pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(1);
pub const C: NodeId = NodeId(2);

pub const FINDING: TypeId = TypeId(0);
pub const TILE: TypeId = TypeId(1);
pub const POSE: TypeId = TypeId(2);
pub const WARNING: TypeId = TypeId(3);
pub const DIARY: TypeId = TypeId(4);

/// Three nodes, for 100 s and 100 s to settle. Time-sensitive records expire after 2 s.
pub fn setup() -> Setup {
    let radio = Radio { rate_bps: 1_000_000, mtu: 1500, broadcast: true };
    let def = |name: &str, policy, urgency| {
        let urgent = urgency == Urgency::TimeSensitive;
        let limits = urgent.then(|| UrgentLimits::new(Duration::from_secs(2), None, None, &radio));
        TypeDef { limits, ..TypeDef::plain(name, policy, urgency) }
    };
    let types = vec![
        def("finding", Policy::All, Urgency::MissionCritical),
        def("tile", Policy::Latest, Urgency::Key),
        def("pose", Policy::Latest, Urgency::TimeSensitive),
        def("warning", Policy::All, Urgency::TimeSensitive),
        def("diary", Policy::None, Urgency::Key),
    ];
    let nodes = ["a", "b", "c"].map(str::to_owned).to_vec();
    let team = Team {
        name: "test".to_owned(),
        nodes,
        newcomers: 0,
        roles: Default::default(),
        types,
        radio,
        radio_plan: Default::default(),
        disk_faults: 1,
        disk_budget: None,
    };
    let duration = Duration::from_secs(100);
    Setup {
        name: "test".to_owned(),
        seed: 1,
        cast: rille_check::Cast::fixed(&team),
        team,
        duration,
        settle: duration,
        slowest_sync: Duration::ZERO,
        deadline_is_possible: true,
        overloads: Vec::new(),
        further_overloads: Vec::new(),
        tries: 1.0,
        slowness: 1.0,
        is_quiet: false,
        clocks_are_right: false,
        further_radios: Vec::new(),
        distant_radios: Vec::new(),
        routes: Vec::new(),
        spells: Default::default(),
        expiries: Default::default(),
        coded: Vec::new(),
        age_doubt: Duration::ZERO,
        may_prune: false,
        named_cursors: NodeSet::EMPTY,
        applications_may_lag: false,
        wants: Vec::new(),
        payload_rate: 100_000.0,
    }
}

pub struct Story {
    pub checker: Checker,
    pub now: Time,
    calls: u64,
    boots: [u64; 3],
}

impl Story {
    pub fn new() -> Self {
        Self::with(setup())
    }

    /// A story that does not settle, so it need not deliver what it writes.
    pub fn unsettled() -> Self {
        Self::with(Setup { settle: Duration::ZERO, ..setup() })
    }

    pub fn with(setup: Setup) -> Self {
        Self { checker: Checker::new(setup), now: Time::ZERO, calls: 0, boots: [1; 3] }
    }

    pub fn at(&mut self, seconds: f64) -> &mut Self {
        self.now = Time((seconds * 1e6).round() as u64);
        self
    }

    pub fn observe(&mut self, observation: Observation) {
        self.checker.observe(self.now, observation);
    }

    pub fn next_call(&mut self) -> u64 {
        self.calls += 1;
        self.calls
    }

    /// Calls `write`, and returns the record that it will become. Its sequence is also the call's name.
    pub fn begin(&mut self, node: NodeId, kind: TypeId, key: &str, payload: Digest, phase: Phase) -> Record {
        let call = self.next_call();
        self.observe(Observation::WriteCalled { call, node, kind, key: key.to_owned(), payload, phase });
        let id = RecordId { kind, origin: node, boot: BootId::from_u64(self.boots[node.index()]), seq: call };
        Record { id, key: key.to_owned(), version: call, payload }
    }

    /// Calls `write` with a payload that no other has.
    pub fn call(&mut self, node: NodeId, kind: TypeId) -> Record {
        self.begin(node, kind, "key", Digest { bytes: 100, hash: self.calls }, Phase::Run)
    }

    pub fn save(&mut self, record: &Record) {
        self.observe(Observation::WriteSaved { call: record.id.seq, id: record.id, version: record.version });
    }

    pub fn write(&mut self, node: NodeId, kind: TypeId) -> Record {
        self.write_sized(node, kind, 100, Phase::Run)
    }

    pub fn write_sized(&mut self, node: NodeId, kind: TypeId, bytes: u32, phase: Phase) -> Record {
        let record = self.begin(node, kind, "key", Digest { bytes, hash: self.calls }, phase);
        self.save(&record);
        record
    }

    pub fn write_version(&mut self, node: NodeId, version: u64) -> Record {
        let record = Record { version, ..self.call(node, TILE) };
        self.save(&record);
        record
    }

    pub fn deliver(&mut self, record: &Record, nodes: &[NodeId]) {
        for &node in nodes {
            self.observe(Observation::Delivered { node, record: record.clone() });
        }
    }

    pub fn repeat(&mut self, record: &Record, node: NodeId) {
        self.observe(Observation::Repeated { node, record: record.clone() });
    }

    pub fn gap(&mut self, through: &Record, node: NodeId) {
        self.observe(Observation::Gap { node, place: through.id });
    }

    pub fn read(&mut self, node: NodeId, kind: TypeId, each_origin: bool, records: &[&Record]) {
        let (called, key) = (self.now, "key".to_owned());
        let records = records.iter().map(|&record| record.clone()).collect();
        self.observe(Observation::Read {
            node,
            conflict: None,
            called,
            kind,
            key,
            each_origin,
            records,
            in_step: false,
        });
    }

    pub fn change(&mut self, node: NodeId, change: NodeChange) {
        self.boots[node.index()] += u64::from(matches!(change, NodeChange::PowerOff | NodeChange::Stop));
        self.observe(Observation::Node(node, change));
    }

    /// Cuts the power, does `meanwhile`, and restores it.
    pub fn restart(&mut self, node: NodeId, meanwhile: Option<NodeChange>) {
        let changes = [Some(NodeChange::PowerOff), meanwhile, Some(NodeChange::PowerOn)];
        changes.into_iter().flatten().for_each(|change| self.change(node, change));
    }

    pub fn wipe(&mut self, node: NodeId) {
        self.restart(node, Some(NodeChange::Wipe));
    }

    /// Only these pairs hear each other.
    pub fn link(&mut self, pairs: &[(NodeId, NodeId)]) {
        let mut links = vec![NodeSet::EMPTY; 3];
        for &(one, other) in pairs {
            links[one.index()].insert(other);
            links[other.index()].insert(one);
        }
        self.observe(Observation::Links(vec![links]));
    }

    pub fn ask(&mut self, node: NodeId, request: Request) -> u64 {
        let call = self.next_call();
        self.observe(Observation::ClaimCalled { call, node, request });
        call
    }

    pub fn answer(&mut self, call: u64, outcome: Outcome) {
        self.observe(Observation::ClaimAnswered { call, outcome });
    }

    pub fn is_settled(&mut self) -> bool {
        self.checker.is_settled(self.now)
    }

    pub fn finish(self) -> Report {
        self.checker.finish(self.now.max(Time(100_000_000)))
    }

    #[track_caller]
    pub fn keeps_all(self) {
        assert_eq!(self.finish().violations, []);
    }

    /// The checker objects, to this promise alone, and first of all with these words.
    #[track_caller]
    pub fn breaks(self, promise: Promise, words: &str) -> Report {
        let report = self.finish();
        assert_eq!(report.violations_by_promise.keys().collect::<Vec<_>>(), [&promise], "{report}");
        assert!(report.violations[0].evidence.contains(words), "{report}");
        report
    }
}

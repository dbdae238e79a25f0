//! A small team on a perfect radio, whose links, disks and calls a test controls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_claims::Fingerprint;
use rille_core::{
    Archive, Archived, CallId, Config, Event, Keys, Node, Notice, Read, Receipt, Refusal, Start, Subscribe,
    SubscriptionId, Token, Values, Write,
};
use rille_log::{Commit, Disk, SimDisk};
use rille_types::{
    BootId, NodeId, Policy, Radio, Team, TeamKey, Time, TypeDef, TypeId, Urgency, UrgentLimits,
};

pub const ALL: TypeId = TypeId(0);
pub const LATEST: TypeId = TypeId(1);
pub const NONE: TypeId = TypeId(2);
pub const BUDGET: Option<u64> = Some(4 << 20);
const STEP: Duration = Duration::from_millis(2);

/// Frames take no time here, so a pipe would empty any backlog at once. A radio that broadcasts therefore passes nothing else.
pub fn passes(team: &Team, transmit: &rille_core::Transmit) -> bool {
    transmit.to.is_none() || !team.radio.broadcast
}

pub struct Script {
    pub team: Team,
    /// The number of the revision that gives those settings.
    pub revision: u32,
    pub now: Time,
    pub nodes: Vec<Node>,
    pub disks: Vec<SimDisk>,
    /// For each node, whether it is in range of the others that are.
    pub in_range: Vec<bool>,
    /// The senders and listeners between which no frame passes even then.
    pub cut: Vec<(usize, usize)>,
    /// For each node, what its present boot has told.
    pub notices: Vec<Vec<Notice>>,
    /// Whether a commit lasts until the next step, so that calls can come while it runs.
    pub slow_commits: bool,
    /// The nodes that begin no commit.
    pub stuck_disks: Vec<usize>,
    /// What the wall clocks show. They stand still unless a test moves them.
    pub wall_ms: u64,
    /// If so, they move with the time.
    pub clocks_run: bool,
    /// By how much some nodes' wall clocks are behind that.
    pub lags_ms: BTreeMap<usize, u64>,
    commits: Vec<Option<Commit>>,
    boots: u64,
    /// The names of the clocks that have started again.
    clocks: BTreeMap<usize, Option<u64>>,
    /// Those of the nodes that have been [rebooted](Self::reboot).
    fingerprints: BTreeMap<usize, Fingerprint>,
}

impl Script {
    pub fn new(size: usize, disk_budget: Option<u64>) -> Self {
        let def = |(name, policy): (&str, _)| TypeDef::plain(name, policy, Urgency::Key);
        let team = Team {
            name: "test".into(),
            nodes: (0..size).map(|node| format!("n{node}")).collect(),
            types: [("all", Policy::All), ("latest", Policy::Latest), ("none", Policy::None)].map(def).into(),
            radio: Radio { rate_bps: 20_000_000, mtu: 1500, broadcast: true },
            newcomers: 0,
            roles: Default::default(),
            radio_plan: Default::default(),
            disk_faults: 1,
            disk_budget,
        };
        let disks: Vec<_> = (0..size as u64).map(SimDisk::new).collect();
        let (in_range, notices) = (vec![true; size], vec![Vec::new(); size]);
        let mut script = Self {
            team,
            revision: 0,
            now: Time::ZERO,
            nodes: Vec::new(),
            disks,
            in_range,
            cut: Vec::new(),
            notices,
            slow_commits: false,
            stuck_disks: Vec::new(),
            wall_ms: 1,
            clocks_run: false,
            lags_ms: BTreeMap::new(),
            commits: (0..size).map(|_| None).collect(),
            boots: 0,
            clocks: BTreeMap::new(),
            fingerprints: BTreeMap::new(),
        };
        for node in 0..size {
            Node::format(&script.team, NodeId(node as u8), Arc::new(script.disks[node].clone())).unwrap();
            let node = script.open(node);
            script.nodes.push(node);
        }
        script
    }

    /// Restarts the team on a radio without broadcast.
    pub fn without_broadcast(mut self) -> Self {
        self.team.radio.broadcast = false;
        (0..self.nodes.len()).for_each(|node| self.restart(node));
        self
    }

    /// Restarts the team with one more type, which is time-sensitive.
    pub fn add_urgent_type(&mut self, policy: Policy, expiry: Duration) -> TypeId {
        let kind = TypeId(self.team.types.len() as u8);
        self.team.types.push(TypeDef {
            limits: Some(UrgentLimits::new(expiry, None, None, &self.team.radio)),
            ..TypeDef::plain(format!("urgent-{}", kind.0), policy, Urgency::TimeSensitive)
        });
        (0..self.nodes.len()).for_each(|node| self.restart(node));
        kind
    }

    /// Starts one more node, with the team file that the others get when they restart.
    pub fn add_node(&mut self, disk: SimDisk) {
        let place = self.nodes.len();
        self.team.nodes.push(format!("n{place}"));
        self.team.newcomers += 1;
        self.disks.push(disk);
        self.in_range.push(true);
        self.notices.push(Vec::new());
        self.commits.push(None);
        let node = self.open(place);
        self.nodes.push(node);
    }

    pub fn open(&mut self, node: usize) -> Node {
        self.try_open(node).unwrap()
    }

    pub fn try_open(&mut self, node: usize) -> Result<Node, rille_core::OpenError> {
        self.boots += 1;
        let (team, boot) = (Arc::new(self.team.clone()), BootId::from_u64(self.boots));
        let clock = self.clocks.get(&node).copied().unwrap_or(Some(0));
        let config = Config {
            team,
            revision: self.revision,
            keys: TeamKey([7; 32]).into(),
            me: NodeId(node as u8),
            boot,
            clock,
            fingerprint: self.fingerprints.get(&node).cloned().unwrap_or_default(),
        };
        Node::open(config, Arc::new(self.disks[node].clone()), self.now)
    }

    /// Cuts a node's power, and starts it again with the present team file.
    pub fn restart(&mut self, node: usize) {
        self.clocks.insert(node, Some(self.boots));
        self.restart_process(node);
    }

    /// The same on a computer that names its disk and its kernel's boot, so that the next reboot renews its tasks.
    pub fn reboot(&mut self, node: usize) {
        let mut fingerprint = Fingerprint::default();
        fingerprint.insert(Fingerprint::DISKS, node as u32);
        fingerprint.insert(Fingerprint::KERNEL_BOOT, self.boots as u32);
        self.fingerprints.insert(node, fingerprint);
        self.restart(node);
    }

    /// The same on a clock without a name, so that no later boot can date what this one writes.
    pub fn restart_undated(&mut self, node: usize) {
        self.clocks.insert(node, None);
        self.restart_process(node);
        self.run(3);
    }

    /// The same while its clock runs on.
    pub fn restart_process(&mut self, node: usize) {
        self.commits[node] = None;
        self.disks[node].crash(self.boots);
        self.nodes[node] = self.open(node);
        self.notices[node].clear();
    }

    pub fn replace_disk(&mut self, node: usize, disk: SimDisk) {
        self.disks[node] = disk;
        self.restart(node);
    }

    /// The files and positions at which `bytes` stand on a node's disk.
    pub fn find_on_disk(&self, node: usize, bytes: &[u8]) -> Vec<(String, u64)> {
        let (disk, mut found) = (&self.disks[node], Vec::new());
        for name in disk.list().unwrap() {
            let file = disk.open(&name).unwrap();
            let mut content = vec![0; file.size().unwrap() as usize];
            file.read_at(0, &mut content).unwrap();
            let places = (0..).zip(content.windows(bytes.len())).filter(|(_, window)| *window == bytes);
            found.extend(places.map(|(position, _)| (name.clone(), position)));
        }
        found
    }

    /// Flips a bit where `bytes` first stand on a node's disk.
    pub fn damage_first(&self, node: usize, bytes: &[u8]) {
        let (name, position) = &self.find_on_disk(node, bytes)[0];
        self.disks[node].flip_bits(name, *position, 1).unwrap();
    }

    /// Makes reads of these bytes fail in each of a node's segments, until they are mended.
    pub fn fail_reads(&self, node: usize, bytes: std::ops::Range<u64>) {
        let disk = &self.disks[node];
        for segment in disk.list().unwrap().iter().filter(|name| name.ends_with(".log")) {
            disk.fail_reads(segment, bytes.clone(), Duration::MAX).unwrap();
        }
    }

    /// Leaves only these nodes in range.
    pub fn group(&mut self, nodes: &[usize]) {
        self.in_range = (0..self.nodes.len()).map(|node| nodes.contains(&node)).collect();
    }

    /// Has each node hear only the one before it and the one after it.
    pub fn line_up(&mut self) {
        let size = self.nodes.len();
        self.cut = (0..size)
            .flat_map(|a| (0..size).map(move |b| (a, b)))
            .filter(|(a, b)| a.abs_diff(*b) > 1)
            .collect();
        self.run(10);
    }

    pub fn wall_of(&self, node: usize) -> u64 {
        self.wall_ms - self.lags_ms.get(&node).unwrap_or(&0)
    }

    /// Each node sends what is due, and makes one commit.
    pub fn step(&mut self) {
        self.now += STEP;
        self.wall_ms += u64::from(self.clocks_run) * STEP.as_millis() as u64;
        for from in 0..self.nodes.len() {
            while let Some(transmit) = self.nodes[from].poll_frame(self.now) {
                if !passes(&self.team, &transmit) {
                    continue;
                }
                for to in (0..self.nodes.len())
                    .filter(|to| transmit.to.is_none_or(|addressee| addressee.index() == *to))
                    .filter(|to| *to != from && self.in_range[*to] && self.in_range[from])
                    .filter(|to| !self.cut.contains(&(from, *to)))
                {
                    self.nodes[to].handle_frame(self.now, &transmit.frame);
                }
            }
            if self.stuck_disks.contains(&from) {
                continue;
            }
            let wall_ms = self.wall_of(from);
            let node = &mut self.nodes[from];
            let running = &mut self.commits[from];
            if !self.slow_commits {
                *running = node.poll_commit(self.now, wall_ms);
            }
            if let Some(commit) = running.take() {
                node.handle_commit(self.now, commit.run()).unwrap();
            }
            if self.slow_commits {
                *running = node.poll_commit(self.now, wall_ms);
            }
            self.notices[from].extend(std::iter::from_fn(|| node.poll_notice()));
        }
    }

    /// Lets the whole team hear of a record of node 0, and nobody get it, because it is damaged there.
    pub fn announce(&mut self, payload: &[u8]) {
        let in_range = std::mem::replace(&mut self.in_range, vec![true; self.nodes.len()]);
        self.restart(0);
        self.damage_first(0, payload);
        self.run(3);
        self.in_range = in_range;
    }

    pub fn run(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.step();
        }
    }

    /// Runs for `millis`, while each link is down in `percent` of the steps.
    pub fn run_lossy(&mut self, millis: u64, percent: u64, seed: u64) {
        let (cut, size) = (self.cut.clone(), self.nodes.len());
        let (end, mut rng) = (self.now + Duration::from_millis(millis), rand_pcg::Pcg64::seed_from_u64(seed));
        while self.now < end {
            let links = (0..size).flat_map(|from| (0..size).map(move |to| (from, to)));
            self.cut =
                links.filter(|link| cut.contains(link) || rng.random_range(0..100) < percent).collect();
            self.step();
        }
        self.cut = cut;
    }

    pub fn call_write(
        &mut self,
        node: usize,
        kind: TypeId,
        records: &[(&str, &[u8])],
    ) -> Result<CallId, Refusal> {
        let write = |&(key, payload): &(&str, &[u8])| Write {
            kind,
            key: key.into(),
            payload: payload.to_vec().into(),
            after: 0,
        };
        let wall_ms = self.wall_of(node);
        self.nodes[node].write(self.now, wall_ms, records.iter().map(write).collect())
    }

    /// Returns once the records are saved.
    pub fn write_all(
        &mut self,
        node: usize,
        kind: TypeId,
        records: &[(&str, &[u8])],
    ) -> Result<Vec<Receipt>, Refusal> {
        let call = self.call_write(node, kind, records)?;
        self.answer(node, call)
    }

    /// Returns once a call's records are saved.
    pub fn receipts(&mut self, node: usize, call: CallId) -> Vec<Receipt> {
        self.answer(node, call).unwrap()
    }

    fn answer(&mut self, node: usize, call: CallId) -> Result<Vec<Receipt>, Refusal> {
        loop {
            self.step();
            let is_answer = |notice: &mut Notice| matches!(notice, Notice::Saved(id, _) | Notice::Refused(id, _) if *id == call);
            match self.notices[node].extract_if(.., is_answer).next() {
                Some(Notice::Saved(_, receipts)) => return Ok(receipts),
                Some(Notice::Refused(_, refusal)) => return Err(refusal),
                _ => {}
            }
        }
    }

    /// How a node's waits have ended, in the order of their calls.
    pub fn answers(&self, node: usize) -> Vec<Notice> {
        let call = |notice: &Notice| match *notice {
            Notice::Replicated(call)
            | Notice::Expired(call)
            | Notice::Unconfirmed(call)
            | Notice::Retired(call) => Some(call),
            _ => None,
        };
        let mut answers = self.notices[node].clone();
        answers.sort_by_key(call);
        answers
    }

    pub fn write(&mut self, node: usize, kind: TypeId, key: &str, payload: &[u8]) -> Receipt {
        self.write_all(node, kind, &[(key, payload)]).unwrap().remove(0)
    }

    /// Writes `all` records until the node refuses one for want of room. Returns how many it took.
    pub fn fill(&mut self, node: usize) -> usize {
        let mut count = 0;
        loop {
            match self.write_all(node, ALL, &[("", &[1; 50_000])]) {
                Ok(_) => count += 1,
                Err(Refusal::DiskFull(_)) => return count,
                Err(refusal) => panic!("{refusal}"),
            }
        }
    }

    /// Gives a node a write that is just too large for the room that is left of its [`BUDGET`].
    pub fn run_out_of_room(&mut self, node: usize) {
        let mut write = |size| self.call_write(node, NONE, &[("", &vec![1; size])]);
        let why = write(4 << 20).unwrap_err().to_string();
        // It is refused, unless it waits for what readers have been left.
        write(why.split_once("budget has ").unwrap().1.split_once(' ').unwrap().0.parse().unwrap()).ok();
    }

    /// Has a node prune all that it may.
    pub fn prune(&mut self, node: usize) {
        self.run_out_of_room(node);
        self.run(2);
    }

    pub fn read(&mut self, node: usize, kind: TypeId, keys: Keys) -> Values {
        self.nodes[node].read(self.now, &Read { kind, keys, each_origin: false, floors: Vec::new() }).unwrap()
    }

    pub fn get(&mut self, node: usize, kind: TypeId, key: &str) -> Option<Vec<u8>> {
        self.read(node, kind, Keys::One(key.into())).records.pop().map(|record| record.payload.into())
    }

    /// Every origin's value, which a restart withholds from no reader.
    pub fn read_each(&mut self, node: usize, kind: TypeId, keys: Keys) -> Values {
        self.nodes[node].read(self.now, &Read { kind, keys, each_origin: true, floors: Vec::new() }).unwrap()
    }

    /// Stops a node cleanly, and starts it again while its clock runs on.
    pub fn stop_and_start(&mut self, node: usize) {
        self.nodes[node].flush(self.now);
        (0..3).for_each(|_| self.step());
        self.restart_process(node);
    }

    pub fn subscribe(&mut self, node: usize, kind: TypeId, start: Start) -> (SubscriptionId, Token) {
        self.nodes[node]
            .subscribe(self.now, Subscribe { kinds: vec![kind], start, floors: Vec::new() })
            .unwrap()
    }

    pub fn drain(&mut self, node: usize, subscription: SubscriptionId) -> Vec<Event> {
        std::iter::from_fn(|| self.nodes[node].next_event(self.now, subscription)).collect()
    }

    /// The payloads that a subscription gives at once. `None` is a gap.
    pub fn events(&mut self, node: usize, kind: TypeId, start: Start) -> Vec<Option<Vec<u8>>> {
        let (subscription, _) = self.subscribe(node, kind, start);
        let events = self.drain(node, subscription);
        self.nodes[node].unsubscribe(subscription);
        events.into_iter().map(|event| event.record.map(|record| record.payload.into())).collect()
    }

    /// The payloads that a node's disk holds. `None` is a gap.
    pub fn export(&self, node: usize, kind: TypeId) -> Vec<Option<Vec<u8>>> {
        let (team, disk) = (Arc::new(self.team.clone()), Arc::new(self.disks[node].snapshot()));
        let payload = |step: std::io::Result<_>| match step.unwrap() {
            Archived::Record { record, .. } => Some(record.payload.into()),
            Archived::Gap(_) | Archived::Deletion { .. } => None,
        };
        Archive::open(team, NodeId(node as u8), move || Ok(disk.clone()), &[kind])
            .unwrap()
            .map(payload)
            .collect()
    }

    pub fn history(&mut self, node: usize, kind: TypeId) -> Vec<Option<Vec<u8>>> {
        self.events(node, kind, Start::Token(Token::default()))
    }
}

/// The events of a stream without gaps.
pub fn records<const N: usize>(payloads: [&str; N]) -> Vec<Option<Vec<u8>>> {
    payloads.map(|payload| Some(payload.into())).into()
}

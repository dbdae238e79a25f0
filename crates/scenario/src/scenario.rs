//! A checked scenario. `docs/reference/scenarios.md` describes the keys.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rille_content::Content;
use rille_radio::{Mischief, Settings, Speed};
use rille_types::{NodeId, NodeSet, Role, Roles, Team, TeamFile, TeamKey, Time, TypeId};

/// A team, its radios, its traffic and its faults.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// For the report.
    pub name: String,
    /// Decides everything that is random. Change it freely.
    pub seed: u64,
    /// How long traffic and faults go on.
    pub duration: Duration,
    /// How long the team then gets to deliver what is owed. Zero skips that phase and its check.
    pub settle: Duration,
    /// Whether a late urgent record is a violation. If not, it is only counted.
    pub check_deadline: bool,
    /// All that the nodes are told.
    pub team: Arc<Team>,
    /// The same as a team file, which lacks only its transport.
    pub team_file: TeamFile,
    /// The real radios. The first is `[radio]`, of which the nodes are told.
    pub radios: Vec<RadioSpec>,
    /// The share of heard frames that arrive cut short or with a flipped bit.
    pub frame_damage: f64,
    /// How long an fsync takes in the simulator.
    pub sync: Duration,
    /// One entry for each of the team's nodes.
    pub nodes: Vec<NodeSpec>,
    /// What is written.
    pub loads: Vec<Load>,
    /// What is claimed.
    pub claim_loads: Vec<ClaimLoad>,
    /// What is wanted.
    pub wants: Vec<crate::PlannedWant>,
    /// What goes wrong, in the file's order.
    pub faults: Vec<Fault>,
}

impl Scenario {
    /// The end of `duration`.
    pub fn end(&self) -> Time {
        Time::ZERO + self.duration
    }

    /// The figures of the first radio.
    pub fn radio(&self) -> &Settings {
        &self.radios[0].settings
    }

    /// The `[[topology]]` entries of all radios.
    pub fn topology(&self) -> impl Iterator<Item = &Topology> {
        self.radios.iter().flat_map(|radio| &radio.topology)
    }

    /// Every node.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.team.everyone().iter()
    }

    /// The team that `node` knows of when it first starts.
    pub fn first_team(&self, node: NodeId) -> Arc<Team> {
        let size = self.team.founders().len().max(node.index() + 1);
        let (nodes, newcomers) = (self.team.nodes[..size].into(), size - self.team.founders().len());
        let disk_budget = self.nodes[node.index()].disk_budget;
        let mut types = self.team.types.clone();
        for fault in &self.faults {
            if let FaultKind::Trouble(Trouble::Replace(kind)) = fault.kind {
                types[kind.index()].to = Some(NodeSet::of(fault.node));
            }
        }
        Arc::new(Team {
            types,
            nodes,
            newcomers,
            disk_budget,
            roles: self.team.roles.first(size),
            ..(*self.team).clone()
        })
    }

    /// The nodes that `those` counts under every role that the scenario gives them.
    pub fn always(&self, those: fn(Roles) -> NodeSet) -> NodeSet {
        let after = |fault: &Fault| {
            let FaultKind::Trouble(Trouble::Role(role)) = fault.kind else { return None };
            let mut roles = self.team.roles;
            roles.set(fault.node, role);
            Some(those(roles))
        };
        self.faults
            .iter()
            .filter_map(after)
            .fold(self.team.everyone() & those(self.team.roles), |all, these| all & these)
    }

    /// The nodes that run a whole application: all that are never relays.
    pub fn readers(&self) -> NodeSet {
        self.always(Roles::readers)
    }

    /// The team's key. It follows from the seed, so it is no secret.
    pub fn key(&self) -> TeamKey {
        TeamKey(self.rng("key", 0).random())
    }

    /// Whether the scenario itself limits the size of a type's records, so that refusals are fair.
    pub fn sets_max_bytes(&self, kind: TypeId) -> bool {
        self.team_file.types[kind.index()].max_bytes.is_some()
    }

    /// Whether some node has this trouble.
    pub fn has(&self, trouble: Trouble) -> bool {
        self.faults.iter().any(|fault| fault.kind == FaultKind::Trouble(trouble))
    }

    /// Each trouble, with its fault.
    pub fn troubles(&self) -> impl Iterator<Item = (&Fault, Trouble)> + Clone {
        self.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::Trouble(trouble) => Some((fault, trouble)),
            _ => None,
        })
    }

    /// The longest that an fsync takes in the simulator.
    pub fn slowest_sync(&self) -> Duration {
        let slow = self.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::Trouble(Trouble::SlowSync(sync)) => Some(sync),
            _ => None,
        });
        slow.fold(self.sync, Ord::max)
    }

    /// The first thing that this scenario asks for and that only the simulator can play, if any.
    pub fn simulator_only(&self) -> Option<&'static str> {
        if self.radios.iter().any(|radio| radio.settings.mischief != Mischief::default())
            || self.frame_damage > 0.0
        {
            Some("duplicated, delayed or damaged frames")
        } else if self.radios.iter().any(|radio| !radio.shapers.is_empty()) {
            Some("shapers")
        } else if self.topology().any(|entry| entry.mtu.is_some() || entry.block_broadcast) {
            Some("a radio whose MTU or broadcast differs from what the nodes are told")
        } else if self.nodes.iter().any(|node| node.cursor || node.batch_every.is_some()) {
            Some("an application with a named cursor or batches")
        } else if self.faults.iter().any(|fault| fault.kind.needs_simulator()) {
            Some("a fault other than kill, pause, cut, wipe and rollback")
        } else {
            None
        }
    }
}

/// One channel. Channels do not interfere.
#[derive(Clone, Debug, PartialEq)]
pub struct RadioSpec {
    /// The first has none.
    pub name: Option<String>,
    /// Who has it.
    pub nodes: NodeSet,
    /// Its figures.
    pub settings: Settings,
    /// When its links are down.
    pub outages: Option<Outages>,
    /// Who hears whom, in order of time. The first entry is at time 0.
    pub topology: Vec<Topology>,
    /// What holds some nodes' frames to a lower rate.
    pub shapers: Vec<rille_radio::Shaper>,
}

/// The `[outages]` table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outages {
    /// Whether each link has outages of its own, rather than the whole mesh.
    pub each_link: bool,
    /// The share of the time that a link is up.
    pub up: f64,
    /// The mean length of an up period.
    pub mean_up: Duration,
}

/// A `[[node]]` entry. Its name is in the [`Team`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NodeSpec {
    /// When its power is cut.
    pub sleep: Option<Sleep>,
    /// How far its wall clock is ahead at time 0.
    pub clock_offset_ms: i64,
    /// How fast its clocks run.
    pub drift_ppm: f64,
    /// Its own disk budget, or else the team's.
    pub disk_budget: Option<u64>,
    /// Whether its application subscribes with a named cursor, not a token.
    pub cursor: bool,
    /// If set, its application gathers bulk records for this long, and writes them as a few concurrent batches.
    pub batch_every: Option<Duration>,
}

/// A regular power cut.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sleep {
    /// The first one.
    pub first: Time,
    /// From the start of one to the start of the next.
    pub every: Duration,
    /// The length of each.
    pub length: Duration,
}

/// A `[[topology]]` entry.
#[derive(Clone, Debug, PartialEq)]
pub struct Topology {
    /// When it replaces the one before.
    pub at: Time,
    /// `loss[from][to]`, which is `None` where `to` does not hear `from`.
    pub loss: Vec<Vec<Option<f64>>>,
    /// The channel's real rate from here on, if it changes.
    pub rate_bps: Option<u64>,
    /// The links whose unicast frames have a speed of their own.
    pub speeds: Vec<([NodeId; 2], Speed)>,
    /// Larger packets silently vanish.
    pub mtu: Option<usize>,
    /// Broadcast frames silently vanish.
    pub block_broadcast: bool,
}

impl Topology {
    /// An entry at time 0 for a team of `size`, in which the nodes of each group hear each other.
    pub fn of_groups(size: usize, groups: &[NodeSet], loss: f64) -> Self {
        let mut links = vec![vec![None; size]; size];
        for (group, from) in groups.iter().flat_map(|group| group.iter().map(move |from| (*group, from))) {
            (group - NodeSet::of(from)).iter().for_each(|to| links[from.index()][to.index()] = Some(loss));
        }
        Self {
            at: Time::ZERO,
            loss: links,
            rate_bps: None,
            speeds: Vec::new(),
            mtu: None,
            block_broadcast: false,
        }
    }
}

/// A `[[load]]` entry.
#[derive(Clone, Debug, PartialEq)]
pub struct Load {
    /// The type.
    pub kind: TypeId,
    /// The writers.
    pub nodes: NodeSet,
    /// The mean gap between one node's writes.
    pub every: Option<Duration>,
    /// Whether all gaps are the same, rather than exponential.
    pub periodic: bool,
    /// The payloads' sizes.
    pub bytes: RangeInclusive<usize>,
    /// What the payloads hold, unless they are random.
    pub content: Option<Content>,
    /// The number of keys that are in use at a time.
    pub keys: usize,
    /// After how many writes a key gives way to a new one.
    pub versions: u64,
    /// The skew of the keys.
    pub zipf: f64,
    /// Whether all writers use the same keys.
    pub shared_keys: bool,
    /// Records that each writer alone holds at time 0.
    pub backlog: u64,
    /// Records of each writer that everybody holds at time 0.
    pub history: u64,
    /// When writes happen. It ends with `duration` at the latest.
    pub window: Range<Time>,
}

/// A `[[claims]]` entry.
#[derive(Clone, Debug, PartialEq)]
pub struct ClaimLoad {
    /// The claimants.
    pub nodes: NodeSet,
    /// The mean gap between one node's claims.
    pub every: Duration,
    /// The number of tasks.
    pub tasks: usize,
    /// The skew of the tasks.
    pub zipf: f64,
    /// How long a granted task is held.
    pub hold: Duration,
    /// The share of grants that end in completion, not release.
    pub complete: f64,
    /// When a claim is given up.
    pub within: Option<Duration>,
    /// How many further tasks a claim names, of which any will do.
    pub fallbacks: usize,
    /// The tasks have new names after so long, and the old ones are closed.
    pub shift: Option<Duration>,
}

/// A `[[fault]]` entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    /// When it starts.
    pub at: Time,
    /// Whom it hits.
    pub node: NodeId,
    /// What happens.
    pub kind: FaultKind,
    /// How long it lasts.
    pub length: Duration,
}

/// What a [`Fault`] does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    /// A power cut.
    Kill,
    /// The node is frozen.
    Pause,
    /// Its links are down.
    Cut,
    /// A power cut, after which its disk is empty.
    Wipe,
    /// The same, and the disk is then set up as that of a new node.
    NewLog,
    /// A power cut, after which its disk is as it was at this time.
    Rollback(Time, Notice),
    /// Something that only the simulator can do.
    Trouble(Trouble),
}

impl FaultKind {
    fn needs_simulator(self) -> bool {
        matches!(
            self,
            Self::Trouble(_) | Self::NewLog | Self::Rollback(_, Notice::Announced | Notice::CopiedFiles)
        )
    }
}

/// What tells a node that its disk is a backup.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Notice {
    /// Nothing, as with an image of the whole disk.
    None,
    /// Its operator, with `rille restored`.
    Announced,
    /// Its files, which are copies.
    CopiedFiles,
}

/// Something unusual that a node's clients do once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quirk {
    /// A second application subscribes from now on.
    SubscribeNow,
    /// The application forgets the versions that it has seen.
    LoseFloors,
    /// The application deletes a `latest` key that it has seen.
    Delete,
    /// It deletes the key that it last deleted once more.
    DeleteAgain,
    /// It deletes a prefix of a `latest` key that it has seen.
    DeletePrefix,
    /// It waits for some of its earlier bulk records to reach each recipient that its node knows of, newcomers too.
    WaitAgain,
    /// A further application keeps a copy of the bulk `latest` values from now on.
    Mirror,
    /// A client subscribes with a token that is not of this team.
    ForeignToken,
    /// A client presents versions that nobody wrote.
    AbsurdFloor,
    /// An operator asks for the whole team's status, so all nodes send bulletins for a while.
    TeamStatus,
}

/// The faults that only the simulator can play.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// The node's next commit is cut off by a loss of power, which returns at once. If it writes batches, it is
    /// some commit while one is open.
    Crash,
    /// Its process is killed and started again. Its host, its clocks and its application run on.
    Restart,
    /// Its wall clock jumps by this many milliseconds.
    ClockStep(i64),
    /// Each fsync takes this long.
    SlowSync(Duration),
    /// Its next fsync fails.
    FailedSync,
    /// Reads of its disk fail for this long.
    ReadErrors(Duration),
    /// Writes to its disk fail.
    WriteErrors,
    /// Its files get an owner, and its process is killed and started again. No byte changes.
    Chown,
    /// The frames to and from it take this much longer on the first radio.
    Detour(Duration),
    /// Its process starts again with this expiry for a type, which is at most the scenario's.
    Expiry(TypeId, Duration),
    /// Other files leave its disk this many free bytes.
    FullDisk(u64),
    /// A block of its disk goes bad.
    Damage,
    /// Its application stops reading its subscription.
    Stall,
    /// It dies for good, and a teammate's operator retires it.
    Retire,
    /// A relay or an observer dies for good, and nobody is told.
    Leave,
    /// A teammate's operator adds it to the team. Until then it has no power, and it starts on an empty disk.
    Join,
    /// A teammate's operator takes away the tasks that it holds, and one that it has completed.
    Revoke,
    /// Its operator sets the disk faults that the team survives.
    DiskFaults(usize),
    /// A teammate's operator gives it this role.
    Role(Role),
    /// Its operator applies the next revision.
    Revise,
    /// It is the type's only recipient until the first revision, which a teammate's operator applies.
    Replace(TypeId),
    /// Its operator gives it the team's second key.
    NewKey {
        /// Whether it still has the first.
        keeps_old: bool,
    },
    /// It starts again with this disk budget.
    Budget(u64),
    /// From now on it must be within its budget, and have room for every write.
    Drained,
    /// It must hold the same bulk `latest` values as its neighbours.
    Compare,
    /// Its application must have every bulk `all` record that it is owed.
    CaughtUp,
    /// Its clients do this, as soon as it is running.
    Client(Quirk),
}

//! What the nodes of a team agree on beforehand.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeId, NodeSet, Roles, TypeId};

/// How the key of a command's reply begins.
pub const REPLY: &str = "reply/";
/// How the key of a command's reply ends if its server could not tell whether more was to come.
pub const MAY_BE_CUT: &str = "/cut";
/// The largest payload of a record.
pub const MAX_RECORD_BYTES: usize = 16 << 20;
/// The longest key of a record, and the longest name of a task or a cursor.
pub const MAX_KEY_BYTES: usize = 255;
/// The type that a team with files gets by itself, in which nodes tell each other of them.
pub const FILE_NOTES: &str = "rille.files";
/// The time within which a time-sensitive record reaches a neighbour (P6).
pub const DEADLINE: Duration = Duration::from_millis(500);
/// The most air that a large time-sensitive record may take. It also waits to be announced, and for its fsync.
pub const LONGEST_AIR: Duration = Duration::from_millis(375);

/// A checked team file.
#[derive(Clone, Debug, PartialEq)]
pub struct Team {
    /// For people; the protocol ignores it.
    pub name: String,
    /// The 2 to 128 node names. Their order is part of the team's identity.
    pub nodes: Vec<String>,
    /// How many of the last of them were added to the running team.
    pub newcomers: usize,
    /// The role with which each began. The claims' roster has the changes since.
    pub roles: Roles,
    /// At most 100 types, whose names have at most 64 bytes.
    pub types: Vec<TypeDef>,
    /// The first radio's nominal figures.
    pub radio: Radio,
    /// The rest of what [`radios`](Self::radios) gives.
    pub radio_plan: crate::RadioPlan,
    /// How many disks may be lost or rolled back at once without a double grant.
    pub disk_faults: usize,
    /// The most that a node's directory may hold, in bytes. A node with a budget of its own is given that here.
    pub disk_budget: Option<u64>,
}

impl Team {
    /// Looks a node up by name.
    pub fn node_id(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().position(|node| node == name).map(|index| NodeId(index as u8))
    }

    /// The nodes that the team started with.
    pub fn founders(&self) -> &[String] {
        &self.nodes[..self.nodes.len() - self.newcomers]
    }

    /// Looks a type up by name.
    pub fn type_id(&self, name: &str) -> Option<TypeId> {
        self.types.iter().position(|def| def.name == name).map(|index| TypeId(index as u8))
    }

    /// Whether any type carries files.
    pub fn has_files(&self) -> bool {
        self.types.iter().any(|def| def.files)
    }

    /// Every node.
    pub fn everyone(&self) -> NodeSet {
        NodeSet::all(self.nodes.len())
    }

    /// Every type.
    pub fn type_ids(&self) -> impl Iterator<Item = TypeId> + use<> {
        (0..self.types.len() as u8).map(TypeId)
    }

    /// A sentence for each time-sensitive type whose largest record cannot arrive in time even on an idle channel,
    /// and for each type that cannot reach a node.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let bytes_a_second = self.radio.rate_bps as f64 / 8.0;
        let too_large = self.types.iter().filter(|def| def.policy != Policy::None).filter_map(move |def| {
            let (name, max_bytes) = (&def.name, def.limits?.max_bytes);
            let seconds = max_bytes as f64 / bytes_a_second;
            let is_raised = max_bytes > UrgentLimits::new(DEADLINE, None, None, &self.radio).max_bytes;
            (seconds > if is_raised { LONGEST_AIR } else { DEADLINE }.as_secs_f64()).then(|| {
                format!(
                    "a {name:?} record of {max_bytes} bytes takes {seconds:.2} s at the radio's rate, so it cannot \
                     arrive within {DEADLINE:?} and is refused, unless it compresses: lower the type's `max_bytes`, or \
                     send such records as mission-critical"
                )
            })
});
        too_large.chain(self.radio_warnings())
    }
}

/// What nodes are told about the channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Radio {
    /// The nominal rate. The real one may be lower.
    pub rate_bps: u64,
    /// The largest IP packet, 250 to 1500 bytes, if it had the header of IPv4.
    pub mtu: usize,
    /// Whether one frame reaches every neighbour.
    pub broadcast: bool,
}

/// One kind of record.
#[derive(Clone, Debug, PartialEq)]
pub struct TypeDef {
    /// Its identity on disk and between team files.
    pub name: String,
    /// What teammates are owed.
    pub policy: Policy,
    /// The nodes that are owed it. `None` means all, those that join later too.
    pub to: Option<NodeSet>,
    /// Its class in the send order.
    pub urgency: Urgency,
    /// Within one class, higher goes first.
    pub priority: i32,
    /// Present exactly when the type is time-sensitive.
    pub limits: Option<UrgentLimits>,
    /// Whether payloads are compressed when that makes them smaller.
    pub compress: bool,
    /// Whether its records are the chunks of files.
    pub files: bool,
    /// For how long each node keeps its history. Nodes need not agree on that.
    pub retention: crate::Retention,
    /// Whether applications' writes are refused. What is owed still flows.
    pub read_only: bool,
}

impl TypeDef {
    /// A writable type for all nodes, with priority 0 and no limits, compression, files or retention.
    pub fn plain(name: impl Into<String>, policy: Policy, urgency: Urgency) -> Self {
        Self {
            name: name.into(),
            policy,
            urgency,
            priority: 0,
            to: None,
            limits: None,
            compress: false,
            files: false,
            retention: Default::default(),
            read_only: false,
        }
    }

    /// Fails for a type that is read-only.
    pub fn check_writable(&self) -> Result<(), String> {
        match self.read_only {
            true => Err(format!("the team has made the type {:?} read-only", self.name)),
            false => Ok(()),
        }
    }

    /// What cannot change once a node has records of the type: its policy, and whether it is time-sensitive.
    pub fn layout(&self) -> (Policy, bool) {
        (self.policy, self.limits.is_some())
    }
}

/// Which of a type's records teammates are owed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    /// Nothing: records are saved and read locally.
    None,
    /// The newest record of each key.
    Latest,
    /// Every record, once, in the origin's order.
    All,
}

/// The classes of the send order, first to last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Urgency {
    /// Arrives within 500 ms, and expires.
    TimeSensitive,
    /// Goes before the maps.
    MissionCritical,
    /// Fills the rest of the channel.
    Key,
}

/// The lifetime, the budget and the range of a time-sensitive type.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UrgentLimits {
    /// A record older than this is never delivered.
    pub expiry: Duration,
    /// The largest payload.
    pub max_bytes: usize,
    /// Records a second from one node. Two seconds' worth may come in a burst.
    pub max_rate: f64,
    /// How many hops a record goes from its writer. `None` means any number.
    pub hops: Option<u8>,
}

impl UrgentLimits {
    /// Fills in what a team file leaves out.
    pub fn new(expiry: Duration, max_bytes: Option<usize>, max_rate: Option<f64>, radio: &Radio) -> Self {
        let max_bytes =
            max_bytes.unwrap_or((radio.rate_bps as usize / 500).clamp(512, 16_384).next_multiple_of(64));
        let max_rate = max_rate.unwrap_or((radio.rate_bps / 10_000).clamp(20, 1000) as f64);
        Self { expiry, max_bytes, max_rate, hops: None }
    }
}

/// The secret that encrypts and authenticates a team's frames.
#[derive(Clone, PartialEq, Eq)]
pub struct TeamKey(pub [u8; 32]);

/// The keys that a node has.
#[derive(Clone, PartialEq, Eq)]
pub struct TeamKeys {
    /// The team's key.
    pub current: TeamKey,
    /// The one before it, until the operator ends the change.
    pub old: Option<TeamKey>,
}

impl From<TeamKey> for TeamKeys {
    fn from(current: TeamKey) -> Self {
        Self { current, old: None }
    }
}

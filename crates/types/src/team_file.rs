//! The team file: its written form, and the checks that make a [`Team`] and a [`Transport`](crate::Transport) of it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::PathBuf;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{
    FileError, MAX_VOTERS, Mistake, NodeId, Radio, Role, Roles, Team, TypeDef, TypeTable, any_case,
    check_nodes, check_radio, check_types, default_disk_faults, parse_toml,
};

/// The version of the team file's format.
pub const TEAM_FILE_FORMAT: u32 = 1;
/// The UDP port of a transport that names none.
pub const DEFAULT_PORT: u16 = 7455;
/// The multicast group of a transport that names none.
pub const DEFAULT_GROUP: Ipv4Addr = Ipv4Addr::new(239, 255, 74, 55);
/// The nominal rate of a radio that states none.
const USUAL_RATE_BPS: u64 = 1_000_000;

/// Below this the log could not hold a working set beside its own upkeep.
const LEAST_DISK_BUDGET: ByteSize = ByteSize::mib(4);

/// A team file, as written. [`check`](Self::check) makes it usable.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TeamFile {
    /// [`TEAM_FILE_FORMAT`], if stated.
    pub format: Option<u32>,
    /// The revision of which this is an edit, for `rille team apply`. The roles may have changed by then, so such a file may name a relay.
    pub revision: Option<u32>,
    /// See [`Team::name`].
    pub name: String,
    /// See [`Team::disk_faults`].
    pub disk_faults: Option<usize>,
    /// See [`Team::disk_budget`]. Bytes, or text such as `"20 GB"`.
    #[serde(serialize_with = "exact_bytes")]
    pub disk_budget: Option<ByteSize>,
    /// The first radio.
    pub radio: RadioTable,
    /// Without one, the node works locally and sends nothing.
    pub transport: Option<TransportTable>,
    /// The `[radios.NAME]` tables.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub radios: BTreeMap<String, crate::FurtherRadioTable>,
    /// The `[[node]]` tables.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeTable>,
    /// The `[[type]]` tables.
    #[serde(rename = "type")]
    pub types: Vec<TypeTable>,
}

/// `ByteSize` would write itself rounded.
pub(crate) fn exact_bytes<S: serde::Serializer>(
    size: &Option<ByteSize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    size.map(|size| size.as_u64()).serialize(serializer)
}

/// The `[radio]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RadioTable {
    /// See [`Radio::rate_bps`]. Without it a team's only radio is measured, unless that is serial.
    pub rate_bps: Option<RateSetting>,
    /// See [`Radio::mtu`].
    pub mtu: usize,
    /// See [`Radio::broadcast`]. It follows from every transport but the emulated one.
    pub broadcast: Option<bool>,
    /// False if each direction of each link has air of its own.
    pub shared: Option<bool>,
    /// Who has the radio, if not all.
    pub nodes: Option<Vec<String>>,
    /// What it carries, if not all.
    pub types: Option<Vec<String>>,
}

/// The value of a `rate_bps` key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", expecting = "expected bits a second, such as 1_000_000, or \"auto\"")]
pub enum RateSetting {
    /// The nodes measure it.
    Auto,
    /// Bits a second. No link is used faster.
    #[serde(untagged)]
    Bits(u64),
}

impl RateSetting {
    /// The rate that limits and slots go by.
    pub fn nominal(self) -> u64 {
        if let Self::Bits(bits) = self { bits } else { USUAL_RATE_BPS }
    }
}

impl Default for RadioTable {
    fn default() -> Self {
        Self { rate_bps: None, mtu: 1500, broadcast: None, shared: None, nodes: None, types: None }
    }
}

impl From<Radio> for RadioTable {
    fn from(Radio { rate_bps, mtu, broadcast }: Radio) -> Self {
        Self {
            rate_bps: Some(RateSetting::Bits(rate_bps)),
            mtu,
            broadcast: Some(broadcast),
            ..Self::default()
        }
    }
}

impl RadioTable {
    pub(crate) fn check(&self, transport: Option<&TransportTable>) -> Result<Radio, Mistake> {
        let Self { rate_bps, mtu, broadcast: stated, .. } = *self;
        let broadcast = match transport.map(|table| table.kind) {
            Some(TransportKind::Multicast | TransportKind::Broadcast | TransportKind::Serial) => true,
            Some(TransportKind::Unicast) => false,
            Some(TransportKind::Emulated) | None => stated.unwrap_or(true),
        };
        if stated.is_some_and(|stated| stated != broadcast) {
            let fix = "remove the line; a radio without broadcast needs the transport kind \"unicast\"";
            return Err(Mistake::new("radio.broadcast", "`broadcast` contradicts the transport's kind", fix));
        }
        let rate_bps = rate_bps.unwrap_or(RateSetting::Bits(USUAL_RATE_BPS));
        let rate_bps = match transport {
            Some(table) if table.kind == TransportKind::Serial => table.serial_rate(rate_bps)?,
            _ => rate_bps.nominal(),
        };
        let radio = Radio { rate_bps, mtu, broadcast };
        check_radio(&radio).map(|()| radio)
    }
}

/// One `[[node]]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeTable {
    /// The node's name.
    pub name: String,
    /// The role with which it begins.
    #[serde(default, deserialize_with = "any_case", skip_serializing_if = "Role::is_default")]
    pub role: Role,
    /// Its own budget, in place of the team's.
    #[serde(default, serialize_with = "exact_bytes")]
    pub disk_budget: Option<ByteSize>,
    /// By type, its own `keep` in place of the type's.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub keep: BTreeMap<String, crate::Keep>,
    /// For unicast: its IP address or host name, with a port if that is not the transport's.
    pub address: Option<String>,
    /// Its network interfaces, if those are not the transport's.
    pub interface: Option<Interfaces>,
    /// Its serial device, if that is not the transport's.
    pub device: Option<PathBuf>,
}

impl NodeTable {
    /// A table with nothing but a name.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}

/// The value of an `interface` key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a name in quotes, or a list such as [\"wlan0\", \"eth0\"]")]
pub enum Interfaces {
    /// A name.
    One(String),
    /// A list of names.
    Several(Vec<String>),
}

/// The `[transport]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransportTable {
    /// Which transport.
    #[serde(deserialize_with = "any_case")]
    pub kind: TransportKind,
    /// The radio's network interface.
    pub interface: Option<Interfaces>,
    /// The multicast group.
    pub group: Option<IpAddr>,
    /// The UDP port.
    pub port: Option<NonZeroU16>,
    /// Where the emulated radio listens.
    pub shim: Option<SocketAddr>,
    /// The modem's serial device.
    pub device: Option<PathBuf>,
    /// The speed of the line to the modem.
    pub baud: Option<u32>,
}

impl TransportTable {
    /// A table with nothing but its kind.
    pub fn of(kind: TransportKind) -> Self {
        Self { kind, interface: None, group: None, port: None, shim: None, device: None, baud: None }
    }

    /// The emulated radio that listens at `shim`.
    pub fn emulated(shim: SocketAddr) -> Self {
        Self { shim: Some(shim), ..Self::of(TransportKind::Emulated) }
    }
}

/// The values of `transport.kind`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TransportKind {
    /// UDP to a multicast group.
    Multicast,
    /// UDP to the broadcast address.
    Broadcast,
    /// UDP to each peer.
    Unicast,
    /// A serial line, or a modem that passes its bytes on to all others.
    Serial,
    /// UDP on loopback to the emulated radio.
    Emulated,
}

/// What a team file says, checked.
#[derive(Clone, Debug, PartialEq)]
pub struct Deployment {
    /// What the protocol needs.
    pub team: Team,
    /// For each radio and node, how its frames travel, if it has the radio and the file names a transport.
    pub transports: Vec<Vec<Option<crate::Transport>>>,
    /// For each node, its own disk budget or else the team's.
    pub budgets: Vec<Option<u64>>,
}

impl Deployment {
    /// The team as one of its nodes is told of it.
    pub fn team_of(&self, node: NodeId) -> Team {
        let mut team = Team { disk_budget: self.budgets[node.index()], ..self.team.clone() };
        // With the same frames on every interface, the slowest would set the pace of all.
        if let Some(crate::Transport::Shared { interfaces, .. }) = &self.transports[0][node.index()]
            && self.transports.len() + interfaces.len() - 1 <= crate::MAX_RADIOS
        {
            team.radio_plan.more_interfaces = interfaces.len() - 1;
        }
        team
    }
}

impl TeamFile {
    /// Reads and checks a team file.
    pub fn parse(text: &str) -> Result<Deployment, FileError> {
        parse_toml(text, |file: Self| file.check())
    }

    /// The file's text, without comments.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every value of a team file has a TOML form")
    }

    /// Checks every value, and fills in the defaults.
    pub fn check(&self) -> Result<Deployment, Mistake> {
        if let Some(format) = self.format.filter(|format| *format != TEAM_FILE_FORMAT) {
            let cause =
                format!("this rille reads format {TEAM_FILE_FORMAT}, and the file has format {format}");
            return Err(Mistake::new("format", cause, "use the version of rille that wrote the file"));
        }
        let nodes: Vec<String> = self.nodes.iter().map(|node| node.name.clone()).collect();
        check_nodes(&nodes)?;
        let (radio, roles) = (self.radio.check(self.transport.as_ref())?, self.roles()?);
        let mut team = Team {
            name: self.name.clone(),
            types: check_types(&self.types, &nodes, &radio)?,
            disk_faults: self.disk_faults()?,
            disk_budget: check_budget(self.disk_budget)?,
            roles,
            nodes,
            newcomers: 0,
            radio,
            radio_plan: self.radio_plan()?,
        };
        team.bar_lanes();
        for (node, table) in team.everyone().iter().zip(&self.nodes) {
            team.take_keep(node, table, self.types.len())
                .map_err(|mistake| mistake.within(format_args!("node.{}", node.index())))?;
        }
        let transports = self.transports(&team)?;
        team.allow_for_ipv6(&transports);
        let budget = |(index, node): (usize, &NodeTable)| {
            check_budget(node.disk_budget.or(self.disk_budget))
                .map_err(|mistake| mistake.within(format_args!("node.{index}")))
        };
        let budgets = self.nodes.iter().enumerate().map(budget).collect::<Result<_, _>>()?;
        if self.revision.is_none() {
            team.check_relays(team.roles, None)?;
        }
        Ok(Deployment { team, transports, budgets })
    }

    /// How many of its nodes vote.
    pub fn voters(&self) -> usize {
        self.nodes.iter().filter(|node| node.role == Role::Voter).count()
    }

    pub(crate) fn roles(&self) -> Result<Roles, Mistake> {
        let cause = match self.voters() {
            0 => "no node is a voter, so no claim or change could ever be decided".to_owned(),
            1..=MAX_VOTERS => return Ok(self.nodes.iter().map(|node| node.role).collect()),
            voters => format!("{voters} nodes are voters, and at most {MAX_VOTERS} can be"),
        };
        Err(Mistake::new(
            "node.0.role",
            cause,
            "give role = \"voter\" to the few nodes that are most often in range, and \"member\" to other robots",
        ))
    }

    pub(crate) fn disk_faults(&self) -> Result<usize, Mistake> {
        let (size, most) = (self.voters(), self.voters() / 2);
        let faults = self.disk_faults.unwrap_or(default_disk_faults(size));
        if faults > most {
            let cause = format!("a team of {size} voters cannot be set to survive {faults} lost disks");
            return Err(Mistake::new("disk_faults", cause, format!("give 0 to {most}, or remove the line")));
        }
        Ok(faults)
    }
}

/// Reads a budget such as `20 GB`.
pub fn parse_budget(text: &str) -> Result<u64, String> {
    let budget: ByteSize = text.parse()?;
    check_budget(Some(budget)).map(|_| budget.as_u64()).map_err(|mistake| mistake.cause)
}

fn check_budget(budget: Option<ByteSize>) -> Result<Option<u64>, Mistake> {
    if let Some(budget) = budget.filter(|budget| *budget < LEAST_DISK_BUDGET) {
        let cause = format!("a disk budget of {budget} is below the least, {LEAST_DISK_BUDGET}");
        return Err(Mistake::new("disk_budget", cause, "give a larger size, such as \"20 GB\""));
    }
    // TOML has no larger number.
    if budget.is_some_and(|budget| budget.as_u64() > i64::MAX as u64) {
        return Err(Mistake::new(
            "disk_budget",
            "no disk is as large as that",
            "remove the line for no limit",
        ));
    }
    Ok(budget.map(|budget| budget.as_u64()))
}

impl Team {
    /// Refuses a `to` or a `keep` for a node that is a relay among `roles`, unless the team has had that `before`.
    pub fn check_relays(&self, roles: Roles, before: Option<&Self>) -> Result<(), Mistake> {
        for (index, def) in self.types.iter().enumerate() {
            let old = before.and_then(|team| team.types.iter().find(|it| it.name == def.name));
            for relay in (self.everyone() - roles.readers()).iter() {
                let (name, node) = (&def.name, &self.nodes[relay.index()]);
                let is_named = |def: &TypeDef| def.to.is_some_and(|to| to.contains(relay));
                let has_keep = |def: &TypeDef| def.retention.of_nodes.contains_key(&relay);
                if is_named(def) && !old.is_some_and(is_named) {
                    let cause =
                        format!("{name:?} is addressed to {node:?}, which is a relay and has no application");
                    let fix = "leave it out, as a relay carries every type without being named, or change its role first";
                    return Err(Mistake::new(format!("type.{index}.to"), cause, fix));
                } else if has_keep(def) && !old.is_some_and(has_keep) {
                    let cause = format!("{node:?} is a relay, which keeps no history");
                    let fix = "remove the line, or make the node a member";
                    return Err(Mistake::new(format!("node.{}.keep", relay.index()), cause, fix));
                }
            }
        }
        Ok(())
    }
}

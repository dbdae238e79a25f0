//! A team's radios: who has each, what it carries, and the checks of their tables in the team file.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::team_checks::LEAST_MTU;
use crate::team_checks::check_names;
use crate::{
    Address, IPV6_EXTRA_BYTES, Interfaces, Mistake, NodeId, NodeSet, NodeTable, Policy, Radio, RadioTable,
    RateSetting, Team, TeamFile, Transport, TransportKind, TransportTable, TypeId, any_case,
};

/// The most radios that a team can have.
pub const MAX_RADIOS: usize = 8;

/// The name of the radio that `[radio]` and `[transport]` describe.
pub const FIRST_RADIO: &str = "radio";

/// What a team says of its radios, beyond the first one's figures. The default is one radio for everything.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RadioPlan {
    /// Of [`Team::radio`].
    pub first: RadioScope,
    /// The others, by name.
    pub further: BTreeMap<String, (Radio, RadioScope)>,
    /// How many more interfaces of the first radio this node uses as radios of their own. That is no concern of its teammates.
    pub more_interfaces: usize,
}

/// Which of the node's radios with one name, and so with one key, a radio is.
#[derive(Clone, Copy, Debug)]
pub struct InterfacePlace {
    /// From zero on.
    pub place: usize,
    /// How many there are.
    pub count: usize,
}

/// Who has a radio, and what for.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RadioScope {
    /// `None` means all nodes, those that join later too.
    pub nodes: Option<NodeSet>,
    /// The types that it does not carry.
    pub barred: Vec<TypeId>,
    /// Whether each direction of each link has air of its own, as on a cable.
    pub is_dedicated: bool,
    /// Whether it is used as fast as it proves to be, and not only up to its nominal rate.
    pub is_auto: bool,
}

/// One of a team's radios.
#[derive(Clone, Copy, Debug)]
pub struct TeamRadio<'a> {
    /// Its place among [`Team::radios`].
    pub index: usize,
    /// [`FIRST_RADIO`], or the name of its table.
    pub name: &'a str,
    /// Which of that name it is.
    pub interface: InterfacePlace,
    /// Its nominal figures.
    pub figures: Radio,
    /// Who has it.
    pub nodes: NodeSet,
    /// See [`RadioScope::is_dedicated`].
    pub is_dedicated: bool,
    /// See [`RadioScope::is_auto`].
    pub is_auto: bool,
    barred: &'a [TypeId],
}

impl TeamRadio<'_> {
    /// Whether a type's records may cross it.
    pub fn carries(&self, kind: TypeId) -> bool {
        !self.barred.contains(&kind)
    }
}

impl Team {
    /// The first radio, the others in the order of their names, and then the first one's [further interfaces](RadioPlan::more_interfaces).
    pub fn radios(&self) -> impl Iterator<Item = TeamRadio<'_>> {
        let (plan, only) = (&self.radio_plan, InterfacePlace { place: 0, count: 1 });
        let count = plan.more_interfaces + 1;
        let first = move |place| (FIRST_RADIO, InterfacePlace { place, count }, self.radio, &plan.first);
        let further =
            plan.further.iter().map(move |(name, (figures, scope))| (&name[..], only, *figures, scope));
        let all = [first(0)].into_iter().chain(further).chain((1..count).map(first));
        all.enumerate().map(|(index, (name, interface, figures, scope))| TeamRadio {
            index,
            name,
            interface,
            figures,
            nodes: scope.nodes.unwrap_or(NodeSet::ANYBODY) & self.everyone(),
            is_dedicated: scope.is_dedicated,
            is_auto: scope.is_auto,
            barred: &scope.barred,
        })
    }

    /// Takes the longer header off the MTU of each radio that may use IPv6. Every link of IPv6 carries far more than the least.
    pub(crate) fn allow_for_ipv6(&mut self, transports: &[Vec<Option<Transport>>]) {
        let further = self.radio_plan.further.values_mut().map(|(figures, _)| figures);
        for (figures, transports) in [&mut self.radio].into_iter().chain(further).zip(transports) {
            if transports.iter().flatten().any(Transport::may_use_ipv6) {
                figures.mtu = LEAST_MTU.max(figures.mtu - IPV6_EXTRA_BYTES);
            }
        }
    }

    /// A sentence for each node that is owed a type which none of its radios carries.
    pub(crate) fn radio_warnings(&self) -> impl Iterator<Item = String> {
        let lasting = self
            .type_ids()
            .zip(self.types_without_lanes())
            .filter(|(_, def)| def.policy != Policy::None && def.limits.is_none());
        lasting.flat_map(|(kind, def)| {
            let carriers = self.radios().filter(|radio| radio.carries(kind));
            let cut_off = carriers.fold(def.to.unwrap_or(self.everyone()), |nodes, radio| nodes - radio.nodes);
            cut_off.iter().map(|node| {
                format!(
                    "no radio of {:?} carries {:?}, so those records stay owed to it: leave the node out of the type's \
                     `to`, or add the type to a radio's `types`",
                    self.nodes[node.index()], def.name
                )
            })
        })
    }
}

/// A `[radios.NAME]` table. It has the keys of a [`RadioTable`] and of a [`TransportTable`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs)]
pub struct FurtherRadioTable {
    pub rate_bps: Option<RateSetting>,
    pub mtu: Option<usize>,
    pub broadcast: Option<bool>,
    pub shared: Option<bool>,
    pub nodes: Option<Vec<String>>,
    pub types: Option<Vec<String>>,
    /// It may be left out where `[transport]` is emulated or missing, and then follows that.
    #[serde(deserialize_with = "some_kind")]
    pub kind: Option<TransportKind>,
    pub interface: Option<Interfaces>,
    pub group: Option<IpAddr>,
    pub port: Option<NonZeroU16>,
    pub shim: Option<SocketAddr>,
    pub device: Option<PathBuf>,
    pub baud: Option<u32>,
    /// For unicast, the nodes whose address on this radio is not that of their `[[node]]` table.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<String, String>,
    /// The nodes whose serial device is not `device`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub devices: BTreeMap<String, PathBuf>,
}

fn some_kind<'de, D: serde::Deserializer<'de>>(text: D) -> Result<Option<TransportKind>, D::Error> {
    any_case(text).map(Some)
}

impl From<RadioTable> for FurtherRadioTable {
    fn from(RadioTable { rate_bps, mtu, broadcast, shared, nodes, types }: RadioTable) -> Self {
        Self { rate_bps, mtu: Some(mtu), broadcast, shared, nodes, types, ..Self::default() }
    }
}

impl FurtherRadioTable {
    fn radio(&self) -> RadioTable {
        let (Self { rate_bps, mtu, broadcast, shared, nodes, types, .. }, usual) =
            (self.clone(), RadioTable::default());
        RadioTable { rate_bps, mtu: mtu.unwrap_or(usual.mtu), broadcast, shared, nodes, types }
    }

    fn transport(&self, first: Option<&TransportTable>) -> Result<Option<TransportTable>, Mistake> {
        let Self { kind, interface, group, port, shim, device, baud, .. } = self.clone();
        if kind != Some(TransportKind::Unicast) && !self.addresses.is_empty() {
            return Err(Mistake::new(
                "addresses",
                "only unicast has `addresses`",
                "remove the line, or change `kind`",
            ));
        }
        match (kind, first) {
            (Some(kind), _) => Ok(Some(TransportTable { kind, interface, group, port, shim, device, baud })),
            (None, None) => Ok(None),
            (None, Some(first)) if first.kind == TransportKind::Emulated => Ok(Some(first.clone())),
            (None, Some(_)) => Err(Mistake::new(
                "kind",
                "this radio has no `kind`",
                "add its transport, such as kind = \"multicast\"",
            )),
        }
    }

    /// The `[[node]]` tables as they apply to this radio.
    fn node_tables(&self, nodes: &[NodeTable]) -> Result<Vec<NodeTable>, Mistake> {
        // A port in those is the first radio's.
        let host = |address: &String| match address.trim().parse() {
            Ok(Address { host, .. }) if self.port.is_some() => host.to_string(),
            _ => address.clone(),
        };
        let table = |node: &NodeTable| NodeTable {
            address: node.address.as_ref().map(host),
            interface: None,
            device: None,
            ..node.clone()
        };
        let mut nodes: Vec<_> = nodes.iter().map(table).collect();
        for (name, address) in &self.addresses {
            let place = find("addresses", "node", name, nodes.iter().map(|node| &node.name))?;
            nodes[place].address = Some(address.clone());
        }
        for (name, device) in &self.devices {
            let place = find("devices", "node", name, nodes.iter().map(|node| &node.name))?;
            nodes[place].device = Some(device.clone());
        }
        Ok(nodes)
    }
}

impl TeamFile {
    pub(crate) fn radio_plan(&self) -> Result<RadioPlan, Mistake> {
        let first = self.scope(&self.radio, self.transport.as_ref())?;
        let mut plan = RadioPlan { first, ..RadioPlan::default() };
        for (name, table) in &self.radios {
            let check = || {
                check_names("radio", [FIRST_RADIO, name].into_iter())?;
                let (radio, transport) = (table.radio(), table.transport(self.transport.as_ref())?);
                Ok((radio.check(transport.as_ref())?, self.scope(&radio, transport.as_ref())?))
            };
            plan.further.insert(name.clone(), check().map_err(|mistake| relocate(mistake, name))?);
            if plan.further.len() == MAX_RADIOS {
                let cause = format!("a team has at most {MAX_RADIOS} radios");
                return Err(Mistake::new(format!("radios.{name}"), cause, "remove some"));
            }
        }
        let scopes = plan.further.values().map(|(_, scope)| scope).chain([&plan.first]);
        let bare =
            scopes.fold(NodeSet::all(self.nodes.len()), |nodes, scope| nodes - scope.nodes.unwrap_or(nodes));
        match bare.iter().next() {
            Some(node) => {
                let cause = format!("{:?} has no radio", self.nodes[node.index()].name);
                Err(Mistake::new("radio.nodes", cause, "add it to the `nodes` of one"))
            }
            None => Ok(plan),
        }
    }

    fn scope(&self, table: &RadioTable, transport: Option<&TransportTable>) -> Result<RadioScope, Mistake> {
        let place = |name| find("radio.nodes", "node", name, self.nodes.iter().map(|node| &node.name));
        let nodes = table
            .nodes
            .as_ref()
            .map(|names| names.iter().map(|name| Ok(NodeId(place(name)? as u8))).collect());
        let nodes: Option<NodeSet> = nodes.transpose()?;
        let (count, is_dedicated) =
            (nodes.map_or(self.nodes.len(), NodeSet::len), table.shared == Some(false));
        if count < 2 {
            return Err(Mistake::new(
                "radio.nodes",
                "a radio needs two nodes at least",
                "name more, or remove the line",
            ));
        }
        let reaches_all =
            transport.is_some_and(|it| !matches!(it.kind, TransportKind::Unicast | TransportKind::Emulated));
        if is_dedicated && reaches_all && (count > 2 || nodes.is_none()) {
            let cause = "this transport gives each frame to every node, so more than two would share its air";
            return Err(Mistake::new(
                "radio.shared",
                cause,
                "name two `nodes`, use the kind \"unicast\", or remove the line",
            ));
        }
        // The types that a team gets by itself cross every radio.
        let mut barred: Vec<_> =
            (0..self.types.len() as u8).map(TypeId).filter(|_| table.types.is_some()).collect();
        for name in table.types.iter().flatten() {
            let place = find("radio.types", "type", name, self.types.iter().map(|kind| &kind.name))?;
            barred.retain(|kind| kind.index() != place);
        }
        // Among several radios, one that is measured counts as the fastest.
        let is_measured =
            self.radios.is_empty() && transport.is_none_or(|it| it.kind != TransportKind::Serial);
        let is_auto = table.rate_bps.map_or(is_measured, |stated| stated == RateSetting::Auto);
        Ok(RadioScope { nodes, barred, is_dedicated, is_auto })
    }

    /// For each radio and node, how its frames travel.
    pub(crate) fn transports(&self, team: &Team) -> Result<Vec<Vec<Option<Transport>>>, Mistake> {
        let check = |table: Option<&TransportTable>, nodes: &[NodeTable], radio: TeamRadio| {
            table.map_or(Ok(vec![None; nodes.len()]), |table| table.check(nodes, radio.nodes))
        };
        let mut all = Vec::<Vec<Option<Transport>>>::new();
        for radio in team.radios() {
            let Some(table) = self.radios.get(radio.name) else {
                all.push(check(self.transport.as_ref(), &self.nodes, radio)?);
                continue;
            };
            let transports = (table.node_tables(&self.nodes))
                .and_then(|nodes| check(table.transport(self.transport.as_ref())?.as_ref(), &nodes, radio))
                .map_err(|mistake| relocate(mistake, radio.name))?;
            let mut pairs = all.iter().flat_map(|earlier| earlier.iter().zip(&transports));
            if pairs.any(|pair| matches!(pair, (Some(a), Some(b)) if a.overlaps(b))) {
                let cause = "another radio may get this one's frames";
                let fix = "give each radio an `interface`, a `port` or a `device` of its own";
                return Err(Mistake::new(format!("radios.{}.port", radio.name), cause, fix));
            }
            all.push(transports);
        }
        Ok(all)
    }
}

/// The place of `name` among the `names` of the nodes or the types.
fn find<'a>(
    key: &str,
    what: &str,
    name: &String,
    mut names: impl Iterator<Item = &'a String>,
) -> Result<usize, Mistake> {
    names.position(|other| other == name).ok_or_else(|| {
        Mistake::new(
            key,
            format!("no {what} is named {name:?}"),
            format!("give the name of a [[{what}]] table"),
        )
    })
}

/// Points a mistake that was found with the checks of `[radio]` and `[transport]` at the further radio's own table.
fn relocate(mistake: Mistake, name: &str) -> Mistake {
    let key = mistake.key.rsplit('.').next().map(|key| match key {
        "address" => "addresses",
        "device" if mistake.key.starts_with("node.") => "devices",
        key => key,
    });
    Mistake { key: format!("radios.{name}.{}", key.unwrap_or_default()), ..mistake }
}

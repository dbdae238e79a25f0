//! The commented team file that a new team starts from.

use std::net::SocketAddr;
use std::num::NonZeroU16;

use anyhow::{anyhow, ensure};
use rille_types::{
    Interfaces, NodeTable, RadioTable, Role, TeamFile, TransportKind, TransportTable, TypeTable,
    default_disk_faults,
};

const DEFAULT_NODES: [&str; 3] = ["lander", "rover-1", "rover-2"];
const NO_TRANSPORT: &str = "# [transport]\n# kind = \"multicast\"\n# interface = \"wlan0\"\n";
/// A team of more nodes than this is spread out, and has no air to pass every pose on to everybody.
const MOST_WITHOUT_HOPS: usize = 32;
const POSE_HOPS: &str = "\nhops = 2  # In a team of this size, only nearby nodes get a pose.";

/// What the command line can put in a new team file.
#[derive(clap::Args, Default, PartialEq)]
#[group(id = "choices", multiple = true)]
pub struct Choices {
    /// The team's name [default: the directory's]
    #[arg(long)]
    name: Option<String>,
    /// The nodes' names, with commas between [default: lander,rover-1,rover-2]
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    nodes: Vec<String>,
    /// Give those of them another role than voter, as in puck-1=relay,laptop=observer
    #[arg(long, value_delimiter = ',', value_name = "NAME=ROLE", value_parser = assignment)]
    roles: Vec<(String, Role)>,
    /// Use multicast on this network interface
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// Use broadcast instead of multicast
    #[arg(long, requires = "interface", conflicts_with = "addresses")]
    broadcast: bool,
    /// Use unicast: an IP address or host name for each node, which may end in :port
    #[arg(long, value_delimiter = ',', value_name = "ADDRESSES")]
    addresses: Vec<String>,
    /// The UDP port [default: 7455]
    #[arg(long)]
    port: Option<NonZeroU16>,
    /// Use the emulated radio that listens at this address
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["interface", "addresses", "port"])]
    shim: Option<SocketAddr>,
    /// Bits a second that the team shares [default: the nodes measure it]
    #[arg(long, value_name = "BITS")]
    rate_bps: Option<u64>,
    /// The largest IP packet [default: 1500]
    #[arg(long, value_name = "BYTES")]
    mtu: Option<usize>,
}

fn assignment(text: &str) -> Result<(String, Role), String> {
    let (name, role) = text.rsplit_once('=').ok_or("expected a name and a role, such as puck-1=relay")?;
    Ok((name.trim().to_owned(), role.parse()?))
}

/// The types that a new team has.
pub fn default_types() -> anyhow::Result<Vec<TypeTable>> {
    Ok(toml::from_str::<TeamFile>(&Choices::default().team_file("team")?)?.types)
}

impl Choices {
    /// The text of the team file. `default_name` names the team unless the command line does.
    pub fn team_file(&self, default_name: &str) -> anyhow::Result<String> {
        let usual = RadioTable::default();
        let file = TeamFile {
            name: self.name.as_deref().unwrap_or(default_name).to_owned(),
            radio: RadioTable {
                rate_bps: self.rate_bps.map(rille_types::RateSetting::Bits),
                mtu: self.mtu.unwrap_or(usual.mtu),
                ..usual
            },
            transport: self.transport()?,
            nodes: self.nodes()?,
            ..TeamFile::default()
        };
        file.check().map_err(|mistake| anyhow!("{}\n  fix: {}", mistake.cause, mistake.fix))?;

        let transport = match &file.transport {
            Some(table) => format!("[transport]\n{}", toml::to_string(table)?),
            None => NO_TRANSPORT.to_owned(),
        };
        let node = |table| Ok(format!("[[node]]\n{}", toml::to_string(table)?));
        Ok(format!(
            include_str!("team.toml.in"),
            name = toml::Value::from(file.name.as_str()),
            disk_faults = default_disk_faults(file.voters()),
            rate = self.rate_bps.map_or("# rate_bps = 1000000".into(), |bits| format!("rate_bps = {bits}")),
            mtu = file.radio.mtu,
            transport = transport,
            pose_hops = if file.nodes.len() > MOST_WITHOUT_HOPS { POSE_HOPS } else { "" },
            nodes = file.nodes.iter().map(node).collect::<anyhow::Result<Vec<_>>>()?.join("\n"),
        ))
    }

    fn transport(&self) -> anyhow::Result<Option<TransportTable>> {
        let kind = match self {
            Self { shim: Some(_), .. } => TransportKind::Emulated,
            Self { addresses, .. } if !addresses.is_empty() => TransportKind::Unicast,
            Self { broadcast: true, .. } => TransportKind::Broadcast,
            Self { interface: Some(_), .. } => TransportKind::Multicast,
            Self { port, .. } => {
                ensure!(port.is_none(), "--port needs --interface or --addresses");
                return Ok(None);
            }
        };
        let Self { port, shim, .. } = *self;
        let interface = self.interface.clone().map(Interfaces::One);
        Ok(Some(TransportTable { interface, port, shim, ..TransportTable::of(kind) }))
    }

    fn nodes(&self) -> anyhow::Result<Vec<NodeTable>> {
        let mut nodes: Vec<_> = self.nodes.iter().map(|name| NodeTable::named(name.trim())).collect();
        if nodes.is_empty() {
            nodes = DEFAULT_NODES.map(NodeTable::named).into();
        }
        let (named, addressed) = (nodes.len(), self.addresses.len());
        ensure!(
            addressed == 0 || addressed == named,
            "there are {named} nodes and {addressed} addresses\n  fix: give --addresses one for each of --nodes, which may be empty, as in 10.0.0.1,,"
        );
        for (node, address) in nodes.iter_mut().zip(&self.addresses) {
            node.address = Some(address.trim().to_owned()).filter(|address| !address.is_empty());
        }
        for (name, role) in &self.roles {
            let node = nodes.iter_mut().find(|node| node.name == *name);
            node.ok_or_else(|| anyhow!("--roles names {name:?}, which is not among --nodes"))?.role = *role;
        }
        Ok(nodes)
    }
}

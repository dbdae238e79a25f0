//! How a roster is written in messages and in the saved state.
//!
//! Rosters from before roles remain in logs, in the middle of other values. So roles are further cases of what was an
//! optional number, and a team of voters is written as it always was. The same goes for addresses other than those of IPv4.

use std::net::{SocketAddr, SocketAddrV4};

use rille_types::{Address, NodeSet, Role, Roles};
use serde::{Deserialize, Serialize};

use crate::{Closed, Newcomer, Revision, Roster};

#[derive(Serialize, Deserialize)]
pub struct RosterFormat {
    number: u32,
    size: usize,
    unretired: NodeSet,
    settings: Settings,
    newcomers: Vec<(String, AddressFormat)>,
}

#[derive(Serialize, Deserialize)]
enum Settings {
    Plain,
    DiskFaults(usize),
    WithRoles {
        disk_faults: Option<usize>,
        roles: Roles,
        first_roles: Vec<Role>,
    },
    WithDemoted {
        disk_faults: Option<usize>,
        roles: Roles,
        first_roles: Vec<Role>,
        demoted: NodeSet,
    },
    WithClosed {
        disk_faults: Option<usize>,
        roles: Roles,
        first_roles: Vec<Role>,
        demoted: NodeSet,
        closed: Closed,
    },
    WithRevision {
        disk_faults: Option<usize>,
        roles: Roles,
        first_roles: Vec<Role>,
        demoted: NodeSet,
        closed: Closed,
        revision: Revision,
    },
}

#[derive(Serialize, Deserialize)]
enum AddressFormat {
    None,
    Ipv4(SocketAddrV4),
    Text(Address),
}

impl From<Option<Address>> for AddressFormat {
    fn from(address: Option<Address>) -> Self {
        match address.as_ref().and_then(Address::literal) {
            Some(SocketAddr::V4(address)) => Self::Ipv4(address),
            _ => address.map_or(Self::None, Self::Text),
        }
    }
}

impl From<AddressFormat> for Option<Address> {
    fn from(address: AddressFormat) -> Self {
        match address {
            AddressFormat::None => None,
            AddressFormat::Ipv4(address) => Some(SocketAddr::V4(address).into()),
            AddressFormat::Text(address) => Some(address),
        }
    }
}

impl From<Roster> for RosterFormat {
    fn from(
        Roster { number, size, roles, demoted, retired, disk_faults, newcomers, closed, revision }: Roster,
    ) -> Self {
        let first_roles: Vec<_> = newcomers.iter().map(|newcomer| newcomer.role).collect();
        let settings = match roles == Roles::default() && first_roles.iter().all(Role::is_default) {
            _ if revision.number > 0 => {
                Settings::WithRevision { disk_faults, roles, first_roles, demoted, closed, revision }
            }
            _ if closed != Closed::default() => {
                Settings::WithClosed { disk_faults, roles, first_roles, demoted, closed }
            }
            true => disk_faults.map_or(Settings::Plain, Settings::DiskFaults),
            false if demoted.is_empty() => Settings::WithRoles { disk_faults, roles, first_roles },
            false => Settings::WithDemoted { disk_faults, roles, first_roles, demoted },
        };
        let newcomers =
            newcomers.into_iter().map(|newcomer| (newcomer.name, newcomer.address.into())).collect();
        Self { number, size, unretired: NodeSet::all(size) - retired, settings, newcomers }
    }
}

impl From<RosterFormat> for Roster {
    fn from(RosterFormat { number, size, unretired, settings, newcomers }: RosterFormat) -> Self {
        let (closed, revision) = match &settings {
            Settings::WithClosed { closed, .. } => (closed.clone(), Revision::default()),
            Settings::WithRevision { closed, revision, .. } => (closed.clone(), revision.clone()),
            _ => Default::default(),
        };
        let (disk_faults, roles, first_roles, demoted) = match settings {
            Settings::Plain => Default::default(),
            Settings::DiskFaults(faults) => (Some(faults), Roles::default(), Vec::new(), NodeSet::EMPTY),
            Settings::WithRoles { disk_faults, roles, first_roles } => {
                (disk_faults, roles, first_roles, NodeSet::EMPTY)
            }
            Settings::WithDemoted { disk_faults, roles, first_roles, demoted }
            | Settings::WithClosed { disk_faults, roles, first_roles, demoted, .. }
            | Settings::WithRevision { disk_faults, roles, first_roles, demoted, .. } => {
                (disk_faults, roles, first_roles, demoted)
            }
        };
        let first_roles = first_roles.into_iter().chain(std::iter::repeat(Role::default()));
        let newcomer =
            |((name, address), role)| Newcomer { name, address: AddressFormat::into(address), role };
        let newcomers = newcomers.into_iter().zip(first_roles).map(newcomer).collect();
        Self {
            number,
            size,
            roles,
            demoted,
            retired: NodeSet::all(size) - unretired,
            disk_faults,
            newcomers,
            closed,
            revision,
        }
    }
}

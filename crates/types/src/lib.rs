//! The vocabulary that every part of Rille shares: identities, time, the team and its files.

mod address;
mod file_lanes;
mod ids;
mod newcomers;
mod node_dir;
mod node_set;
mod per_node;
mod prefixes;
mod radios;
mod retention;
mod roles;
mod serial;
mod settings;
mod team;
mod team_checks;
mod team_file;
mod text_file;
mod text_values;
mod time;
mod toml_text;
mod transport;
mod type_table;
mod version;

pub use address::{Address, Host, is_one_host};
pub use file_lanes::{file_lane, offer_lane};
pub use ids::{BootId, MAX_NODES, NodeId, TypeId};
pub use newcomers::NewcomerFile;
pub use node_dir::NodeDir;
pub use node_set::NodeSet;
pub use per_node::PerNode;
pub use prefixes::{MAX_PREFIX_BYTES, prefix_in, prefix_key};
pub use radios::{
    FIRST_RADIO, FurtherRadioTable, InterfacePlace, MAX_RADIOS, RadioPlan, RadioScope, TeamRadio,
};
pub use retention::{Keep, KeepChanges, Retention};
pub use roles::{MAX_VOTERS, Role, Roles};
pub use settings::{RIVAL_REVISION, RevisionFile, TeamSettings};
pub use team::{
    DEADLINE, FILE_NOTES, LONGEST_AIR, MAX_KEY_BYTES, MAX_RECORD_BYTES, MAY_BE_CUT, Policy, REPLY, Radio,
    Team, TeamKey, TeamKeys, TypeDef, Urgency, UrgentLimits,
};
pub use team_checks::{MAX_NAME_BYTES, check_nodes, check_radio, default_disk_faults};
pub use team_file::{
    DEFAULT_GROUP, DEFAULT_PORT, Deployment, Interfaces, NodeTable, RadioTable, RateSetting,
    TEAM_FILE_FORMAT, TeamFile, TransportKind, TransportTable, parse_budget,
};
pub use text_file::read_text_file;
pub use text_values::{DurationText, OffsetText, any_case};
pub use time::Time;
pub use toml_text::{FileError, Mistake, parse_toml};
pub use transport::{IPV6_EXTRA_BYTES, Transport};
pub use type_table::{MAX_TYPES, TypeTable, check_types};
pub use version::{FIRST_VERSION, VERSIONS_PER_EPOCH, VERSIONS_PER_MS, Version, epoch_of, version_at};

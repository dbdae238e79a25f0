//! A scenario file, as written. `checks` makes a [`Scenario`](crate::Scenario) of it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use rille_content::Content;
use rille_radio::Access;
use rille_types::{DurationText, OffsetText, Role, TypeTable, any_case};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScenarioFile {
    pub format: Option<u32>,
    pub name: String,
    pub seed: Option<u64>,
    pub duration: DurationText,
    #[serde(default)]
    pub settle: DurationText,
    pub check_deadline: Option<bool>,
    pub disk_faults: Option<usize>,
    pub disk_budget: Option<ByteSize>,
    #[serde(default)]
    pub radio: RadioTable,
    #[serde(default)]
    pub radios: BTreeMap<String, RadioTable>,
    #[serde(default)]
    pub disk: DiskTable,
    pub outages: Option<OutagesTable>,
    #[serde(default, rename = "node")]
    pub nodes: Vec<NodeTable>,
    #[serde(default)]
    pub topology: Vec<TopologyTable>,
    #[serde(default, rename = "type")]
    pub types: Vec<TypeTable>,
    #[serde(default, rename = "load")]
    pub loads: Vec<LoadTable>,
    #[serde(default)]
    pub claims: Vec<ClaimsTable>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<FaultTable>,
    #[serde(default, rename = "want")]
    pub wants: Vec<WantTable>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RadioTable {
    pub nodes: Option<Vec<String>>,
    pub types: Option<Vec<String>>,
    pub declared: bool,
    pub outages: Option<OutagesTable>,
    pub rate_bps: u64,
    pub mtu: usize,
    pub header_bytes: usize,
    pub frame_overhead_us: u32,
    pub queue_frames: usize,
    pub loss: f64,
    pub loss_burst: f64,
    pub broadcast: bool,
    pub unicast_retries: u32,
    #[serde(deserialize_with = "any_case")]
    pub access: Access,
    #[serde(deserialize_with = "any_case")]
    pub routing: RoutingKind,
    pub hub: Option<String>,
    pub flood_copies: Option<u32>,
    pub hop_latency: Option<DurationText>,
    pub latency: DurationText,
    pub jitter: DurationText,
    pub send_jitter: DurationText,
    pub duplicate: f64,
    pub reorder: f64,
    pub delay: f64,
    pub max_delay: DurationText,
    pub damage: f64,
    pub shapers: Vec<ShaperTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShaperTable {
    #[serde(default)]
    pub to: Vec<String>,
    #[serde(default)]
    pub from: Vec<String>,
    pub rate_bps: u64,
    #[serde(default)]
    pub burst_bytes: usize,
    pub queue_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RoutingKind {
    None,
    Mesh,
    Hub,
}

impl Default for RadioTable {
    fn default() -> Self {
        let plain = rille_radio::Settings::default();
        Self {
            nodes: None,
            types: None,
            declared: true,
            outages: None,
            header_bytes: plain.header_bytes,
            rate_bps: plain.rate_bps,
            mtu: plain.mtu,
            frame_overhead_us: plain.frame_overhead.as_micros() as u32,
            queue_frames: plain.queue_frames,
            loss: plain.loss,
            loss_burst: plain.loss_burst,
            broadcast: plain.broadcast,
            unicast_retries: plain.unicast_retries,
            access: plain.access,
            routing: RoutingKind::None,
            hub: None,
            flood_copies: None,
            hop_latency: None,
            latency: DurationText(plain.latency),
            jitter: DurationText(plain.jitter),
            send_jitter: DurationText(plain.send_jitter),
            duplicate: 0.0,
            reorder: 0.0,
            delay: 0.0,
            max_delay: DurationText(Duration::from_secs(5)),
            damage: 0.0,
            shapers: Vec::new(),
        }
    }
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskTable {
    pub sync: DurationText,
}

impl Default for DiskTable {
    fn default() -> Self {
        Self { sync: DurationText(Duration::from_millis(5)) }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutagesTable {
    #[serde(default, deserialize_with = "any_case")]
    pub scope: Scope,
    pub up: f64,
    pub mean_up: DurationText,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    #[default]
    Mesh,
    Link,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeTable {
    pub name: String,
    pub count: Option<usize>,
    #[serde(default, deserialize_with = "any_case")]
    pub role: Role,
    pub disk_budget: Option<ByteSize>,
    #[serde(default)]
    pub keep: std::collections::BTreeMap<String, rille_types::Keep>,
    pub sleep: Option<SleepTable>,
    #[serde(default)]
    pub clock: ClockTable,
    #[serde(default)]
    pub cursor: bool,
    pub batch_every: Option<DurationText>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SleepTable {
    pub every: DurationText,
    #[serde(rename = "for")]
    pub length: DurationText,
    pub first: Option<DurationText>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClockTable {
    pub offset: OffsetText,
    pub drift_ppm: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopologyTable {
    #[serde(default)]
    pub at: DurationText,
    pub radio: Option<String>,
    /// Without these three, everybody hears everybody.
    pub groups: Option<Vec<Vec<String>>>,
    pub lines: Option<Vec<Vec<String>>>,
    pub grid: Option<GridTable>,
    #[serde(default)]
    pub rates: Vec<LinkRateTable>,
    #[serde(default)]
    pub loss: Vec<LinkLossTable>,
    pub rate_bps: Option<u64>,
    #[serde(default)]
    pub block: Vec<DirectionTable>,
    pub mtu: Option<usize>,
    #[serde(default)]
    pub block_broadcast: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GridTable {
    pub nodes: Vec<String>,
    pub columns: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkRateTable {
    pub between: [String; 2],
    pub rate_bps: u64,
    pub frame_overhead_us: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkLossTable {
    pub between: [String; 2],
    pub loss: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectionTable {
    pub from: String,
    pub to: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoadTable {
    #[serde(rename = "type")]
    pub kind: String,
    pub nodes: Vec<String>,
    pub every: Option<DurationText>,
    #[serde(default, deserialize_with = "any_case")]
    pub arrivals: Arrivals,
    pub bytes: Sizes,
    #[serde(default, deserialize_with = "content")]
    pub content: Option<Content>,
    pub keys: Option<usize>,
    pub versions: Option<u64>,
    #[serde(default)]
    pub zipf: f64,
    #[serde(default)]
    pub shared_keys: bool,
    #[serde(default)]
    pub backlog: u64,
    #[serde(default)]
    pub history: u64,
    #[serde(default)]
    pub from: DurationText,
    pub until: Option<DurationText>,
}

fn content<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<Content>, D::Error> {
    any_case(deserializer).map(Some)
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Arrivals {
    #[default]
    Poisson,
    Periodic,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "expected a number of bytes, or two as [least, most]")]
pub enum Sizes {
    One(usize),
    Between(usize, usize),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WantTable {
    pub at: DurationText,
    #[serde(rename = "for")]
    pub length: DurationText,
    pub node: String,
    #[serde(rename = "type")]
    pub kind: String,
    pub of: String,
    pub keys: [u64; 2],
    #[serde(default)]
    pub prefix: bool,
    pub within: Option<DurationText>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClaimsTable {
    pub nodes: Vec<String>,
    pub every: DurationText,
    pub tasks: usize,
    #[serde(default)]
    pub zipf: f64,
    pub hold: DurationText,
    #[serde(default)]
    pub complete: f64,
    pub within: Option<DurationText>,
    #[serde(default)]
    pub fallbacks: usize,
    pub shift: Option<DurationText>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultTable {
    pub at: DurationText,
    pub node: String,
    #[serde(deserialize_with = "any_case")]
    pub kind: FaultWord,
    #[serde(rename = "for")]
    pub length: Option<DurationText>,
    pub to: Option<DurationText>,
    pub by: Option<OffsetText>,
    pub sync: Option<DurationText>,
    pub free: Option<u64>,
    pub latency: Option<DurationText>,
    #[serde(rename = "type")]
    pub type_name: Option<String>,
    pub expiry: Option<DurationText>,
    pub role: Option<Role>,
    pub disk_faults: Option<usize>,
    pub disk_budget: Option<ByteSize>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultWord {
    Kill,
    Restart,
    Pause,
    Cut,
    Wipe,
    NewLog,
    Rollback,
    Restore,
    CopyBack,
    Crash,
    ClockStep,
    SlowSync,
    FailedSync,
    ReadErrors,
    WriteErrors,
    Chown,
    Detour,
    ChangeExpiry,
    FullDisk,
    Damage,
    Stall,
    Retire,
    Leave,
    Join,
    Revoke,
    ChangeDiskFaults,
    ChangeRole,
    Revise,
    Replace,
    ChangeKey,
    EndKey,
    SubscribeNow,
    LoseFloors,
    Delete,
    ForeignToken,
    AbsurdFloor,
    TeamStatus,
    DeleteAgain,
    DeletePrefix,
    WaitAgain,
    Mirror,
    Compare,
    CaughtUp,
    Budget,
    Drained,
}

//! Late records by the host's clock, on which all teams of a run share the processors and the disk.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

/// A second in which deadlines were missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostSecond {
    /// Since the run began.
    pub second: u64,
    /// The deliveries that were due in it, and late.
    pub late: u64,
    /// How much of the processors' time was in use.
    pub busy_percent: u64,
    /// The processor time that a hypervisor withheld, over all processors.
    pub stolen_ms: u64,
    /// For how long some task waited for a processor, if the kernel tells.
    pub cpu_stall_ms: Option<u64>,
    /// The same for the disks.
    pub io_stall_ms: Option<u64>,
}

impl Display for HostSecond {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { second, late, busy_percent, stolen_ms, .. } = self;
        write!(f, "{late} late in the host's second {second}: {busy_percent}% busy, {stolen_ms} ms stolen")
    }
}

//! Says at the start if a run cannot work here, rather than failing minutes into it.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use procfs::{Current, Meminfo};
use rille_scenario::{Load, Scenario};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

// What one node costs the machine under Kestrel's load, with its share of the runner. Nodes share the
// program's pages, so the memory is less than one node's resident size.
const FILES_PER_NODE: u64 = 5;
const THREADS_PER_NODE: u64 = 4;
const MEMORY_PER_NODE: u64 = 8 << 20;
const NODES_PER_CORE: u64 = 40;
/// What `statfs` calls a tmpfs.
const TMPFS_MAGIC: u64 = 0x0102_1994;

pub(crate) fn check_playable(scenario: &Scenario) -> Result<()> {
    if let Some(feature) = scenario.simulator_only() {
        bail!("the scenario {:?} has {feature}, which only `rille sim` can play", scenario.name);
    }
    Ok(())
}

/// Raises this process's limits as far as allowed. Refuses what cannot work, and warns of what may mislead.
pub(crate) fn check_machine(teams: &[Scenario], dir: &Path) -> Result<()> {
    let nodes: u64 = teams.iter().map(|team| team.nodes.len() as u64).sum();
    raise(Resource::Nofile, 32 + nodes * FILES_PER_NODE, "open files", "ulimit -n")?;
    raise(Resource::Nproc, nodes * THREADS_PER_NODE, "threads", "ulimit -u")?;

    let (needed, free) = (nodes * MEMORY_PER_NODE, Meminfo::current()?.mem_available.unwrap_or(u64::MAX));
    let (needed, free) = (ByteSize(needed), ByteSize(free));
    ensure!(
        needed <= free,
        "{nodes} nodes need about {needed} of memory, and {free} is free; run fewer teams"
    );

    let disk = rustix::fs::statfs(dir)?;
    let needed = ByteSize(teams.iter().map(least_disk_bytes).sum::<f64>() as u64);
    let free = ByteSize(disk.f_bavail.saturating_mul(disk.f_bsize as u64));
    let dir = dir.display();
    ensure!(
        needed <= free,
        "the nodes need over {needed} in {dir}, which has {free} free; choose another with --dir"
    );
    if disk.f_type as u64 == TMPFS_MAGIC {
        tracing::warn!("{dir} is in memory, so an fsync costs nothing; for true figures put --dir on a disk");
    }

    let cores = std::thread::available_parallelism()?.get() as u64;
    if nodes > cores * NODES_PER_CORE {
        tracing::warn!("{nodes} nodes are likely to overload {cores} cores; watch the runner's lag");
    }
    Ok(())
}

fn raise(resource: Resource, needed: u64, what: &str, command: &str) -> Result<()> {
    let maximum = getrlimit(resource).maximum;
    if let Some(limit) = maximum.filter(|&limit| limit < needed) {
        bail!(
            "this run needs about {needed} {what}, and the limit is {limit}; raise `{command}` or run fewer teams"
        );
    }
    Ok(setrlimit(resource, Rlimit { current: maximum, maximum })?)
}

/// The history on every disk, and each node's own backlog and writes. Copies made during the run come on top.
fn least_disk_bytes(scenario: &Scenario) -> f64 {
    let of_load = |load: &Load| {
        let window = load.window.end - load.window.start;
        let written = load.every.map_or(0.0, |every| window.div_duration_f64(every));
        let records = written + load.backlog as f64 + load.history as f64 * scenario.nodes.len() as f64;
        records * load.nodes.len() as f64 * load.bytes.start().midpoint(*load.bytes.end()) as f64
    };
    let budget =
        scenario.team.disk_budget.map_or(f64::MAX, |budget| budget as f64 * scenario.nodes.len() as f64);
    scenario.loads.iter().map(of_load).sum::<f64>().min(budget)
}

//! Measures what one node's processes use, and what they count.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rille_check::{Counters, FrameBytes, Process, TypeBytes};
use rille_client::{Client, proto};
use rille_types::NodeDir;

use crate::process::NodeProcess;

/// How long to wait for a node's counters. They only explain the figures, so a power cut may go without.
const PATIENCE: Duration = Duration::from_millis(200);

/// One node's totals over all its boots.
#[derive(Default)]
pub(crate) struct Meter {
    pub used: Process,
    /// This boot's counters when they were last read.
    counted: proto::Counters,
    coded: BTreeMap<String, TypeBytes>,
}

impl Meter {
    pub fn started(&mut self, after: Duration) {
        self.used.max_start = self.used.max_start.max(after);
    }

    /// What the node has counted since the last reading, in all and for each type by its name.
    pub async fn read_counters(&mut self, dir: &NodeDir) -> (Counters, Vec<(String, TypeBytes)>) {
        let status = tokio::time::timeout(PATIENCE, Client::new(dir.socket()).status()).await;
        let Ok(Ok(proto::Status { counters: Some(now), types, .. })) = status else {
            return Default::default();
        };
        let coded = Vec::from_iter(types.into_iter().map(|kind| {
            let totals = TypeBytes { written: kind.written_bytes, sent: kind.sent_bytes };
            (kind.name.clone(), self.coded.entry(kind.name).or_default().rise_to(totals))
        }));
        let before = std::mem::replace(&mut self.counted, now);
        let rise = |count: fn(&proto::Counters) -> u64| count(&now).saturating_sub(count(&before));
        let counters = Counters {
            sent: FrameBytes {
                header: rise(|counters| counters.sent_header),
                control: rise(|counters| counters.sent_control),
                urgent: rise(|counters| counters.sent_urgent),
                bulk: rise(|counters| counters.sent_bulk),
            },
            bulk_useful: rise(|counters| counters.bulk_useful),
            bulk_duplicate: rise(|counters| counters.bulk_duplicate),
            bulk_undecodable: rise(|counters| counters.bulk_undecodable),
            device_bytes: 0,
        };
        (counters, coded)
    }

    /// Adds up a boot whose process is about to be killed. Returns the bytes that it wrote to the device.
    pub fn end_boot(&mut self, process: &NodeProcess) -> Result<u64> {
        let facts = procfs::process::Process::new(process.id().try_into()?)?;
        let stat = facts.stat()?;
        self.used.max_rss_bytes = self.used.max_rss_bytes.max(facts.status()?.vmhwm.unwrap_or(0) * 1024);
        self.used.cpu +=
            Duration::from_secs(stat.utime + stat.stime) / u32::try_from(procfs::ticks_per_second())?;
        self.used.running += process.launched.elapsed();
        (self.counted, self.coded) = Default::default();
        // A kernel may be built without I/O accounting.
        Ok(facts.io().map_or(0, |io| io.write_bytes))
    }
}

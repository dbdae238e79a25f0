//! Frees the room of records that nobody is owed.

use rille_log::RunNo;
use rille_types::{Policy, Time};

use super::Store;
use super::reader::{Reader, Step};

/// The most that one call reads, so that pruning does not hold up the protocol.
const STEP_BYTES: u64 = 4 << 20;

impl Store {
    /// Drops the oldest records that every teammate has acknowledged and that `passed` allows, and time-sensitive
    /// ones that are expired or superseded. Returns the runs that it shortened.
    pub fn prune(&mut self, now: Time, passed: impl Fn(&Self, RunNo) -> u64) -> Vec<RunNo> {
        let (mut left, mut shortened) = (STEP_BYTES, Vec::new());
        let mut runs: Vec<_> =
            self.runs().map(|(no, run)| (self.schema.is_bulk(run.name.kind), no)).collect();
        // What only this node has any use for goes first.
        runs.sort_unstable();
        for (shared, no) in runs {
            let run = &self[no];
            let (policy, is_urgent) =
                (self.schema[run.name.kind].policy, self.schema.is_urgent(run.name.kind));
            let limit = match (shared, policy) {
                _ if is_urgent => self.expired_until(now, no),
                (false, _) => passed(self, no).min(run.applied),
                (true, Policy::All) => passed(self, no).min(self.acked_by_all(no)).min(run.durable()),
                (true, _) => continue,
            };
            let mut freed = self.prune_run(no, limit, left);
            if is_urgent && policy == Policy::Latest {
                freed += self.void_superseded(no, left.saturating_sub(freed));
            }
            shortened.extend((freed > 0).then_some(no));
            left = left.saturating_sub(freed);
        }
        shortened
    }

    /// Drops whole records before `limit`, and stops after about `most` bytes. Returns how many it freed.
    fn prune_run(&mut self, no: RunNo, limit: u64, most: u64) -> u64 {
        let name = self[no].name;
        let tabled = self.schema.is_tabled(name.kind);
        let (mut reader, mut offset, mut freed) = (Reader::default(), self[no].pruned, 0);
        while offset < limit && freed < most {
            offset = match reader.next(self, no, offset) {
                Step::Record { content, end } if end <= limit => {
                    let current =
                        tabled.then(|| self.current(name.kind, &content.key, name.origin)).flatten();
                    if current.is_none_or(|current| (current.run, current.end) != (no, end)) {
                        freed += end - offset;
                        if tabled {
                            self.log.void(no, offset..end);
                        }
                    }
                    end
                }
                Step::Gap { end } if end <= limit => {
                    self.void_remnant(no, offset..end);
                    end
                }
                _ => break,
            };
        }
        if !tabled && offset > self[no].pruned {
            self.log.discard(no, 0..offset);
            self[no].pruned = offset;
            self.save_run(no);
        }
        freed
    }
}

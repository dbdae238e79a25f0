//! Where this disk's last write to each type ends.
//!
//! The next boot continues a run only if it still ends there. After damage, that place shows records that the run has
//! lost at its end, which must be told as a gap like any others.

use rille_log::{Log, RunNo};
use rille_types::{BootId, Policy, TypeId};

use crate::{Store, table};

fn entries(log: &Log) -> Vec<(Vec<u8>, (RunNo, u64))> {
    let entry = |(kind, value)| (table::key(table::WRITTEN, kind), value);
    table::load_tagged(log, table::WRITTEN).map(entry).collect()
}

fn key_before_damage(no: RunNo) -> Vec<u8> {
    table::key(table::WRITTEN_BEFORE_DAMAGE, &no.to_be_bytes())
}

/// Where the last whole write to a run ends, if this disk writes it.
pub(crate) fn end(log: &Log, no: RunNo) -> Option<u64> {
    entries(log).into_iter().find_map(|(_, (run, end))| (run == no).then_some(end))
}

/// Begins a boot. After damage an own run may have been longer than it looks, so no boot is to continue it.
pub(crate) fn review(log: &mut Log) {
    for (key, (no, end)) in entries(log) {
        let run_key = table::key(table::RUN, &no.to_be_bytes());
        if !log.opened_damaged() {
            // The last boot may have made no commit after its last write.
            [table::key(table::HEAD, &key[1..]), run_key, key].iter().for_each(|key| log.repeat(key));
            continue;
        }
        log.delete(&key);
        // The number of a run that has lost its name may be given to another.
        if log.get(&run_key).is_some() {
            table::save(log, &key_before_damage(no), &end);
        }
    }
}

impl Store {
    /// Notes how far this boot has written its run.
    pub(super) fn save_written(&mut self, no: RunNo) {
        let (key, written) = (self.type_key(table::WRITTEN, self[no].name.kind), (no, self[no].reached));
        table::save(&mut self.log, &key, &written);
        self.log.repeat(&key);
    }

    /// The boot that made this disk's last whole write to a type. After damage, the last that began one.
    pub fn last_writer(&self, kind: TypeId) -> Option<BootId> {
        let written = table::load::<(RunNo, u64)>(&self.log, &self.type_key(table::WRITTEN, kind));
        let whole =
            written.filter(|(_, end)| *end > 0).and_then(|(no, end)| Some(self.get(no)?.span_before(end)));
        whole.or_else(|| Some(self[self.head(kind)?].last_span())).map(|span| span.name.boot)
    }

    /// How long a run was before damage, if its subscribers are told of gaps.
    pub(crate) fn end_before_damage(&self, no: RunNo) -> u64 {
        let kind = self[no].name.kind;
        let has_gaps = self.schema[kind].policy != Policy::Latest && kind != self.schema.claims;
        table::load(&self.log, &key_before_damage(no)).filter(|_| has_gaps).unwrap_or(0)
    }
}

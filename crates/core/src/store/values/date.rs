//! Orders an origin's boots by its own wall clock, where nothing else can (P4).
//!
//! After two disk faults, a backup's values and those of an emptied disk look alike. A *scar* therefore carries the date
//! of its run. A clock can be set back, so dates only replace a guess, and never a proof.

use std::cmp::Ordering;

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::TypeId;

use super::hidden::SCAR;
use crate::store::Store;
use crate::store::payload::Payload;
use crate::store::record::Content;
use crate::store::table::{self, Current};

/// The start of 2020. A clock that shows less has not been set since it got power.
const EARLIEST_WALL_MS: u64 = 1_577_836_800_000;

impl Store {
    /// Dates a run of this boot, in the commit that has its first bytes.
    pub fn save_date(&mut self, no: RunNo) {
        if self.schema.is_bulk_latest(self[no].name.kind)
            && self.date(no).is_none()
            && self.wall_ms >= EARLIEST_WALL_MS
        {
            table::save(&mut self.log, &date_key(no), &self.wall_ms);
        }
    }

    /// The scar that this boot owes in its run `no`, if it owes one.
    pub fn scar_for(&mut self, no: RunNo) -> Option<Content> {
        let is_owed = self.schema.is_bulk_latest(self[no].name.kind)
            && self.first_loss().is_some()
            && self.witnessed.insert(no);
        is_owed.then(|| Content {
            key: format!("{SCAR}{}", self.boot),
            version: self.clock,
            payload: Payload::plain(self.date(no).map_or(Bytes::new(), |date| table::encode(&date).into())),
        })
    }

    /// The scars of this node's boots, on whichever disk.
    pub(super) fn own_scars(&self, kind: TypeId) -> Vec<Current> {
        let scars = self.notes(kind, SCAR).into_iter().flat_map(|(_, scars)| scars);
        scars.filter(|scar| self[scar.run].name.origin == self.me).collect()
    }

    /// When this disk began the run, if its clock was set.
    fn date(&self, no: RunNo) -> Option<u64> {
        table::load(&self.log, &date_key(no))
    }

    /// Whether this disk's run `own` is later than the run `found`, if the dates of the scars say.
    pub(super) fn is_dated_after(&mut self, own: RunNo, found: RunNo) -> Option<bool> {
        let (own_date, up_to_found) = (self.date(own)?, self.runs_up_to(found));
        let mut verdict = None;
        for scar in self.own_scars(self[own].name.kind) {
            let payload = self.fetch(scar).and_then(|scar| scar.payload.open());
            let Some(date) = payload.and_then(|date| postcard::from_bytes::<u64>(&date).ok()) else {
                continue;
            };
            match date.cmp(&own_date) {
                // The clock has been set back.
                _ if date > self.wall_ms => return None,
                Ordering::Greater if up_to_found.contains(&scar.run) => verdict = Some(false),
                Ordering::Less if self.runs_up_to(scar.run).contains(&found) => {
                    verdict = verdict.or(Some(true))
                }
                _ => {}
            }
        }
        verdict
    }
}

fn date_key(no: RunNo) -> Vec<u8> {
    table::key(table::DATE, &no.to_be_bytes())
}

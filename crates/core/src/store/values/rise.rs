//! Which of its values an origin may stamp above a higher version from another boot of its own (P4).
//!
//! The [module above](super) has the rules as a table.

use rille_log::RunNo;
use rille_types::TypeId;

use crate::Floor;
use crate::store::Store;
use crate::store::table::{self, Current};
use crate::wire::Ancestry;

impl Store {
    /// Whether the value `own` must not be stamped above the run `found`, whatever else turns up.
    pub(super) fn must_yield(&self, own: Current, found: RunNo) -> bool {
        self.original(own).is_none_or(|write| {
            self.runs_up_to(found).contains(&write.run) || self.has_lacked_from(write.run, |end| end > 0)
        })
    }

    /// Whether the value `own` counts as written after the run `found`, so that it may be stamped above its values.
    pub fn written_after(&mut self, own: Current, found: RunNo) -> bool {
        let Some(write) = self.original(own).filter(|_| !self.must_yield(own, found)) else { return false };
        if self.is_current(write.run) {
            return true;
        }
        let is_proved = self.runs_up_to(write.run).contains(&found);
        let (knew_of_loss, is_apart) = (self.knew_of_loss(write), !self.may_go_on_from(write, found));
        let is_second = self.shows_second_fault(self[found].name.kind);
        tracing::trace!(?write, found, is_proved, knew_of_loss, is_apart, is_second, "reasons");
        if !is_second {
            return is_proved || knew_of_loss || is_apart;
        }
        let is_likely = self.is_dated_after(write.run, found).unwrap_or(knew_of_loss && is_apart);
        // Only now does a client's floor count. After one fault, it may be a version of the one lost past.
        (is_proved || is_likely) && !self.has_lacked_from(write.run, |_| true)
    }

    /// One fault starts at most one new chain, and leaves no scar that this disk lacks.
    fn shows_second_fault(&self, kind: TypeId) -> bool {
        let starts_chain = |no: &RunNo| self[*no].ancestry == Ancestry::First && self[*no].end > 0;
        let is_lacked = |scar: &Current| !self.is_of_this_disk(scar.run, scar.end);
        self.stream(kind, self.me).filter(starts_chain).count() > 2
            || self.own_scars(kind).iter().any(is_lacked)
    }

    pub(super) fn first_loss(&self) -> Option<u64> {
        table::load(&self.log, &[table::FIRST_LOSS])
    }

    /// Whether the disk knew that it was behind when it took `write`.
    fn knew_of_loss(&self, write: Current) -> bool {
        self.first_loss().is_some_and(|version| write.version > version)
    }

    /// Whether the chain of `found` has lost a link, which may lie deep enough to lead to `write`.
    fn may_go_on_from(&self, write: Current, found: RunNo) -> bool {
        let known_links = self.ancestors(found).count() as u32;
        let root_depth = self[found].depth.checked_sub(known_links).filter(|_| known_links > 0);
        let is_shallow = root_depth.is_some_and(|depth| depth <= self[write.run].depth);
        !matches!(self.root_ancestry(found), Ancestry::First | Ancestry::Proxy) && !is_shallow
    }

    /// Whether this disk has lacked a part of an own run, or of one that is known to be later, with a
    /// [heard end](table::HEARD_END) that `counts`.
    fn has_lacked_from(&self, no: RunNo, counts: fn(u64) -> bool) -> bool {
        let kind = self[no].name.kind;
        let lacked = self.stream(kind, self.me).filter(|run| self.heard_end(*run).is_some_and(counts));
        self.runs_up_to_any(kind, self.me, lacked.collect()).contains(&no)
    }

    fn heard_end(&self, no: RunNo) -> Option<u64> {
        table::load(&self.log, &heard_end_key(no))
    }

    /// Whether an application wrote the value `own` in this boot.
    pub fn is_fresh(&self, own: Current) -> bool {
        self.original(own).is_some_and(|write| self.is_current(write.run))
    }

    /// The application's write that the value `own` is, or is a copy of. `None` if it must never rise.
    pub fn original(&self, own: Current) -> Option<Current> {
        let write = table::load(&self.log, &original_key(own.run, own.end)).unwrap_or(Some(own));
        // Damage may have taken the name of its run.
        write.filter(|write| self.get(write.run).is_some())
    }

    pub fn set_original(&mut self, (no, end): (RunNo, u64), original: Option<Current>) {
        table::save(&mut self.log, &original_key(no, end), &original);
        self.new_copies.push((no, end));
    }

    /// Names the originals of newly durable copies in a second commit. Without that, damage to the first would let a copy
    /// that comes back from a teammate pass for a new write.
    pub fn repeat_originals(&mut self) {
        for (no, end) in std::mem::take(&mut self.new_copies) {
            match self[no].settled.contains(&(end - 1)) {
                true => self.log.repeat(&original_key(no, end)),
                false => self.new_copies.push((no, end)),
            }
        }
    }

    /// Learns from a client that has seen a higher version of an own value that the disk may lack its successor.
    pub fn heed_floor(&mut self, floor @ Floor { kind, key, origin, version }: &Floor) {
        self.note_floor(floor);
        let own = (*origin == self.me).then(|| self.current(*kind, key, self.me)).flatten();
        let write = own.filter(|own| own.version < *version).and_then(|own| self.original(own));
        if let Some(Current { run: no, .. }) = write
            && !self.is_current(no)
            && self.heard_end(no).is_none()
        {
            table::save(&mut self.log, &heard_end_key(no), &0u64);
        }
    }
}

fn heard_end_key(no: RunNo) -> Vec<u8> {
    table::key(table::HEARD_END, &no.to_be_bytes())
}

fn original_key(no: RunNo, end: u64) -> Vec<u8> {
    [&[table::ORIGINAL][..], &no.to_be_bytes(), &end.to_be_bytes()].concat()
}

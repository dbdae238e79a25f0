//! Chooses the bases of this boot's writes.
//!
//! Invariant: a delta's base is on the chain of its key's record before it. So every record between a base and its delta
//! pins that base too, and no node drops it early, whichever of those records it is sent. A write is coded on another
//! thread, and others of its key may pass it meanwhile. If its base no longer fits, it is stored with its whole chain.

use std::collections::BTreeMap;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::{Policy, TypeId};
use rille_wire::key::{plain_key, prefix_of};

use super::join::{Place, window_end};
use super::messages::Likenesses;
use super::payload::{Base, Coded};
use crate::record::{Content, MOST_OVERHEAD_BYTES};
use crate::{Current, Store};

/// How many keys' chains are remembered, at about 200 bytes each. A key that is forgotten is written whole.
const MOST_KEYS: usize = 8192;
/// On less, the grid coder's delta saves few bytes and makes each read several times slower.
pub(super) const LEAST_BYTES: usize = 256;
/// Unpruned windows take at most this part of the least disk budget, and each at most 1 MiB.
const BUDGET_PARTS: u64 = 32;
pub(crate) const MOST_WINDOW_BITS: u32 = 20;

/// How long a chain may grow. `journal/deltas.md` has the measurements.
struct Rule {
    deltas: usize,
    /// The deltas' bytes, in percent of a whole version's.
    percent: usize,
}

const LATEST: Rule = Rule { deltas: 7, percent: 200 };
const ALL: Rule = Rule { deltas: rille_codec::MOST_DELTAS, percent: 1000 };

#[derive(Default)]
pub struct Chains {
    by_kind: BTreeMap<TypeId, BTreeMap<String, Chain>>,
    pub(super) likenesses: BTreeMap<TypeId, Likenesses>,
    writes: u64,
}

/// A key's last record, with those that it builds on.
pub(crate) struct Chain {
    /// The whole one comes first.
    places: Vec<Range<u64>>,
    payload_len: usize,
    /// No record of it may end after this.
    last_end: u64,
    /// When it last grew, by [`Chains::writes`].
    written: u64,
}

impl Chains {
    /// Ends the chain of a record's key, and returns it. The deletion of a prefix ends all under that.
    pub(crate) fn end(&mut self, kind: TypeId, key: &str) -> Option<Chain> {
        let chains = self.by_kind.get_mut(&kind)?;
        if let Some(prefix) = prefix_of(key) {
            chains.retain(|key, _| !key.starts_with(prefix));
        }
        chains.remove(plain_key(key))
    }

    fn insert(&mut self, kind: TypeId, key: &str, chain: Chain) {
        self.by_kind.entry(kind).or_default().insert(key.to_owned(), chain);
        self.writes += 1;
        if self.by_kind.values().map(BTreeMap::len).sum::<usize>() > MOST_KEYS {
            let oldest = self.writes - MOST_KEYS as u64 / 2;
            self.by_kind.values_mut().for_each(|chains| chains.retain(|_, chain| chain.written >= oldest));
        }
    }
}

impl Store {
    /// What a write of `len` bytes may be coded against, if `ahead` bytes go before it in its run.
    pub fn base_for(&mut self, kind: TypeId, key: &str, len: usize, ahead: u64) -> Option<Base> {
        let chain = self.chains.by_kind.get(&kind)?.get(key).filter(|chain| chain.payload_len == len)?;
        let (places, last_end, no) = (chain.places.clone(), chain.last_end, self.own_run(kind));
        let rule = if self.is_ordered(no) { ALL } else { LATEST };
        // A `latest` version that has not been sent will be cancelled, which it could not be as a base.
        let is_fit = |place: &Range<u64>| match self.is_ordered(no) {
            true => self.can_be_base(no, place),
            false => place.end <= self.acked_by_any(no).min(self.held_from(no)),
        };
        let (depth, whole_bytes) = (places.iter().rposition(is_fit)?, places[0].end - places[0].start);
        if depth >= rule.deltas || self[no].end + ahead + whole_bytes > last_end {
            return None;
        }
        // Reading it now finds any damage, which must not take a write that is saved later.
        let Range { start, end } = places[depth];
        let Content { version, payload, .. } =
            self.fetch(Current { version: 0.into(), run: no, start, end })?;
        Some(Base { start, version, payload, percent: rule.percent })
    }

    /// [Reserves](Self::reserve) a place for a write of this boot, as a delta if its base still fits.
    pub fn reserve_write(
        &mut self,
        no: RunNo,
        content: &Content,
        coded: Option<Coded>,
        out: &mut Vec<u8>,
    ) -> Range<u64> {
        let kind = self[no].name.kind;
        let before = self.chains.end(kind, &content.key);
        let Some(coded) = coded.filter(|coded| coded.len >= LEAST_BYTES && self.schema.is_bulk(kind)) else {
            return self.reserve(no, content, out);
        };
        let next = coded.base.map(|base| before.and_then(|before| self.next_link(no, content, before, base)));
        let (place, mut chain) = match next {
            None => self.reserve_first(no, content, coded.len, out),
            Some(None) => return self.reserve(no, content, out),
            Some(Some((delta, chain))) => (self.reserve(no, &delta, out), chain),
        };
        if let Some(base) = chain.places.last().filter(|_| !self.is_ordered(no)) {
            let [delta, base] =
                [&place, base].map(|place| Place { run: no, start: place.start, end: place.end });
            self.pin(delta, base);
        }
        chain.places.push(place.clone());
        self.chains.insert(kind, &content.key, Chain { written: self.chains.writes, ..chain });
        place
    }

    /// Reserves a place for a whole record. Also returns the empty chain that it is to start.
    fn reserve_first(
        &mut self,
        no: RunNo,
        content: &Content,
        payload_len: usize,
        out: &mut Vec<u8>,
    ) -> (Range<u64>, Chain) {
        let chain = Chain { places: Vec::new(), payload_len, last_end: u64::MAX, written: 0 };
        if !self.is_ordered(no) {
            return (self.reserve(no, content, out), chain);
        }
        let (place, last_end) = self.reserve_base(no, content, out);
        (place, Chain { last_end, ..chain })
    }

    /// Reserves a place for an `all` record that deltas may build on. Also returns where they must have ended.
    pub(super) fn reserve_base(
        &mut self,
        no: RunNo,
        content: &Content,
        out: &mut Vec<u8>,
    ) -> (Range<u64>, u64) {
        let (span, bits) = (self[no].last_span(), self.window_bits());
        let place =
            self.reserve(no, &Content { payload: content.payload.in_window(bits), ..content.clone() }, out);
        let last_end = span.position(window_end(span.offset_at(place.end), bits));
        (place, last_end)
    }

    /// How a delta is stored, and the chain up to its base. It takes its key from that.
    fn next_link(
        &mut self,
        no: RunNo,
        content: &Content,
        mut chain: Chain,
        base: Base,
    ) -> Option<(Content, Chain)> {
        chain.places.truncate(chain.places.iter().position(|place| place.start == base.start)? + 1);
        let start = self[no].end;
        let payload =
            content.payload.last_delta(start - base.start, content.version.wrapping_sub(base.version))?;
        let fits = start + (payload.bytes.len() + MOST_OVERHEAD_BYTES) as u64 <= chain.last_end;
        let is_intact = chain.places.iter().all(|place| self.holds(no, place));
        let is_safe =
            fits && is_intact && (!self.is_ordered(no) || self.secure_base(no, chain.places.last()?));
        is_safe.then_some((Content { key: String::new(), version: 0, payload }, chain))
    }

    pub(crate) fn window_bits(&self) -> u8 {
        let team = &self.schema.team;
        let types = team.types.iter().filter(|def| def.policy == Policy::All && def.limits.is_none()).count();
        let share = self.least_budget_in_team().unwrap_or(u64::MAX)
            / BUDGET_PARTS
            / (types * team.nodes.len()) as u64;
        share.max(1).ilog2().min(MOST_WINDOW_BITS) as u8
    }
}

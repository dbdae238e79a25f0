//! Notes roughly whose values of which keys have been shown without a [floor](super::floors).
//!
//! A *trace* is a Bloom filter of the keys of one type and origin. It has a fixed size and seldom changes. It tells the
//! next boot that a value may have been shown, but not its version.
//!
//! A teammate's short-lived value does not wait for its trace, which on a slow disk would make it late. A commit follows soon.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeId, Time, TypeId};
use serde::{Deserialize, Serialize};

use crate::Record;
use crate::store::values::digest::key_hash;
use crate::store::{Section, Store};

/// A trace outlasts a short absence of its origin, whose first values would otherwise be shown before it is saved again.
const LEAST_LIFE: Duration = Duration::from_secs(600);

pub struct Traces {
    traces: BTreeMap<(TypeId, NodeId), Trace>,
    /// Whether one has grown since the last commit began.
    pub is_unsaved: bool,
}

#[derive(Default)]
struct Trace {
    keys: Filter,
    /// Those that earlier boots have left.
    inherited: Filter,
    used_at: Time,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Filter([u8; 32]);

impl Filter {
    fn bit(key: &str) -> (usize, u8) {
        let number = key_hash(key) as u8;
        (usize::from(number / 8), 1 << (number % 8))
    }

    fn has(&self, key: &str) -> bool {
        let (byte, bit) = Self::bit(key);
        self.0[byte] & bit != 0
    }

    fn add(&mut self, key: &str) {
        let (byte, bit) = Self::bit(key);
        self.0[byte] |= bit;
    }
}

fn trace_key(store: &Store, kind: TypeId, origin: NodeId) -> Vec<u8> {
    [&store.type_prefix(kind)[..], &[origin.0]].concat()
}

impl Traces {
    pub fn load(store: &Store, now: Time) -> Self {
        let trace = |(entry, _): (&[u8], _)| {
            let &[high, low, origin] = entry else { return None };
            let keys = store.load(Section::UrgentTraces, entry)?;
            let stream = (store.kind_of(u16::from_be_bytes([high, low]))?, NodeId(origin));
            Some((stream, Trace { keys, inherited: keys, used_at: now }))
        };
        Self { traces: store.section(Section::UrgentTraces).filter_map(trace).collect(), is_unsaved: false }
    }

    /// Notes a value that is about to be shown.
    pub fn add(&mut self, now: Time, store: &mut Store, Record { id, key, .. }: &Record) {
        let trace = self.traces.entry((id.kind, id.origin)).or_default();
        trace.used_at = now;
        if !trace.keys.has(key) {
            trace.keys.add(key);
            store.save(Section::UrgentTraces, &trace_key(store, id.kind, id.origin), &trace.keys);
            self.is_unsaved = true;
        }
    }

    /// The origins whose value of a key an earlier boot may have shown.
    pub fn origins(&self, kind: TypeId, key: &str) -> impl Iterator<Item = NodeId> {
        let traces = self.traces.range((kind, NodeId(0))..=(kind, NodeId(u8::MAX)));
        traces.filter(move |(_, trace)| trace.inherited.has(key)).map(|((_, origin), _)| *origin)
    }

    /// Drops the traces whose values have all expired.
    pub fn sweep(&mut self, now: Time, store: &mut Store) {
        self.traces.retain(|&(kind, origin), trace| {
            let life =
                store.schema[kind].limits.map_or(LEAST_LIFE, |limits| LEAST_LIFE.max(limits.expiry * 2));
            let stays = now - trace.used_at < life;
            if !stays {
                store.delete(Section::UrgentTraces, &trace_key(store, kind, origin));
            }
            stays
        });
    }
}

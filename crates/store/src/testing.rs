//! A small store for unit tests, in this crate and those above it.

use std::sync::Arc;

use rille_log::{Log, RunNo, SimDisk};
use rille_types::{BootId, NodeId, Radio, Team};
use rille_wire::schema::Schema;
use rille_wire::{Ancestry, RunName};

use crate::Store;
use crate::deltas::payload::Payload;
use crate::record::Content;

/// A store with an empty run of a teammate's `all` type.
pub fn store_with_run() -> (Store, RunNo) {
    store_with(Vec::new())
}

/// The same, with a run of a bulk `all` type.
pub fn store_with_records() -> (Store, RunNo) {
    let (policy, urgency) = (rille_types::Policy::All, rille_types::Urgency::Key);
    store_with(vec![rille_types::TypeDef::plain("finding", policy, urgency)])
}

fn store_with(types: Vec<rille_types::TypeDef>) -> (Store, RunNo) {
    let kind = (!types.is_empty()).then_some(rille_types::TypeId(0));
    let (nodes, radio) =
        (vec!["a".into(), "b".into()], Radio { rate_bps: 1_000_000, mtu: 1500, broadcast: true });
    let team = Team {
        name: "test".into(),
        nodes,
        newcomers: 0,
        roles: Default::default(),
        types,
        radio,
        radio_plan: Default::default(),
        disk_faults: 1,
        disk_budget: None,
    };
    let (schema, boot) = (Arc::new(Schema::new(Arc::new(team))), BootId::from_u64(1));
    let name = RunName { kind: kind.unwrap_or(schema.claims), origin: NodeId(1), boot };
    let log = Log::open(Arc::new(SimDisk::new(1)), None).unwrap();
    let mut store = Store::open(log, schema, NodeId(0), boot, Default::default()).unwrap();
    let no = store.meet(name, Ancestry::First);
    (store, no)
}

pub fn content(payload: &'static [u8]) -> Content {
    Content { key: String::new(), version: 0, payload: Payload::plain(payload.into()) }
}

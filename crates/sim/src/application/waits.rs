//! The application's waits for its records to reach any teammate, or a named one.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use rille_check::Observation;
use rille_core::{CallId, Receipt};
use rille_scenario::{Quirk, Scenario, Trouble};
use rille_types::{NodeId, NodeSet, Policy, Roles};

use super::Context;
use crate::recorder::{self, Effect, Path};

/// The share of saved writes whose replication is waited for, and of time-sensitive ones, which are many.
const WAIT_SHARE: f64 = 0.1;
const URGENT_WAIT_SHARE: f64 = 0.01;
const MOST_OPEN_WAITS: usize = 64;
/// How many earlier records it waits for at a time.
const OLD_RECORDS: usize = 16;

/// A record, and the node that is to have it if one is named.
type Wait = (Receipt, Option<NodeId>);

pub struct Waits {
    open: BTreeMap<CallId, Wait>,
    /// Those that a boot took with it, to ask of the next.
    cut: Vec<Wait>,
    /// The receipts of its bulk records, if the scenario has it wait for them again. They outlast a wipe.
    receipts: Option<Vec<Receipt>>,
    /// The nodes that are never retired or relays, for which it may wait by name.
    lasting: NodeSet,
    /// The nodes whose word also means "replicated".
    keepers: NodeSet,
}

impl Waits {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            open: BTreeMap::new(),
            cut: Vec::new(),
            receipts: scenario.has(Trouble::Client(Quirk::WaitAgain)).then(Vec::new),
            keepers: scenario.always(Roles::keepers),
            lasting: scenario.readers() - scenario.retired(),
        }
    }

    pub fn connect(&mut self, cx: &mut Context) {
        for wait in std::mem::take(&mut self.cut) {
            cx.recorder.count(Path::WaitAcrossBoots);
            self.wait(wait, cx);
        }
    }

    pub fn disconnect(&mut self) {
        self.cut.extend(std::mem::take(&mut self.open).into_values());
    }

    pub fn wipe(&mut self) {
        self.cut.clear();
    }

    /// The records whose replication it is waiting for.
    pub fn awaited(&self) -> impl Iterator<Item = &Receipt> {
        self.open.values().chain(&self.cut).map(|(receipt, _)| receipt)
    }

    /// Waits for some of the records that are saved. One in four waits for a bulk record names a founder.
    pub fn saved(&mut self, receipt: Receipt, rng: &mut impl Rng, cx: &mut Context) {
        let definition = &cx.team.types[receipt.id.kind.index()];
        let is_bulk = definition.limits.is_none();
        // A wait for a time-sensitive record would stay open for as long as that lives.
        let has_only_guests = !self.keepers.covers(cx.team.everyone())
            && NodeSet::of(cx.me).covers(self.keepers & self.lasting);
        if definition.policy == Policy::None || !is_bulk && has_only_guests {
            return;
        }
        self.receipts.iter_mut().filter(|_| is_bulk).for_each(|receipts| receipts.push(receipt.clone()));
        if self.open.len() < MOST_OPEN_WAITS
            && rng.random_bool(if is_bulk { WAIT_SHARE } else { URGENT_WAIT_SHARE })
        {
            let nodes = self.recipients(&receipt, cx) & NodeSet::all(cx.team.founders().len());
            let named = nodes.iter().nth(receipt.id.seq as usize % (4 * nodes.len()).max(1));
            self.wait((receipt, named.filter(|_| is_bulk)), cx);
        }
    }

    /// Waits for some earlier records, once for each recipient and once for any.
    pub fn wait_again(&mut self, rng: &mut impl Rng, cx: &mut Context) {
        let receipts = self.receipts.as_deref().unwrap_or_default();
        for receipt in receipts.choose_multiple(rng, OLD_RECORDS).cloned().collect::<Vec<_>>() {
            cx.recorder.count(Path::WaitForOldRecord);
            for named in self.recipients(&receipt, cx).iter().map(Some).chain([None]) {
                self.wait((receipt.clone(), named), cx);
            }
        }
    }

    fn recipients(&self, receipt: &Receipt, cx: &Context) -> NodeSet {
        (cx.team.types[receipt.id.kind.index()].to.unwrap_or(cx.team.everyone()) & self.lasting)
            - NodeSet::of(cx.me)
    }

    fn wait(&mut self, (receipt, named): Wait, cx: &mut Context) {
        let outcome = match named {
            Some(node) => cx.node.wait_received(cx.local, receipt.clone(), node),
            None => cx.node.wait_replicated(cx.local, receipt.clone()),
        };
        match outcome {
            Ok(call) => drop(self.open.insert(call, (receipt, named))),
            Err(refusal) => cx.refused("to wait for replication", &refusal),
        }
    }

    pub fn ended(&mut self, call: CallId, is_replicated: bool, cx: &mut Context) {
        let Some((receipt, named)) = self.open.remove(&call) else {
            return cx.fail(format!("ended the wait {call:?}, which is not open"));
        };
        let id = recorder::record_id(receipt.id);
        if is_replicated {
            cx.recorder.count(Path::WaitReplicated);
            if let Some(node) = named {
                cx.observe(Observation::Received(id, node));
            }
            let definition = &cx.team.types[id.kind.index()];
            if definition.policy == Policy::Latest && definition.limits.is_none() {
                let holders = named.map_or(cx.team.everyone() - NodeSet::of(cx.me), NodeSet::of);
                cx.recorder.record(cx.now, Effect::Trust(holders, receipt));
            }
            if named.is_none_or(|node| self.keepers.contains(node)) {
                cx.observe(Observation::Replicated(id));
            }
        } else {
            cx.recorder.count(Path::WaitExpired);
            cx.observe(named.map_or(Observation::Expired(id), |node| Observation::NotReceived(id, node)));
        }
    }

    /// The node has been retired, and answers no more.
    pub fn give_up(&mut self, call: CallId) {
        self.open.remove(&call);
    }
}

//! Asks teammates whether they hold a record, where their acknowledgements do not show that (P2).
//!
//! An acknowledgement says that a node needs nothing before a place. It may have skipped the record there, and only the
//! node itself knows. A probe for a node out of range goes hop by hop, or is carried by the neighbours if no way is known.
//! So does its answer. The origin asks again until it has one, so any of them may be dropped.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::{Bulk, Context};
use crate::RecordId;
use crate::wire::{Draft, Item, Probe, Subject};

/// The most probes that wait for a frame. The oldest give way.
const MOST_PROBES: usize = 128;
/// How long a node carries a probe for others.
const LIFETIME: Duration = Duration::from_secs(6 * 3600);
/// How long a node tries to send one of its own, which would be made again.
const OWN_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Probes {
    outbox: VecDeque<Outgoing>,
    /// What teammates have answered this node.
    answers: Vec<Probe>,
}

struct Outgoing {
    probe: Probe,
    /// The nodes that it has yet to be sent to, or towards.
    targets: NodeSet,
    /// Whether this node asks or answers, and does not just pass it on.
    is_own: bool,
    until: Time,
}

impl Outgoing {
    /// The neighbours that are to pass it on to the targets that are out of range.
    fn via(&self, cx: &Context) -> NodeSet {
        let sharing = cx.links.sharing(self.probe.kind);
        let Some(target) = (self.targets - cx.links.neighbours).iter().next() else { return NodeSet::EMPTY };
        match cx.links.nearer_to(cx.now, target).and_then(|nearer| (nearer & sharing).iter().next()) {
            Some(nearer) => NodeSet::of(nearer),
            None if self.is_own => sharing,
            None => NodeSet::EMPTY,
        }
    }
}

impl Probes {
    pub fn take_answers(&mut self) -> Vec<Probe> {
        std::mem::take(&mut self.answers)
    }

    pub(super) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.outbox.retain_mut(|outgoing| {
            let via = outgoing.via(cx);
            if !((outgoing.targets | via) & listeners).is_empty()
                && draft.push(&Item::Probe { probe: outgoing.probe.clone(), via })
            {
                outgoing.targets -= if (via & listeners).is_empty() { listeners } else { outgoing.targets };
            }
            !outgoing.targets.is_empty() && cx.now < outgoing.until
        });
    }
}

impl Bulk {
    /// Plans to send a question of this node's own, or an answer.
    pub fn send_probe(&mut self, cx: &Context, probe: Probe) {
        self.queue_probe(cx, probe, true);
    }

    fn queue_probe(&mut self, cx: &Context, probe: Probe, is_own: bool) {
        let targets = if probe.answer.is_some() { NodeSet::of(probe.origin) } else { probe.nodes };
        let until = cx.now + if is_own { OWN_LIFETIME } else { LIFETIME };
        let (outgoing, outbox) = (Outgoing { probe, targets, is_own, until }, &mut self.probes.outbox);
        self.teller.hasten(cx.now, (targets & cx.links.neighbours) | outgoing.via(cx));
        outbox.retain(|other| other.probe != outgoing.probe);
        outbox.push_back(outgoing);
        outbox.drain(..outbox.len().saturating_sub(MOST_PROBES));
    }

    pub(super) fn take_probe(&mut self, cx: &mut Context, from: NodeId, probe: &Probe, via: NodeSet) {
        let (me, schema) = (cx.store.me, &cx.store.schema);
        let kind = cx.links.session(from).kinds.ours(schema, probe.kind).filter(|kind| schema.is_bulk(*kind));
        let is_of_team = schema.team.everyone().covers(probe.nodes | NodeSet::of(probe.origin));
        let Some(kind) = kind.filter(|_| is_of_team) else { return };
        let probe = Probe { kind, ..probe.clone() };
        match probe.answer {
            Some(_) if probe.origin == me => self.probes.answers.push(probe),
            None if probe.nodes.contains(me) => {
                if let answer @ Some(_) = holds(cx, &probe) {
                    self.send_probe(cx, Probe { nodes: NodeSet::of(me), answer, ..probe });
                }
            }
            _ if via.contains(me) => self.queue_probe(cx, probe, false),
            _ => {}
        }
    }
}

/// `None` if this node cannot tell yet.
fn holds(cx: &mut Context, &Probe { origin, kind, ref subject, .. }: &Probe) -> Option<bool> {
    match *subject {
        Subject::Record { boot, seq } => {
            let (no, end) = cx.store.locate(RecordId { kind, origin, boot, seq })?;
            cx.store.has_record(no, end)
        }
        Subject::Value { ref key, is_tombstone, version } => {
            Some(cx.store.has_version(kind, key, (!is_tombstone).then_some(origin), version))
        }
    }
}

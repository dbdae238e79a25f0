//! The caller's side: releases each command to one boot of its addressee, in order.

use std::collections::BTreeMap;

use rille_core::{Node, Refusal, Released, SubscriptionId};
use rille_types::{BootId, NodeId, Team, Time, TypeId};

use crate::EVENTS_AT_ONCE;
use crate::handshake::{Handshake, Step};

/// The boots whose commands can wait for one addressee: as many as a time-sensitive stream keeps in order.
const MOST_BOOTS: usize = 32;

/// Answers those who ask for this node's commands of one type.
pub struct Outbox {
    team: Team,
    me: NodeId,
    kind: TypeId,
    subscription: SubscriptionId,
}

impl Outbox {
    /// Starts with every question that still lives.
    pub fn open(team: &Team, me: NodeId, node: &mut Node, now: Time, kind: TypeId) -> Result<Self, Refusal> {
        let subscription = node.subscribe_itself(now, kind)?;
        Ok(Self { team: team.clone(), me, kind, subscription })
    }

    /// Its subscription.
    pub fn subscription(&self) -> SubscriptionId {
        self.subscription
    }

    /// Lets later boots release this one's commands for `addressee`. Call it before writing one.
    pub fn note_call(node: &mut Node, kind: TypeId, addressee: NodeId) {
        let (mut released, boot) = (node.released(kind, addressee), node.boot());
        if released.last().is_none_or(|last| last.boot != boot) {
            released.push(Released { boot, last: None });
            node.set_released(kind, addressee, &released[released.len().saturating_sub(MOST_BOOTS)..]);
        }
    }

    /// Answers what has been asked. Returns whether there may be more before the subscription is readable again.
    pub fn answer(&mut self, node: &mut Node, now: Time, wall_ms: u64) -> bool {
        let events = std::iter::from_fn(|| node.next_event(now, self.subscription));
        let events: Vec<_> = events.take(EVENTS_AT_ONCE).collect();
        let asks = events.iter().filter_map(|event| {
            let record = event.record.as_ref()?;
            let ask = Handshake::parse(&self.team.nodes[self.me.index()], &record.key)?;
            matches!(ask.step, Step::Ask(_)).then_some((record.id.origin, (record.id.boot, ask)))
        });
        // An addressee waits only for the answer to its last question.
        for (addressee, (taker, ask)) in asks.collect::<BTreeMap<_, _>>() {
            let answer = self.decide(node, addressee, taker, ask);
            answer.send(node, now, wall_ms, self.kind, &self.team.nodes[addressee.index()]);
        }
        events.len() == EVENTS_AT_ONCE
    }

    fn decide(&self, node: &mut Node, addressee: NodeId, taker: BootId, ask: Handshake) -> Handshake {
        Self::note_call(node, self.kind, addressee);
        let mut released = node.released(self.kind, addressee);
        let Some(place) = released.iter().position(|each| each.boot == ask.boot) else {
            return Handshake { step: Step::Refuse, ..ask };
        };
        let (first, seq, taker) = match released[place].last {
            None => (0, ask.seq, taker),
            Some((first, seq, holder)) if holder == taker || ask.returns(holder) => {
                (first, seq.max(ask.seq), taker)
            }
            Some((_, seq, _)) if seq < ask.seq => (seq + 1, ask.seq, taker),
            Some(standing) => standing,
        };
        released[place].last = Some((first, seq, taker));
        node.set_released(self.kind, addressee, &released[place..]);
        Handshake { step: Step::Release { taker, first }, boot: ask.boot, seq }
    }
}

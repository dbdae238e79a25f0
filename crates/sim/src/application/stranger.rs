//! A client that presents what is not true of this team. It may be told anything, or refused. What the other
//! clients get must not change.

use rand::Rng;
use rand::seq::IteratorRandom;
use rille_check::Observation;
use rille_core::{Floor, Keys, MAX_VERSION, Mark, Read, Start, Subscribe, SubscriptionId, Token};
use rille_types::{BootId, NodeId, Policy, version_at};

use super::Context;
use super::memory::Memory;
use crate::recorder::Path;

#[derive(Default)]
pub struct Stranger {
    open: Vec<SubscriptionId>,
    /// Whether it has shown its node a past of that node's own, which is the same sign as a lost disk gives.
    pub has_misled: bool,
}

impl Stranger {
    /// Subscribes with places in boots that never were, or far beyond the end of those that it knows.
    pub fn present_token(&mut self, memory: &Memory, rng: &mut impl Rng, cx: &mut Context) {
        let origin = self.pick_origin(rng, cx);
        let mut token = Token::default();
        if rng.random_bool(0.7) {
            for kind in cx.team.type_ids() {
                // Some versions are years ahead of the clocks.
                let (seq, ms) = (rng.random_range(1..1_000_000), rng.random_range(0..1u64 << 41));
                let mark = Mark { seq, version: version_at(0, ms) };
                token.0.insert((kind, origin, BootId::from_u64(rng.random())), mark);
            }
        } else {
            let known = memory.token.0.iter().filter(|(run, _)| run.1 == origin);
            token.0.extend(known.map(|(&run, mark)| (run, Mark { seq: mark.seq + (1 << 30), ..*mark })));
        }
        cx.recorder.count(Path::ForeignToken);
        self.subscribe(token, Vec::new(), cx);
    }

    /// Reads and subscribes with versions that nobody wrote.
    pub fn present_floors(&mut self, memory: &Memory, rng: &mut impl Rng, cx: &mut Context) {
        let origin = self.pick_origin(rng, cx);
        let mut floors = Vec::new();
        for kind in cx.team.type_ids().filter(|kind| cx.team.types[kind.index()].policy == Policy::Latest) {
            let key = memory.draw_key(kind, rng).unwrap_or("unknown").to_owned();
            let version = MAX_VERSION >> rng.random_range(0..8);
            floors.push(Floor { kind, key: key.clone(), origin, version });
            let read = Read {
                kind,
                keys: Keys::One(key),
                each_origin: false,
                floors: floors[floors.len() - 1..].into(),
            };
            drop(cx.node.read(cx.local, &read));
        }
        cx.recorder.count(Path::AbsurdFloor);
        self.subscribe(Token::default(), floors, cx);
    }

    fn subscribe(&mut self, token: Token, floors: Vec<Floor>, cx: &mut Context) {
        let request = Subscribe { kinds: cx.team.type_ids().collect(), start: Start::Token(token), floors };
        self.open.extend(cx.node.subscribe(cx.local, request).map(|(id, _)| id));
    }

    pub fn disconnect(&mut self) {
        self.open.clear();
    }

    /// Reads its subscriptions, so that they hold nothing back.
    pub fn drain(&mut self, cx: &mut Context) {
        for &subscription in &self.open {
            while cx.node.next_event(cx.local, subscription).is_some() {}
        }
    }

    /// The node that the untruth is about.
    fn pick_origin(&mut self, rng: &mut impl Rng, cx: &mut Context) -> NodeId {
        let origin = cx.team.everyone().iter().choose(rng).expect("a team has nodes");
        if origin == cx.me {
            self.has_misled = true;
            cx.observe(Observation::Misled(origin));
        }
        origin
    }
}

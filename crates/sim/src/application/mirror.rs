//! A subscriber that keeps a copy of the lasting `latest` values, as the manual shows. It stops after random events,
//! and resumes from its token alone.

use std::collections::BTreeSet;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_core::{Event, Start, Subscribe, SubscriptionId, Token};

use super::{Context, Versions, lasting_latest};
use crate::recorder::Path;

/// The share of events after which it stops.
const STOPS: f64 = 0.3;

pub struct Mirror {
    open: Option<SubscriptionId>,
    token: Token,
    pub versions: Versions,
    /// It stops once at each place, since what belongs together may come again whole.
    stops: BTreeSet<Vec<u64>>,
    rng: Pcg64Mcg,
}

impl Mirror {
    pub fn new(rng: Pcg64Mcg) -> Self {
        Self { open: None, token: Token::default(), versions: Versions::new(), stops: BTreeSet::new(), rng }
    }

    pub fn connect(&mut self, cx: &mut Context) {
        let (kinds, start) = (lasting_latest(cx.team).collect(), Start::Token(self.token.clone()));
        match cx.node.subscribe(cx.local, Subscribe { kinds, start, floors: Vec::new() }) {
            Ok((id, token)) => (self.open, self.token) = (Some(id), token),
            Err(refusal) => cx.fail(format!("refused a subscription: {refusal}")),
        }
    }

    pub fn disconnect(&mut self) {
        self.open = None;
    }

    /// Reads until the subscription runs dry.
    pub fn drain(&mut self, cx: &mut Context) {
        while let Some(subscription) = self.open
            && let Some(event) = cx.node.next_event(cx.local, subscription)
        {
            self.token.advance(&event);
            self.apply(event);
            if self.rng.random_bool(STOPS)
                && self.stops.insert(self.token.0.values().map(|mark| mark.seq).collect())
            {
                cx.recorder.count(Path::MirrorResumed);
                cx.node.unsubscribe(subscription);
                self.disconnect();
                self.connect(cx);
            }
        }
    }

    fn apply(&mut self, Event { place, record, deletion, .. }: Event) {
        if let Some(record) = record {
            self.versions.insert((place.kind, record.key, record.id.origin), record.version);
        } else if let Some(deletion) = deletion {
            self.versions.retain(|(kind, key, _), version| {
                (*kind, key) != (place.kind, &deletion.key) || *version >= deletion.version
            });
        }
    }
}

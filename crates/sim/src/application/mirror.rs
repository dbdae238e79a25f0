//! A subscriber that keeps a copy of the lasting `latest` values, as the manual shows. It stops after random events,
//! and resumes from its token alone. No value may come twice, unless a deletion of its key or a disk fault lies between.

use std::collections::BTreeSet;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_core::{Event, Start, Subscribe, SubscriptionId, Token};
use rille_types::prefix_in;

use super::{Context, Versions, lasting_latest};
use crate::recorder::Path;

/// The share of events after which it stops.
const STOPS: f64 = 0.3;

pub struct Mirror {
    open: Option<SubscriptionId>,
    token: Token,
    pub versions: Versions,
    /// Those that have come since the last deletion of their key, and since the node has last had the token start anew.
    recent: Versions,
    /// It stops once at each place, since what belongs together may come again whole.
    stops: BTreeSet<Vec<u64>>,
    rng: Pcg64Mcg,
}

impl Mirror {
    pub fn new(rng: Pcg64Mcg) -> Self {
        Self {
            open: None,
            token: Token::default(),
            versions: Versions::new(),
            recent: Versions::new(),
            stops: BTreeSet::new(),
            rng,
        }
    }

    pub fn connect(&mut self, cx: &mut Context) {
        let (kinds, start) = (lasting_latest(cx.team).collect(), Start::Token(self.token.clone()));
        match cx.node.subscribe(cx.local, Subscribe { kinds, start, floors: Vec::new() }) {
            Ok((id, token)) => {
                if !stamps(&token).eq(stamps(&self.token)) {
                    self.recent.clear();
                }
                (self.open, self.token) = (Some(id), token);
            }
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
            self.apply(event, cx);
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

    fn apply(&mut self, Event { place, record, deletion, .. }: Event, cx: &mut Context) {
        if let Some(record) = record {
            let slot = (place.kind, record.key, record.id.origin);
            if self.recent.insert(slot.clone(), record.version) == Some(record.version) {
                cx.fail(format!("a token got the value {:?} of {:?} twice", record.id, slot.1));
            }
            self.versions.insert(slot, record.version);
        } else if let Some(deletion) = deletion {
            self.recent.retain(|(kind, key, _), _| (*kind, key) != (place.kind, &deletion.key));
            let is_meant =
                |key: &str| prefix_in(&deletion.key).map_or(key == deletion.key, |it| key.starts_with(it));
            self.versions.retain(|(kind, key, _), version| {
                *kind != place.kind || !is_meant(key) || *version >= deletion.version
            });
        }
    }
}

/// The incarnations of the disk in which a token has read its types.
fn stamps(token: &Token) -> impl Iterator<Item = u64> {
    token.places().filter(|place| place.boot.to_u64() == 0).map(|place| place.seq)
}

//! A second subscriber, which starts in the middle of the run and resumes from its token.

use rille_check::Observation;
use rille_core::{Start, Subscribe, SubscriptionId, Token};
use rille_types::Policy;

use super::Context;
use crate::recorder::{self, Path};

#[derive(Default)]
pub struct Joiner {
    open: Option<SubscriptionId>,
    /// `None` until it has joined.
    token: Option<Token>,
}

impl Joiner {
    /// Subscribes from now on, in place of any earlier subscription.
    pub fn join(&mut self, cx: &mut Context) {
        if let Some(earlier) = self.open.take() {
            cx.node.unsubscribe(earlier);
        }
        cx.observe(Observation::Joined(cx.me));
        self.token = self.subscribe(Start::Now, cx);
    }

    pub fn connect(&mut self, cx: &mut Context) {
        if let Some(token) = self.token.clone() {
            self.subscribe(Start::Token(token), cx);
        }
    }

    pub fn disconnect(&mut self) {
        self.open = None;
    }

    fn subscribe(&mut self, start: Start, cx: &mut Context) -> Option<Token> {
        let kinds = cx.team.type_ids().filter(|kind| cx.team.types[kind.index()].policy != Policy::Latest);
        let request = Subscribe { kinds: kinds.collect(), start, floors: Vec::new() };
        let answer = cx.node.subscribe(cx.local, request);
        let (id, token) =
            answer.map_err(|refusal| cx.fail(format!("refused a subscription: {refusal}"))).ok()?;
        self.open = Some(id);
        Some(token)
    }

    /// Reads until the subscription runs dry.
    pub fn drain(&mut self, cx: &mut Context) {
        let (Some(subscription), Some(token)) = (self.open, &mut self.token) else { return };
        while let Some(event) = cx.node.next_event(cx.local, subscription) {
            token.advance(&event);
            cx.recorder.count(Path::EventForLateSubscriber);
            cx.observe(match event.record {
                Some(record) => Observation::JoinerGot { node: cx.me, record: recorder::record(record) },
                None => Observation::JoinerGap { node: cx.me, place: recorder::record_id(event.place) },
            });
        }
    }
}

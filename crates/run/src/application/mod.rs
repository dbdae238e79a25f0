//! The application that runs beside each node. It uses only the public API.

mod claims;
mod reads;
mod wants;
mod writes;

use std::cell::Cell;
use std::convert::Infallible;
use std::iter::Peekable;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rille_check::Phase;
use rille_client::{Client, Start, Subscription, Token};
use rille_scenario::{PlannedClaim, PlannedWrite, Scenario, TaskKeeper};
use rille_types::{NodeDir, NodeId, TypeId};
use tokio::sync::watch;

use crate::recorder::Recorder;

type Plan<T> = Peekable<Box<dyn Iterator<Item = T>>>;

fn plan<T>(steps: impl Iterator<Item = T> + 'static) -> Plan<T> {
    (Box::new(steps) as Box<dyn Iterator<Item = T>>).peekable()
}

/// One node's application, over all the node's boots.
pub(crate) struct Application<'a> {
    dir: NodeDir,
    session: Session<'a>,
    /// This boot's, once it is open.
    subscription: Option<Subscription>,
    /// Where the last boot's subscription ended.
    token: Token,
    tasks: TaskKeeper,
    writes: Plan<PlannedWrite>,
    claims: Plan<PlannedClaim>,
}

/// What the application's concurrent activities share.
struct Session<'a> {
    node: NodeId,
    scenario: &'a Scenario,
    recorder: &'a Recorder,
    client: Client,
    /// The `latest` key that was delivered last, to be read back.
    to_read: Cell<Option<(TypeId, String)>>,
}

/// A client that waits for its node, however long that takes to start. The checker judges the delay.
fn patient_client(dir: &NodeDir) -> Client {
    Client::new(dir.socket()).with_patience(Duration::MAX)
}

impl<'a> Application<'a> {
    pub fn new(scenario: &'a Scenario, recorder: &'a Recorder, node: NodeId, dir: &NodeDir) -> Self {
        Self {
            dir: dir.clone(),
            session: Session {
                node,
                scenario,
                recorder,
                client: patient_client(dir),
                to_read: Cell::new(None),
            },
            subscription: None,
            token: Token::default(),
            tasks: TaskKeeper::new(scenario, node),
            writes: plan(scenario.writes(node)),
            claims: plan(scenario.claims(node)),
        }
    }

    /// Runs for one boot of the node. Drop the future at the power cut, then call [`Self::power_cut`].
    /// An error is an answer that the API does not allow.
    pub async fn run(&mut self, awake: watch::Receiver<bool>) -> Result<Infallible> {
        let session = &self.session;
        if !session.scenario.readers().contains(session.node) {
            return std::future::pending().await;
        }
        // Each gets a waker of its own, so that a delivery polls only the subscription.
        let activities = [
            session.subscribe(&mut self.subscription, &self.token).boxed_local(),
            session.read_back().boxed_local(),
            session.want().boxed_local(),
            session.operate().boxed_local(),
            session.write(&mut self.writes).boxed_local(),
            session.claim(&mut self.tasks, &mut self.claims, awake).boxed_local(),
        ];
        FuturesUnordered::from_iter(activities).select_next_some().await
    }

    /// Drops its connections, and keeps what a careful application would have stored.
    pub fn power_cut(&mut self) -> Result<()> {
        if let Some(subscription) = self.subscription.take() {
            self.token = subscription.token().clone();
        }
        self.tasks.disconnected();
        // What fell due in the last instant is lost with the power, not made up for after the sleep.
        if let Some(now) = self.session.recorder.clock.running_for() {
            while self.writes.next_if(|write| write.at <= now).is_some() {}
            while self.claims.next_if(|claim| claim.at <= now).is_some() {}
        }
        let floors = self.session.client.save_floors();
        self.session.client = patient_client(&self.dir);
        Ok(self.session.client.restore_floors(&floors)?)
    }

    /// Forgets everything, after a power cut.
    pub fn wipe(&mut self) {
        self.token = Token::default();
        self.session.client = patient_client(&self.dir);
        self.tasks.wiped();
    }

    /// Saves the node's own history or backlog, before time 0.
    pub async fn save_stock(&self, phase: Phase) -> Result<()> {
        let Session { scenario, node, .. } = self.session;
        match phase {
            Phase::History => self.session.save_all(scenario.history(node), phase).await,
            _ => self.session.save_all(scenario.backlog(node), phase).await,
        }
    }

    /// Reads all that the node holds, so that the run does not begin with that.
    pub async fn read_stock(&mut self) -> Result<()> {
        let start = Start::Token(self.token.clone());
        let mut replay = self.session.client.replay(self.session.kinds(), start).await?;
        self.session.take_events(&mut replay).await?;
        self.token = replay.token().clone();
        Ok(())
    }
}

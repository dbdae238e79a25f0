//! Runs the flows of all topics, joins the ROS domain anew when that is needed, and stops without loss.

use std::collections::HashMap;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join, try_join_all};
use rille_client::{Client, Policy};
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::timeout;

use crate::backlog::Served;
use crate::clock::{self, Arrivals};
use crate::delivered::Delivered;
use crate::inbound;
use crate::outbound::Outbound;
use crate::ros::Ros;
use crate::routes::{Qos, Route};
use crate::state::State;

/// How long a stop waits for subscribers to acknowledge their messages, and then for the node to save the robot's.
const GRACE: Duration = Duration::from_secs(5);
/// How long a participant that must go waits for subscribers to acknowledge. It is short, as a program goes unheard meanwhile.
const PARTING: Duration = Duration::from_millis(500);
/// The bridge announces itself whenever it has run for so long, with a lease of 50 s.
const ANNOUNCEMENT: Duration = Duration::from_secs(10);
/// After pauses this long between two announcements, programs may have given the bridge up.
const LEASE_AT_RISK: Duration = Duration::from_secs(35);

pub struct Bridge {
    /// It waits out any restart of the node.
    pub client: Client,
    /// The node's name.
    pub me: String,
    /// The text of the bridge file.
    pub file: String,
    pub routes: Vec<Route>,
    pub state: State,
    pub domain: u16,
    pub distro: String,
    pub patience: Duration,
    /// Whoever holds it for writing knows that no `all` topic awaits an acknowledgement.
    pub turn: RwLock<()>,
    /// Tells the flows that their participant is about to go.
    pub parting: Notify,
    pub served: Served,
    /// Of each time-sensitive topic, from all teammates.
    pub delivered: HashMap<String, Delivered>,
    /// The node's last known boot.
    pub boots: watch::Sender<u64>,
}

impl Bridge {
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let mut stop = pin!(stop);
        let open = self.routes.iter().map(|route| Outbound::open(&self.client, route, &self.me, &self.state));
        let (outbound, ledgers): (Vec<_>, Vec<_>) = tokio::select! {
            opened = try_join_all(open) => opened?.into_iter().unzip(),
            () = &mut stop => return Ok(()),
        };
        let mut saving = pin!(try_join_all(outbound.iter().zip(ledgers).map(|(it, ledger)| it.save(ledger))));
        let arrivals = Arrivals::new();
        let (best_effort, reliable): (Vec<_>, Vec<_>) =
            outbound.iter().partition(|it| it.route.qos == Qos::BestEffort);
        let stopped = async {
            stop.await;
            self.parting.notify_waiters();
            timeout(GRACE, self.turn.write()).await
        };
        let outcome = tokio::select! {
            biased;
            failure = self.carry_reliably(&reliable, &arrivals) => failure,
            failure = self.listen_best_effort(&best_effort, &arrivals) => failure,
            failure = &mut saving, if !outbound.is_empty() => return failure.map(drop),
            failure = self.note_deliveries() => failure,
            // Last, so that what DDS has acknowledged is in the outboxes.
            _turn = stopped => Ok(()),
        };
        join_all(self.delivered.values().map(Delivered::store)).await;
        tokio::select! {
            _ = timeout(GRACE, join_all(outbound.iter().map(Outbound::emptied))) => {}
            failure = saving => drop(failure?),
        }
        outbound.iter().for_each(Outbound::abandon);
        outcome
    }

    /// Stores how far the time-sensitive `all` topics have got, without holding them up. Never returns.
    ///
    /// The others are stored only at a stop, since poses would keep the disk busy.
    async fn note_deliveries(&self) -> Result<()> {
        let routes = self.routes.iter().filter(|route| route.policy == Policy::All);
        let topics = routes.filter_map(|route| self.delivered.get(&route.topic));
        join_all(topics.map(Delivered::keep_stored)).await;
        pending().await
    }

    /// Runs the participant of all but the best-effort subscriptions. Returns only with an error.
    async fn carry_reliably(&self, outbound: &[&Outbound<'_>], arrivals: &Arrivals) -> Result<()> {
        loop {
            let ros = self.join(&self.distro)?;
            let parted = async {
                let cause = given_up(&ros, arrivals).await;
                self.parting.notify_waiters();
                drop(timeout(PARTING, self.turn.write()).await);
                cause
            };
            let cause = tokio::select! {
                failure = try_join(listen(&ros, outbound, arrivals), inbound::carry(self, &ros)) => return failure.map(drop),
                cause = parted => cause?,
            };
            tracing::warn!("{cause}, so the bridge joins the domain anew");
        }
    }

    /// After a step back of the wall clock, RustDDS withholds best-effort messages for as long, unless the participant is
    /// new. So they have one of their own, whose end costs the other topics nothing. Returns only with an error.
    async fn listen_best_effort(&self, outbound: &[&Outbound<'_>], arrivals: &Arrivals) -> Result<()> {
        if outbound.is_empty() {
            return pending().await;
        }
        loop {
            let ros = self.join("")?;
            let cause = tokio::select! {
                biased;
                () = clock::stepped_back() => "the clock was set back",
                cause = given_up(&ros, arrivals) => cause?,
                failure = listen(&ros, outbound, arrivals) => return failure,
            };
            tracing::warn!("{cause}, so the bridge subscribes to best-effort topics anew");
        }
    }

    fn join(&self, distro: &str) -> Result<Ros> {
        Ros::join(self.domain, distro).context("cannot join the ROS domain")
    }
}

async fn listen(ros: &Ros, outbound: &[&Outbound<'_>], arrivals: &Arrivals) -> Result<()> {
    try_join_all(outbound.iter().map(|it| it.listen(ros, arrivals))).await.map(drop)
}

/// Returns, with the cause, once the participant and a program may have given each other up.
async fn given_up(ros: &Ros, arrivals: &Arrivals) -> Result<&'static str> {
    tokio::select! {
        found = ros.watch() => found.map(|()| "a ROS program was silent for longer than its lease"),
        () = arrivals.paused_for(LEASE_AT_RISK, ANNOUNCEMENT) => Ok("the bridge was paused for most of its lease"),
    }
}

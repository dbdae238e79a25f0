//! Runs the flows of all topics, and stops without loss.

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::pending;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::{join_all, try_join, try_join_all, try_join3};
use itertools::Itertools;
use rille_client::{Client, Policy};
use tokio::sync::{Notify, RwLock, RwLockWriteGuard, watch};
use tokio::time::{sleep, timeout};

use crate::clock::Arrivals;
use crate::delivered::Delivered;
use crate::inbound;
use crate::outbound::Outbound;
use crate::owner::Owner;
use crate::ros::{DISCOVERY, Ros};
use crate::routes::Route;
use crate::shared_memory;
use crate::shares::Shares;
use crate::spooler::Spooler;
use crate::state::State;

/// How long a stop waits for subscribers to acknowledge their messages, and then for the node to save the robot's.
const GRACE: Duration = Duration::from_secs(5);
/// A former ROS node listens on for this many times [`DISCOVERY`]. That is the 20 s after which a silent program is given up.
const HAND_OVER_ROUNDS: u32 = 5;

pub struct Bridge {
    /// It waits out any restart of the node.
    pub client: Client,
    /// The node's name.
    pub me: String,
    /// The text of the bridge file.
    pub file: String,
    pub routes: Vec<Route>,
    pub state: State,
    pub owner: Owner,
    pub patience: Option<Duration>,
    /// Whoever holds it for writing knows that no `all` topic awaits an acknowledgement.
    pub turn: RwLock<()>,
    /// Tells the flows that the bridge is about to stop, or to join ROS anew.
    pub parting: Notify,
    /// Of each time-sensitive topic, from all teammates.
    pub delivered: HashMap<String, Delivered>,
    /// The node's last known boot.
    pub boots: watch::Sender<u64>,
}

/// Why a run ends.
#[derive(PartialEq)]
pub enum End {
    Stop,
    /// Another run follows, with other routes.
    Anew,
}

impl Bridge {
    /// Returns the ROS node if another run is to follow. Its subscriptions lose nothing meanwhile.
    pub async fn run(&self, ros: Rc<Ros>, stop: impl Future<Output = End>) -> Result<Option<Rc<Ros>>> {
        let mut stop = pin!(stop);
        let rates = self.routes.iter().filter_map(|route| Some((&route.kind, route.max_rate.get()?)));
        let shares: HashMap<_, _> =
            rates.map(|(kind, rate)| (kind, RefCell::new(Shares::new(rate)))).collect();
        let routes = self.routes.iter().filter(|route| ros.can_carry(route));
        let open = async {
            // In one order, or two bridges could each wait for the other.
            let mut spoolers = Vec::new();
            for route in routes.sorted_by_key(|route| &route.topic) {
                spoolers.push((route, Spooler::open(route, &self.state).await?));
            }
            // The state is read only now, as a bridge that had a spool has gone on changing it.
            self.delivered.values().for_each(Delivered::reload);
            try_join_all(
                spoolers
                    .into_iter()
                    .map(|(route, spooler)| Outbound::open(self, route, spooler, shares.get(&route.kind))),
            )
            .await
        };
        let (outbound, ledgers): (Vec<_>, Vec<_>) = tokio::select! {
                   opened = open => opened?.into_iter().unzip(),
                   end = &mut stop => {
        ros.keep_subscriptions();
        return Ok((end == End::Anew).then_some(ros));
        }
               };
        let mut saving = pin!(try_join_all(outbound.iter().zip(ledgers).map(|(it, ledger)| it.save(ledger))));
        let arrivals = Arrivals::new();
        let (present, mut kept) = (RefCell::default(), None);
        let stopped = async {
            let (end, turn) = (stop.await, self.part().await);
            kept = Weak::upgrade(&present.borrow())
                .filter(|_| end == End::Anew)
                .inspect(|ros: &Rc<Ros>| ros.keep_subscriptions());
            turn
        };
        let outcome = tokio::select! {
            biased;
            () = shared_memory::keep_reachable() => Ok(()),
            () = arrivals.keep_watch() => Ok(()),
            failure = self.carry(ros, &present, &outbound, &arrivals) => failure,
            failure = &mut saving, if !outbound.is_empty() => return failure.map(|_| None),
            failure = self.note_deliveries() => failure,
            () = self.owner.keep_noted() => Ok(()),
            // Last, so that what DDS has acknowledged is in the outboxes.
            _turn = stopped => Ok(()),
        };
        let leaving = async {
            join_all(self.delivered.values().map(Delivered::store)).await;
            join_all(outbound.iter().map(Outbound::finish)).await;
            let _ = timeout(GRACE, join_all(outbound.iter().map(Outbound::emptied))).await;
            join_all(outbound.iter().map(Outbound::spooled)).await;
            join_all(outbound.iter().map(Outbound::store_marks)).await;
            self.owner.note().await;
        };
        tokio::select! {
            () = leaving => {}
            failure = saving => drop(failure?),
        }
        outbound.iter().for_each(Outbound::abandon);
        outcome.map(|()| kept)
    }

    /// Lets the batches that are under way be acknowledged. No other begins while the result is held.
    async fn part(&self) -> Option<RwLockWriteGuard<'_, ()>> {
        self.parting.notify_waiters();
        timeout(GRACE, self.turn.write()).await.ok()
    }

    /// Runs the flows that need a ROS node, on this one and then on each successor, which is noted as the `present` one. Returns only
    /// with an error.
    async fn carry(
        &self,
        mut ros: Rc<Ros>,
        present: &RefCell<Weak<Ros>>,
        outbound: &[Outbound<'_>],
        arrivals: &Arrivals,
    ) -> Result<()> {
        let listen = async |ros: Rc<Ros>| {
            try_join(ros.watch(), try_join_all(outbound.iter().map(|it| it.listen(&ros, arrivals)))).await
        };
        let mut former = None;
        loop {
            present.replace(Rc::downgrade(&ros));
            let mut listening = Box::pin(listen(ros.clone()));
            let handing_over = async {
                let Some(former) = former else { return Ok(()) };
                tokio::select! {
                    biased;
                    failure = former => Result::map(failure, drop),
                    () = hand_over(outbound) => Ok(()),
                }
            };
            tokio::select! {
                // A pause must be known before anything is published after it.
                biased;
                () = ros.given_up() => {}
                failure = ros.intruder(&self.routes) => {
                    drop(listening);
                    tracing::error!("the bridge stops, as {failure}");
                    ros.linger(&self.routes).await;
                    return Err(failure);
                }
                _turn = ros.deaf(&self.routes).then(|()| self.part()) => {}
                _turn = ros.half_blind().then(|()| self.part()) => {}
                failure = try_join3(handing_over, &mut listening, inbound::carry(self, &ros)) => return failure.map(drop),
            }
            outbound.iter().for_each(|it| it.hand_over(true));
            (ros, former) = (Rc::new(ros.successor(&self.routes)?), Some(listening));
        }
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
}

/// Lasts until the robot's programs have found the new ROS node. Some find the former one first, and others later or never.
async fn hand_over(outbound: &[Outbound<'_>]) {
    for round in 1..=HAND_OVER_ROUNDS {
        sleep(DISCOVERY).await;
        outbound.iter().for_each(|it| it.hand_over(round < HAND_OVER_ROUNDS));
    }
}

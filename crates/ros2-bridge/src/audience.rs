//! Which programs subscribe to a teammate's topic, noted so that the bridge can wait for them after a restart or a pause.
//!
//! The middleware keeps messages for a volatile subscriber only from the moment the bridge has found it. No time is sure to be
//! enough for that, as the program may be busy. So the bridge knows that it has found them all only by knowing who they are.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use rille_client::Policy;
use tokio::time::{Instant, sleep, timeout_at};

use crate::rcl::{Endpoint, Profile};
use crate::ros::{EXPIRING, Partners, Ros, Subscribers};
use crate::routes::Route;
use crate::state::{State, StateFile};

/// How long it waits for them. It is the longest default lease, Fast DDS's, after which a running bridge gives them up too.
pub const LEASE: Duration = Duration::from_secs(20);

/// How many subscribers each [`program`] has.
type Programs = BTreeMap<String, usize>;

pub struct Audience<'a> {
    pub ros: &'a Ros,
    pub route: &'a Route,
    /// The teammate.
    pub origin: &'a str,
    pub topic: &'a str,
    /// Those that were there when the newest value was published.
    pub served: RefCell<Subscribers>,
    /// Those that are known to get the newest value after those of the other places.
    /// There is no such set if any subscriber may get an older one last.
    pub in_order: RefCell<Option<Subscribers>>,
    file: StateFile,
    /// The [count of pauses](Ros::pauses) at which nobody was missing.
    back_at: Cell<Option<u64>>,
}

impl<'a> Audience<'a> {
    pub fn new(ros: &'a Ros, route: &'a Route, origin: &'a str, topic: &'a str, state: &State) -> Self {
        Self {
            ros,
            route,
            origin,
            topic,
            served: RefCell::default(),
            in_order: Some(Subscribers::new()).into(),
            file: state.file(topic, "audience"),
            back_at: Cell::default(),
        }
    }

    /// Whether the subscribers from before the start or the last pause have all been found, or given up. That counts as a change of the graph.
    pub fn is_back(&self) -> bool {
        self.back_at.get() == Some(self.ros.pauses())
    }

    /// There are none without the message's package.
    pub fn subscribers(&self) -> Partners {
        if self.ros.can_carry(self.route) {
            self.ros.subscribers(self.topic, self.route)
        } else {
            Partners::default()
        }
    }

    /// A transient-local subscriber gets a current value however late it is found.
    fn can_miss(&self, subscriber: &Endpoint) -> bool {
        self.route.policy == Policy::All || subscriber.qos.durability != Profile::TRANSIENT_LOCAL
    }

    /// Keeps the note up to date, and has the log name an unsuitable subscriber at once. Never returns.
    pub async fn follow(&self) {
        let mut noted: Programs = self.file.load();
        let (mut missing, mut deadline, mut pauses) =
            (noted.clone(), Instant::now() + LEASE, self.ros.pauses());
        loop {
            while std::mem::replace(&mut pauses, self.ros.pauses()) != pauses {
                sleep(EXPIRING).await;
                (missing, deadline) = (noted.clone(), Instant::now() + LEASE);
            }
            let changed = self.ros.next_change();
            let mut programs = Programs::new();
            for subscriber in self.subscribers().values().filter(|it| self.can_miss(it)) {
                *programs
                    .entry(program(subscriber.node.as_deref().unwrap_or_default()).into())
                    .or_default() += 1;
            }
            missing.retain(|name, count| programs.get(name) < Some(count) && Instant::now() < deadline);
            if missing.is_empty() && self.back_at.replace(Some(pauses)) != Some(pauses) {
                self.ros.look_again();
            }
            programs.extend(missing.clone());
            if programs != noted {
                noted = programs;
                self.file.store(&noted).await;
            }
            if missing.is_empty() {
                changed.await;
            } else {
                let _ = timeout_at(deadline, changed).await;
            }
        }
    }
}

/// A node's name, without the process id or address that some end in. So a program that was started anew is its own successor.
fn program(node: &str) -> &str {
    match node.rsplit_once('_') {
        Some((name, end)) if end.chars().all(|it| it.is_ascii_hexdigit()) => name,
        _ => node,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_has_the_same_name_in_each_run() {
        assert_eq!(program("/_ros2cli_4711"), "/_ros2cli");
        assert_eq!(program("/transform_listener_impl_aaab0c3e52f0"), "/transform_listener_impl");
        assert_eq!(program("/rover_1/map_server"), "/rover_1/map_server");
    }
}

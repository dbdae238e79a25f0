//! A frame's way from a node, through its radio's queue and the air, to its listeners.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_types::{NodeId, NodeSet, Time};

use crate::access::{Arbiter, Medium, NEVER_NS, arbiter};
use crate::links::Links;
use crate::queues::Queues;
use crate::routing::Journey;
use crate::shaper::Bucket;
use crate::{Mischief, Routing, Settings, Shaper, Speed};

/// What a node gives to its radio.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame<Tag> {
    /// The sender.
    pub from: NodeId,
    /// The addressee, or `None` for a broadcast.
    pub to: Option<NodeId>,
    /// The UDP payload.
    pub payload: Vec<u8>,
    /// Comes back with each event, for the caller's accounts.
    pub tag: Tag,
}

impl<Tag> Frame<Tag> {
    /// Those of `nodes` that it is meant for.
    pub(crate) fn addressed_among(&self, nodes: NodeSet) -> NodeSet {
        self.to.map_or(nodes, |addressee| nodes & NodeSet::of(addressee))
    }
}

/// Why a frame never reached the queue. For the caller's accounts: a node must not be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    /// The sender has no power.
    NoPower,
    /// The packet is larger than the MTU.
    Oversized,
    /// The channel does not carry broadcast.
    NoBroadcast,
    /// The sender's queue is full, or has no room for all copies of a flood.
    QueueFull,
}

/// What comes out of the channel.
#[derive(Clone, Debug, PartialEq)]
pub enum Event<Tag> {
    /// A frame has left the air. Give it to the nodes in [`Transmission::delivered`].
    Sent(Transmission<Tag>),
    /// A frame that latency, jitter or [`Mischief`] held back has arrived. It costs no airtime.
    Straggler {
        /// The listener, which has power.
        to: NodeId,
        /// The frame.
        frame: Arc<Frame<Tag>>,
    },
}

/// One use of the channel. Each hop is one, and each try of a unicast hop.
#[derive(Clone, Debug, PartialEq)]
pub struct Transmission<Tag> {
    /// The frame, as its node sent it.
    pub frame: Arc<Frame<Tag>>,
    /// When it left the air.
    pub end: Time,
    /// How long it held the channel.
    pub airtime: Duration,
    /// The part of that which does not depend on its size.
    pub overhead: Duration,
    /// The nodes that would have heard it, but for collisions and loss.
    pub listeners: NodeSet,
    /// Those that missed it because of another frame.
    pub collided: NodeSet,
    /// Those whose radio received it.
    pub heard: NodeSet,
    /// Those of them that have had it from another hop, or from its node.
    pub had: NodeSet,
    /// Those that get it now. The others get it later, have had it already, or only forward it.
    pub delivered: NodeSet,
    /// Zero for the first try.
    pub retry: u32,
    /// The next hops that found their radios' queues full.
    pub forwarders_drops: u32,
    pub(crate) journey: Option<Arc<Journey<Tag>>>,
}

struct Straggler<Tag> {
    to: NodeId,
    frame: Arc<Frame<Tag>>,
    /// Whether it has passed the listener's shaper.
    is_shaped: bool,
}

/// The channel that a team shares. At first everybody has power and hears everybody.
///
/// Give inputs in order of time. Call [`poll`](Self::poll) until it gives `None` whenever
/// [`poll_at`](Self::poll_at) is reached. The channel keeps its own clock, so a late poll delays frames but
/// costs no capacity. Who hears a frame is decided as it ends.
pub struct Channel<Tag> {
    medium: Medium<Tag>,
    arbiter: Box<dyn Arbiter<Tag>>,
    sent: VecDeque<Transmission<Tag>>,
    /// By time of arrival, then order of insertion.
    stragglers: BTreeMap<(Time, u64), Straggler<Tag>>,
    stragglers_made: u64,
    /// For each listener, when the last frame that it heard arrives. Jitter lets no later one pass it.
    last_arrival: Vec<Time>,
    /// The nodes whose frames take longer, in both directions, and by how much.
    detours: BTreeMap<NodeId, Duration>,
    /// The shapers of the frames that leave a node, and of those that arrive at one.
    uplinks: BTreeMap<NodeId, Bucket>,
    downlinks: BTreeMap<NodeId, Bucket>,
}

impl<Tag: Clone + Send + Sync + 'static> Channel<Tag> {
    /// A quiet channel for `nodes` nodes.
    pub fn new(nodes: usize, settings: Settings, seed: u64) -> Self {
        let mut medium = Medium {
            settings,
            links: Links::new(nodes, settings.loss, settings.loss_burst),
            queues: Queues::new(nodes),
            speeds: BTreeMap::new(),
            rng: Pcg64Mcg::seed_from_u64(seed),
        };
        Self {
            arbiter: arbiter(nodes, &mut medium),
            medium,
            sent: VecDeque::new(),
            stragglers: BTreeMap::new(),
            stragglers_made: 0,
            last_arrival: vec![Time::ZERO; nodes],
            detours: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            downlinks: BTreeMap::new(),
        }
    }

    /// Puts a shaper between some nodes and the channel, in place of any that they had in that direction.
    pub fn add_shaper(&mut self, shaper: Shaper) {
        self.uplinks.extend(shaper.from.iter().map(|node| (node, Bucket::new(shaper))));
        self.downlinks.extend(shaper.to.iter().map(|node| (node, Bucket::new(shaper))));
    }

    /// Says which nodes are in range of `from`. The other direction is not changed.
    pub fn set_reach(&mut self, now: Time, from: NodeId, listeners: NodeSet) {
        self.advance(now);
        self.medium.links.reach[from.index()] = listeners;
    }

    /// Sets the mean loss of one direction of a link.
    pub fn set_loss(&mut self, now: Time, from: NodeId, to: NodeId, loss: f64) {
        self.advance(now);
        self.medium.links.set_loss(from, to, loss);
    }

    /// Sets the real rate, which is above zero, from the next frame on.
    pub fn set_rate(&mut self, now: Time, rate_bps: u64) {
        self.advance(now);
        self.medium.settings.rate_bps = rate_bps;
    }

    /// Gives the unicast frames between these pairs a speed of their own, from the next frame on. All other links have
    /// the channel's again.
    pub fn set_speeds(&mut self, now: Time, links: &[([NodeId; 2], Speed)]) {
        self.advance(now);
        let directions =
            |&([one, other], speed): &([NodeId; 2], Speed)| [((one, other), speed), ((other, one), speed)];
        self.medium.speeds = links.iter().flat_map(directions).collect();
    }

    /// Makes the frames to and from `node` take longer than the others, or ends that.
    pub fn set_detour(&mut self, now: Time, node: NodeId, detour: Option<Duration>) {
        self.advance(now);
        self.detours.remove(&node);
        self.detours.extend(detour.map(|detour| (node, detour)));
    }

    /// Switches a node's radio on or off. Off empties its queue.
    pub fn set_power(&mut self, now: Time, node: NodeId, on: bool) {
        self.advance(now);
        if on {
            self.medium.links.powered.insert(node);
        } else {
            self.medium.links.powered.remove(node);
            self.medium.queues.clear(node);
            self.arbiter.abort(node);
        }
    }

    /// Puts a frame in its sender's queue.
    pub fn send(&mut self, now: Time, frame: Frame<Tag>) -> Result<(), Dropped> {
        self.advance(now);
        let (from, settings) = (frame.from, self.medium.settings);
        if !self.medium.links.powered.contains(from) {
            return Err(Dropped::NoPower);
        } else if settings.packet_bytes(&frame.payload) > settings.mtu {
            return Err(Dropped::Oversized);
        } else if frame.to.is_none() && !settings.broadcast {
            return Err(Dropped::NoBroadcast);
        } else if self.queue_depth(from) >= settings.queue_frames {
            return Err(Dropped::QueueFull);
        }
        let ready = now + self.up_to(settings.send_jitter);
        let mut drops = 0;
        match settings.routing {
            Routing::None => self.medium.queues.push(frame, nanos(ready), None),
            _ => drops = self.medium.start_journey(frame, nanos(ready)),
        }
        self.arbiter.queued(nanos(now), from, &mut self.medium);
        if drops == 0 { Ok(()) } else { Err(Dropped::QueueFull) }
    }

    /// The frames that a node's radio holds, counting one that is on the air and those on their way to it.
    pub fn queue_depth(&self, node: NodeId) -> usize {
        self.medium.queues.depth(node)
    }

    /// No event is due before this, unless more is sent. [`Time::NEVER`] if none is coming.
    pub fn poll_at(&self) -> Time {
        let on_air = || micros(self.arbiter.earliest_end_ns(&self.medium));
        let straggler = self.stragglers.first_key_value().map_or(Time::NEVER, |(&(due, _), _)| due);
        self.sent.front().map_or_else(on_air, |sent| sent.end).min(straggler)
    }

    /// Nobody hears anything before this, whatever is sent from `now` on, unless the reach or a speed changes.
    pub fn unheard_until(&self, now: Time) -> Time {
        if self.holds_nothing() && self.medium.links.reach.iter().all(|to| to.is_empty()) {
            return Time::NEVER;
        }
        let new_end = micros(self.arbiter.earliest_new_end_ns(nanos(now), &self.medium));
        self.poll_at().min(new_end.max(Time(now.0 + 1)))
    }

    /// The frame of the next event and who will get it, if that is certain while nothing but sending happens.
    pub fn foresee(&self) -> Option<(&Arc<Frame<Tag>>, NodeSet)> {
        let is_one_hop = self.medium.settings.routing == Routing::None;
        self.arbiter
            .foresee(&self.medium)
            .filter(|_| is_one_hop && self.holds_nothing() && self.delivers_at_once())
    }

    /// The next event that is due.
    pub fn poll(&mut self, now: Time) -> Option<Event<Tag>> {
        self.advance(now);
        if let Some(sent) = self.sent.pop_front() {
            return Some(Event::Sent(sent));
        }
        loop {
            let ((due, _), Straggler { to, frame, is_shaped }) =
                self.stragglers.first_entry().filter(|held| held.key().0 <= now)?.remove_entry();
            if let Some(bucket) = self.downlinks.get_mut(&to).filter(|_| !is_shaped) {
                if let Some(due) = bucket.pass(due, self.medium.settings.packet_bytes(&frame.payload)) {
                    self.hold_until(due, Straggler { to, frame, is_shaped: true });
                }
            } else if self.medium.links.powered.contains(to) {
                return Some(Event::Straggler { to, frame });
            }
        }
    }

    fn holds_nothing(&self) -> bool {
        self.sent.is_empty() && self.stragglers.is_empty()
    }

    fn delivers_at_once(&self) -> bool {
        let Settings { latency, jitter, mischief, .. } = self.medium.settings;
        (latency + jitter).is_zero()
            && mischief == Mischief::default()
            && self.detours.is_empty()
            && !self.has_shapers()
    }

    fn has_shapers(&self) -> bool {
        !self.uplinks.is_empty() || !self.downlinks.is_empty()
    }

    fn advance(&mut self, now: Time) {
        while let Some(mut sent) = self.arbiter.advance(nanos(now), &mut self.medium) {
            let end_ns = nanos(sent.end);
            for forwarder in self.medium.forward(&mut sent, end_ns).iter() {
                self.arbiter.queued(end_ns, forwarder, &mut self.medium);
            }
            if !self.delivers_at_once() {
                let bytes = self.medium.settings.packet_bytes(&sent.frame.payload);
                let uplink = self.uplinks.get_mut(&sent.frame.from);
                let passed_at = uplink.map_or(Some(sent.end), |bucket| bucket.pass(sent.end, bytes));
                let on_time =
                    |&to: &NodeId| passed_at.is_some_and(|at| !self.hold_back(sent.end, at, to, &sent.frame));
                sent.delivered = sent.delivered.iter().filter(on_time).collect();
            }
            self.sent.push_back(sent);
        }
    }

    /// Delays a frame that has passed its sender's shaper by then, and makes mischief for one listener. Returns whether the frame itself was held back.
    fn hold_back(&mut self, now: Time, passed_at: Time, to: NodeId, frame: &Arc<Frame<Tag>>) -> bool {
        let Settings { latency, jitter, mischief, .. } = self.medium.settings;
        let due = (now + latency + self.up_to(jitter)).max(self.last_arrival[to.index()]);
        self.last_arrival[to.index()] = due;
        let detour: Duration = [frame.from, to].iter().filter_map(|end| self.detours.get(end)).sum();
        let due = due + detour + (passed_at - now);
        let mut by_chance = |chance: f64, limit: Duration| {
            (self.medium.rng.random::<f64>() < chance).then(|| due + limit.mul_f64(self.medium.rng.random()))
        };
        let copy = by_chance(mischief.duplicate, mischief.delay_by);
        let held = by_chance(mischief.delay, mischief.delay_by)
            .or_else(|| by_chance(mischief.reorder, mischief.reorder_by))
            .or((!(latency + jitter + detour).is_zero() || self.has_shapers()).then_some(due));
        for due in copy.into_iter().chain(held) {
            self.hold_until(due, Straggler { to, frame: frame.clone(), is_shaped: false });
        }
        held.is_some()
    }

    fn hold_until(&mut self, due: Time, straggler: Straggler<Tag>) {
        self.stragglers.insert((due, self.stragglers_made), straggler);
        self.stragglers_made += 1;
    }

    /// A uniform wait.
    fn up_to(&mut self, limit: Duration) -> Duration {
        if limit.is_zero() { limit } else { limit.mul_f64(self.medium.rng.random()) }
    }
}

fn nanos(time: Time) -> u64 {
    time.0.saturating_mul(1000).min(NEVER_NS - 1)
}

fn micros(time_ns: u64) -> Time {
    if time_ns == NEVER_NS { Time::NEVER } else { Time(time_ns.div_ceil(1000)) }
}

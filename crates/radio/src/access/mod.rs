//! The ways in which radios share the air. Time is in nanoseconds here, so that rounding does not cost a fast
//! channel capacity.

mod carrier_sense;
mod duplex;
mod on_air;
mod one_at_a_time;

use std::collections::BTreeMap;
use std::sync::Arc;

use rand_pcg::Pcg64Mcg;
use rille_types::{NodeId, NodeSet};

use self::carrier_sense::CarrierSense;
use self::duplex::Duplex;
use self::one_at_a_time::OneAtATime;
use crate::links::Links;
use crate::queues::Queues;
use crate::{Access, Frame, Settings, Speed, Transmission};

/// A time that never comes.
pub(crate) const NEVER_NS: u64 = u64::MAX;

/// What each way of sharing works on.
pub(crate) struct Medium<Tag> {
    pub settings: Settings,
    pub links: Links,
    pub queues: Queues<Tag>,
    /// By sender and addressee, where it is not the channel's.
    pub speeds: BTreeMap<(NodeId, NodeId), Speed>,
    pub rng: Pcg64Mcg,
}

impl<Tag> Medium<Tag> {
    pub fn speed_of(&self, frame: &Frame<Tag>) -> Speed {
        frame.to.map_or(self.settings.speed(), |to| self.speed_of_link(frame.from, to))
    }

    pub fn speed_of_link(&self, from: NodeId, to: NodeId) -> Speed {
        self.speeds.get(&(from, to)).copied().unwrap_or(self.settings.speed())
    }

    /// The least that `time_ns` gives for any speed that a frame can have.
    pub fn least_ns(&self, time_ns: impl Fn(Speed) -> u64) -> u64 {
        self.speeds.values().map(|speed| time_ns(*speed)).fold(time_ns(self.settings.speed()), u64::min)
    }

    /// The airtime of the shortest frame that there can be, where nothing contends.
    pub fn least_airtime_ns(&self) -> u64 {
        self.least_ns(|speed| speed.airtime_ns(self.settings.header_bytes))
    }
}

/// Decides who sends when, and who hears it. A frame stays in its queue until its last try is over.
pub(crate) trait Arbiter<Tag>: Send {
    /// A frame has been put in the queue of `node`.
    fn queued(&mut self, now_ns: u64, node: NodeId, medium: &mut Medium<Tag>);

    /// `node` has lost power and its queue. Nobody hears what it is sending, but the air stays busy.
    fn abort(&mut self, node: NodeId);

    /// Plays up to the next frame that leaves the air by `now_ns`, or else up to `now_ns`.
    fn advance(&mut self, now_ns: u64, medium: &mut Medium<Tag>) -> Option<Transmission<Tag>>;

    /// No frame that is queued or on the air leaves it before this.
    fn earliest_end_ns(&self, medium: &Medium<Tag>) -> u64;

    /// No frame that is yet to be queued leaves the air before this.
    fn earliest_new_end_ns(&self, now_ns: u64, medium: &Medium<Tag>) -> u64;

    /// The next frame to leave the air and who will hear it, if sending cannot change that.
    fn foresee(&self, _medium: &Medium<Tag>) -> Option<(&Arc<Frame<Tag>>, NodeSet)> {
        None
    }
}

pub(crate) fn arbiter<Tag: Send + Sync + 'static>(
    nodes: usize,
    medium: &mut Medium<Tag>,
) -> Box<dyn Arbiter<Tag>> {
    match medium.settings.access {
        Access::Queue => Box::new(OneAtATime::new()),
        Access::Duplex => Box::new(Duplex::new()),
        Access::CarrierSense => Box::new(CarrierSense::new(nodes, medium)),
    }
}

//! A scenario's channels, which follow its timeline. The simulator and the emulated radio both play these.

use std::sync::Arc;

use rille_radio::{Channel, Dropped, Event, Frame};
use rille_types::{NodeId, NodeSet, Time};

use crate::{Change, RadioSpec, Scenario, Trouble};

/// For each radio and node, the nodes that its frames can reach.
#[derive(Clone, PartialEq)]
pub struct Reach(pub Vec<Vec<NodeSet>>);

impl Reach {
    /// Every link is down.
    pub fn new(scenario: &Scenario) -> Self {
        Self(vec![vec![NodeSet::EMPTY; scenario.nodes.len()]; scenario.radios.len()])
    }

    /// Takes any change, of which only those of links count.
    pub fn apply(&mut self, change: Change) {
        if let Change::Link { radio, from, to, loss } = change {
            let reach = &mut self.0[radio][from.index()];
            if loss.is_some() { reach.insert(to) } else { reach.remove(to) }
        }
    }
}

/// All channels of a team. The calls are those of a [`Channel`].
pub struct Radios<Tag> {
    radios: Vec<Radio<Tag>>,
    reach: Reach,
}

struct Radio<Tag> {
    spec: RadioSpec,
    channel: Channel<Tag>,
    /// The entry of its topology whose `mtu` and `block_broadcast` apply. None does while the team settles.
    entry: Option<usize>,
}

impl<Tag: Clone + Send + Sync + 'static> Radios<Tag> {
    /// Every link is down.
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        let radio = |(spec, index): (&RadioSpec, u64)| {
            let mut channel = Channel::new(scenario.nodes.len(), spec.settings, seed ^ index << 32);
            scenario.node_ids().for_each(|node| channel.set_reach(Time::ZERO, node, NodeSet::EMPTY));
            spec.shapers.iter().for_each(|shaper| channel.add_shaper(*shaper));
            Radio { spec: spec.clone(), channel, entry: None }
        };
        Self { radios: scenario.radios.iter().zip(0..).map(radio).collect(), reach: Reach::new(scenario) }
    }

    /// The links that are up.
    pub fn reach(&self) -> &Reach {
        &self.reach
    }

    /// Takes any change of the timeline. Power is left to [`set_power`](Self::set_power).
    pub fn apply(&mut self, now: Time, change: Change) {
        self.reach.apply(change);
        match change {
            Change::Link { radio, from, to, loss } => {
                let channel = &mut self.radios[radio].channel;
                loss.into_iter().for_each(|loss| channel.set_loss(now, from, to, loss));
                channel.set_reach(now, from, self.reach.0[radio][from.index()]);
            }
            Change::Topology { radio, entry } => {
                let radio = &mut self.radios[radio];
                let topology = &radio.spec.topology[entry];
                topology.rate_bps.into_iter().for_each(|rate_bps| radio.channel.set_rate(now, rate_bps));
                radio.channel.set_speeds(now, &topology.speeds);
                radio.entry = Some(entry);
            }
            Change::Trouble(node, Trouble::Detour(by)) => {
                self.radios[0].channel.set_detour(now, node, Some(by))
            }
            Change::TroubleOver(node, Trouble::Detour(_)) => {
                self.radios[0].channel.set_detour(now, node, None)
            }
            Change::End => self.radios.iter_mut().for_each(|radio| radio.entry = None),
            _ => {}
        }
    }

    /// Switches all radios of a node on or off.
    pub fn set_power(&mut self, now: Time, node: NodeId, on: bool) {
        self.radios.iter_mut().for_each(|radio| radio.channel.set_power(now, node, on));
    }

    /// Gives a frame to a radio, if the team has that one. Returns false if its queue was full.
    pub fn send(&mut self, now: Time, radio: usize, frame: Frame<Tag>) -> bool {
        let radio = self.radios.get_mut(radio).filter(|radio| !radio.swallows(&frame));
        radio.is_none_or(|radio| radio.channel.send(now, frame) != Err(Dropped::QueueFull))
    }

    /// No event is due before this, unless more is sent.
    pub fn poll_at(&self) -> Time {
        self.radios.iter().map(|radio| radio.channel.poll_at()).fold(Time::NEVER, Time::min)
    }

    /// Nobody hears anything before this, unless the timeline changes something.
    pub fn unheard_until(&self, now: Time) -> Time {
        self.radios.iter().map(|radio| radio.channel.unheard_until(now)).fold(Time::NEVER, Time::min)
    }

    /// The frame of the next event and who will get it, if that is certain. With several radios it never is.
    pub fn foresee(&self) -> Option<(&Arc<Frame<Tag>>, NodeSet)> {
        let [only] = &self.radios[..] else { return None };
        only.channel.foresee()
    }

    /// The next event that is due, and its radio.
    pub fn poll(&mut self, now: Time) -> Option<(usize, Event<Tag>)> {
        self.radios.iter_mut().enumerate().find_map(|(index, radio)| Some((index, radio.channel.poll(now)?)))
    }

    /// What each frame of a radio pays beside its payload.
    pub fn header_bytes(&self, radio: usize) -> usize {
        self.radios[radio].spec.settings.header_bytes
    }
}

impl<Tag> Radio<Tag> {
    /// Whether the topology makes this frame vanish.
    fn swallows(&self, frame: &Frame<Tag>) -> bool {
        self.entry.map(|entry| &self.spec.topology[entry]).is_some_and(|topology| {
            topology.mtu.is_some_and(|mtu| self.spec.settings.packet_bytes(&frame.payload) > mtu)
                || topology.block_broadcast && frame.to.is_none()
        })
    }
}

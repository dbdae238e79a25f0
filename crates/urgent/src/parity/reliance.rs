//! The switch between parities and acknowledgements. Each listener throws it for itself, and says so in every frame.
//!
//! Invariant: a listener *relies* on parities only while they keep coming, and have lately solved all that they name. When that
//! ends it sends a frame at once, with all its acknowledgements, and origins and helpers serve it as in any small team.

use std::time::Duration;

use rille_link::Links;
use rille_types::{NodeId, NodeSet, PerNode, Time};
use rille_wire::intervals::ms;
use rille_wire::{ParityItem, SymbolName};

use super::symbols::COVER_TIME;
use crate::budget::Channel;

/// A listener waits this long for a symbol that it knows of, and for this many parities.
pub const PATIENCE: Duration = ms(150);
const LEAST_PARITIES: usize = 2;
/// It asks for so many parities that the chance of waiting in vain for a lost symbol is far below e to minus this power.
const SURENESS: f64 = 2.0;
/// The measured loss lags behind collisions. So at first and after a failure it adds this much, which fades over this time.
const CAUTION: f64 = 5.0;
const CAUTION_TIME: Duration = ms(1000);
/// With fewer busy writers in range, acknowledgements and tries take less air. It stops asking at two fewer.
const LEAST_WRITERS: usize = 12;
const WRITERS_SLACK: usize = 2;
/// A record may wait a round for its frame, and after a failure there must be time for an alarm and its answer.
const LONGEST_ROUND: Duration = ms(220);
/// It begins to ask up to the first strength, and stops beyond the second. Caution may take that to 1, and no more can be had.
const MOST_STRENGTH: [f64; 2] = [0.8, 0.95];
/// It says this often that it has ceased to rely, since origins that miss that send it nothing more.
const ALARMS: u8 = 3;
const ALARM_GAP: Duration = ms(30);
/// Each time that it ceases is held against parities for this long, and with more against them it asks for none for a while.
const FAILURE_COST: Duration = ms(2000);
const MOST_COST: Duration = ms(5000);
const REST_TIME: Duration = ms(8000);

#[derive(Default)]
pub struct Reliance {
    /// What this node's last frame asked for, and whether that relied.
    strength: Option<u8>,
    pub relies: bool,
    /// When the last parities came, the oldest first.
    parities: [Time; LEAST_PARITIES],
    /// The symbols that it lacks of the nodes that it hears, with when a parity first named each.
    lacked: Vec<(SymbolName, Time)>,
    /// How many more frames are to say that it has ceased to rely, and when the last did.
    alarms: u8,
    alarm_at: Time,
    forgiven_at: Time,
    rests_until: Time,
    /// When they last failed, or were not asked for.
    doubted_at: Time,
}

impl Reliance {
    /// Notes a parity, and those of its symbols that this node lacks.
    pub fn note_parity(&mut self, now: Time, lacked: impl Iterator<Item = SymbolName>) {
        self.parities.rotate_left(1);
        self.parities[LEAST_PARITIES - 1] = now;
        for name in lacked {
            if self.lacked.iter().all(|(known, _)| *known != name) {
                self.lacked.push((name, now));
            }
        }
    }

    /// Keeps waiting only for the symbols that it still `lacks`.
    pub fn follow(&mut self, now: Time, lacks: impl Fn(SymbolName) -> bool) {
        self.lacked.retain(|(name, since)| now < *since + COVER_TIME && lacks(*name));
    }

    /// When parities have failed, unless more come.
    fn fails_at(&self) -> Time {
        self.lacked.iter().map(|(_, since)| *since).fold(self.parities[0], Time::min) + PATIENCE
    }

    /// When a frame must leave to say that.
    pub fn due(&self) -> Time {
        match self.relies {
            true => self.fails_at(),
            false if self.alarms > 0 => self.fails_at().max(self.alarm_at + ALARM_GAP),
            false => Time::NEVER,
        }
    }

    /// What a frame that leaves now says. `writers`: the busy ones in range.
    pub fn request(
        &mut self,
        now: Time,
        links: &Links,
        writers: NodeSet,
        channel: Channel,
    ) -> Option<ParityItem<'static>> {
        // Parities pay by the long round that they allow. A throng needs the air for its echoes, and can use no stranger's symbol.
        let may_ask = (channel.is_calm || self.strength.is_some())
            && !channel.is_guarded
            && now >= self.rests_until
            && !links.is_thronged(now);
        let is_working = now < self.fails_at() && self.parities[0] > Time::ZERO;
        if !is_working || self.strength.is_none() {
            self.doubted_at = now;
        }
        let caution = CAUTION * (-(now - self.doubted_at).div_duration_f64(CAUTION_TIME)).exp();
        self.strength =
            strength(links, writers, channel, self.strength.is_some(), caution).filter(|_| may_ask);
        let relies = self.strength.is_some() && is_working;
        if self.relies && !is_working && may_ask {
            tracing::debug!(lacked = self.lacked.len(), "parities have failed");
            (self.alarms, self.forgiven_at) = (ALARMS, self.forgiven_at.max(now) + FAILURE_COST);
            if self.forgiven_at > now + MOST_COST {
                self.rests_until = now + REST_TIME;
            }
        }
        if relies != self.relies {
            tracing::debug!(relies, strength = self.strength, writers = writers.len(), ?channel.latency, "parity");
        }
        self.alarms = if is_working { 0 } else { self.alarms.saturating_sub(1) };
        (self.relies, self.alarm_at) = (relies, now);
        self.strength.map(|strength| ParityItem::Request { strength, relies })
    }
}

/// The share of home frames that must have a parity, in 255ths, if parities pay.
///
/// Each frame adds an unknown with the chance `loss`, and an equation with the chance `strength × (1 − loss)`. The unknowns
/// outlast `n` frames with a chance below `exp(−n × (√equations − √loss)²)`.
fn strength(links: &Links, writers: NodeSet, channel: Channel, is_asking: bool, caution: f64) -> Option<u8> {
    if writers.len() + WRITERS_SLACK * usize::from(is_asking) < LEAST_WRITERS || channel.round > LONGEST_ROUND
    {
        return None;
    }
    let loss = writers.iter().map(|node| links.losses.share(node)).sum::<f64>() / writers.len() as f64;
    // Neighbours add the symbols of nodes out of range too.
    let unknowns = loss + links.layout.beyond.len() as f64 / writers.len() as f64;
    let frames = writers.len() as f64 * PATIENCE.div_duration_f64(channel.round);
    let strength = |sureness: f64| (unknowns.sqrt() + (sureness / frames).sqrt()).powi(2) / (1.0 - loss);
    (strength(SURENESS) <= MOST_STRENGTH[usize::from(is_asking)])
        .then_some((strength(SURENESS + caution) * 255.0) as u8)
}

/// What teammates' last frames asked for.
#[derive(Default)]
pub struct Requests {
    askers: NodeSet,
    pub reliers: NodeSet,
    strengths: PerNode<u8>,
}

impl Requests {
    pub fn note(&mut self, from: NodeId, request: Option<(u8, bool)>) {
        self.askers.remove(from);
        self.reliers.remove(from);
        if let Some((strength, relies)) = request {
            self.askers.insert(from);
            self.strengths[from] = strength;
            if relies {
                self.reliers.insert(from);
            }
        }
    }

    /// The share of this node's home frames that are to have a parity, if it is to make symbols at all. A few listeners
    /// would save less than parities cost, but none that relies on them is let down.
    pub fn strength(&self, links: &Links) -> Option<f64> {
        let askers = self.askers & links.neighbours;
        let is_wanted = askers.len() * 2 > links.neighbours.len() || !(self.reliers & askers).is_empty();
        let most = askers.iter().filter(|_| is_wanted).map(|node| self.strengths[node]).max()?;
        Some(f64::from(most) / 255.0)
    }
}

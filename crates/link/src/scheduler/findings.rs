//! Brings neighbours on a broadcast radio to one rate, since they need the same slots.
//!
//! Each finding has a number, and of those that are made among neighbours the newest counts. But one that a node *brings* to a meeting
//! rests on another place, whatever its number. So each side keeps its own, until somebody measures the channel that they now share.
//!
//! A slow link may be one node's alone, behind a bridge. So on a radio that has been fast, nobody else raises a rate while its finder *upholds* it.
//! A shaper passes frames at once while they keep to its rate, which then seems to have risen. So one that falls again is held for longer.
//!
//! Invariant: a node that has evidence of its own, and a neighbour that agrees, takes no far-off rate that was found before it met the teller.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::rate::Rate;
use rille_wire::{Draft, Item, Schedule};

use super::byte_time::TOLERATED;
use crate::Links;

/// A finding is told in this many frames when it is new, or a neighbour may lack it. Otherwise one frame in this many has it.
const TELLINGS: u8 = 4;
const TOLD_EVERY: u8 = 16;
/// A node that no neighbour agrees with gives way to this many. After an outage, those that agree are heard within this time.
const OUTVOTING: usize = 2;
const MEETING_TIME: Duration = ms(300);
/// A finder upholds its rate for this long after it has last measured that.
const UPHELD_TIME: Duration = Duration::from_secs(5);
/// A rate that falls again within this time of being free to rise is held: for the first of these times, and then twice as long, up to the second.
const RELAPSE_TIME: Duration = Duration::from_secs(30);
const HOLDS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(120)];

/// The number is zero for the rate that a boot begins with.
#[derive(Clone, Copy, PartialEq)]
pub struct Finding {
    pub number: u32,
    pub rate: Rate,
}

impl Finding {
    /// Of two with one number, the lower rate counts.
    fn is_newer_than(self, other: Self) -> bool {
        (self.number, other.rate) > (other.number, self.rate)
    }

    /// A rise is measured roughly, so a node may take several steps to the rate that the others have had all along.
    fn is_between(self, one: Self, other: Self) -> bool {
        one.rate.min(other.rate) < self.rate && self.rate < one.rate.max(other.rate)
    }

    /// Whether both may be of one channel. No measurement would then decide between them.
    fn is_near(self, other: Self) -> bool {
        self.rate.max(other.rate).over(self.rate.min(other.rate)) <= TOLERATED.end() / TOLERATED.start()
    }
}

/// What a node has last told.
#[derive(Clone, Copy)]
struct ToldFinding {
    finding: Finding,
    /// When the meeting began in which it did, and whether it has ever since told the same, or steps towards this node's, but far from that.
    met_at: Time,
    is_brought: bool,
    is_upheld: bool,
}

pub struct Findings {
    own: Finding,
    /// If this node has made it, when it last measured that rate. And whether that was a fall from a fast radio's.
    measured_at: Option<Time>,
    has_fallen: bool,
    /// Until when the last such fall is held, and for how long.
    hold: Option<(Time, Duration)>,
    tellings: u8,
    told: Vec<Option<ToldFinding>>,
}

impl Findings {
    pub fn new(size: usize, rate: Rate) -> Self {
        Self {
            own: Finding { number: 0, rate },
            measured_at: None,
            has_fallen: false,
            hold: None,
            tellings: 0,
            told: vec![None; size],
        }
    }

    pub fn own(&self) -> Finding {
        self.own
    }

    /// Goes by a finding, which this node has made at that time, or else been told.
    pub fn set(&mut self, finding: Finding, measured_at: Option<Time>) {
        if let Some(now) = measured_at.filter(|_| self.own.rate == Rate::MOST && finding.rate < Rate::MOST) {
            let last = self.hold.filter(|(until, _)| now < *until + RELAPSE_TIME);
            let time = last.map_or(Duration::ZERO, |(_, time)| (time * 2).clamp(HOLDS[0], HOLDS[1]));
            self.hold = Some((now + time, time));
        }
        self.has_fallen = measured_at.is_some() && (self.has_fallen || self.own.rate == Rate::MOST);
        (self.own, self.measured_at) = (finding, measured_at);
        self.tell();
    }

    /// Notes that this node has measured the rate that it goes by.
    pub fn confirm(&mut self, now: Time) {
        self.measured_at = self.measured_at.and(Some(now));
    }

    fn is_held(&self, now: Time) -> bool {
        self.has_fallen && self.hold.is_some_and(|(until, _)| now < until)
    }

    /// Whether this node's link or a neighbour's has just this rate, whatever other frames show.
    pub fn is_upheld(&self, now: Time, links: &Links) -> bool {
        let mut told = links.heard.iter().filter_map(|node| self.told[node.index()]);
        self.is_held(now) || told.any(|told| told.is_upheld && told.finding == self.own)
    }

    /// Whether `node` goes by this node's rate, as far as it has told.
    pub fn is_shared_with(&self, node: NodeId) -> bool {
        self.told[node.index()].map_or(self.own.number == 0, |told| told.finding.rate == self.own.rate)
    }

    /// What those of `nodes` go by that have said so.
    fn of(&self, nodes: NodeSet) -> impl Iterator<Item = Finding> {
        nodes.iter().filter_map(|node| Some(self.told[node.index()]?.finding))
    }

    /// Notes a neighbour's finding. Returns whether to go by it. `has_evidence`: whether this boot has any for its own rate.
    pub fn hear(
        &mut self,
        links: &Links,
        from: NodeId,
        (finding, is_upheld): (Finding, bool),
        has_evidence: bool,
    ) -> bool {
        let (session, told) = (links.session(from), &mut self.told[from.index()]);
        let met_at = session.present_since;
        let is_brought = !finding.is_near(self.own)
            && told.is_none_or(|it| {
                it.met_at != met_at
                    || it.is_brought && (it.finding == finding || finding.is_between(it.finding, self.own))
            });
        *told = Some(ToldFinding { finding, met_at, is_brought, is_upheld });
        if finding != self.own {
            self.tell();
        }
        if !is_brought || !has_evidence {
            return finding.is_newer_than(self.own);
        }
        session.heard_at > met_at + MEETING_TIME
            && self.measured_at.is_none_or(|at| at <= met_at)
            && !self.of(links.heard).any(|other| other.is_near(self.own))
            && finding.number > 0
            && self.of(links.heard).filter(|other| other.number > 0 && other.is_near(finding)).count()
                >= OUTVOTING
    }

    /// Whether a measurement that confirms this node's rate is news: it is the first, or it settles what a neighbour has brought.
    pub fn is_in_doubt(&self, links: &Links) -> bool {
        let is_rival = |node: NodeId| {
            self.told[node.index()].is_some_and(|told| {
                let is_of_meeting = told.is_brought && told.met_at == links.session(node).present_since;
                is_of_meeting && told.finding.number > 0 && !told.finding.is_near(self.own)
            })
        };
        self.own.number == 0 || links.heard.iter().any(is_rival)
    }

    /// A finding of this `rate` that is newer than any around here.
    pub fn next(&self, links: &Links, rate: Rate) -> Finding {
        let newest = self.of(links.heard).fold(self.own.number, |newest, it| newest.max(it.number));
        Finding { number: newest.saturating_add(1), rate }
    }

    /// Has the next frames tell the finding.
    pub fn tell(&mut self) {
        self.tellings = if self.own.number > 0 { TELLINGS } else { 0 };
    }

    /// Adds it to the frame of this `count`, if that is due.
    pub fn fill(&mut self, now: Time, count: u8, draft: &mut Draft) {
        let is_upheld =
            self.is_held(now) || self.has_fallen && self.measured_at.is_some_and(|at| now < at + UPHELD_TIME);
        let finding =
            Item::Schedule(Schedule::Rate { number: self.own.number, step: self.own.rate.step(), is_upheld });
        if (self.tellings > 0 || count.is_multiple_of(TOLD_EVERY)) && draft.push(&finding) {
            self.tellings = self.tellings.saturating_sub(1);
        }
    }
}

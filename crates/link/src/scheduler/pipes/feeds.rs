//! A listener's side of pipes: it times their frames, and chooses who sends it what.
//!
//! Each origin is granted to the cheapest pipe that offers it. So each origin's bytes follow a tree, which nobody computes.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::{Cost, FineClock, PipeAnswer, PipeQuestion};

use super::pipe::price;
use crate::scheduler::Tuning;

/// A grant lasts for this long after its origin was last offered.
const GRANT_TIME: Duration = ms(600);
/// It goes to a pipe that is this many times cheaper at once. Each change sends a summary's delay worth of bytes twice.
const CHEAPER: f64 = 1.3;
/// A feed's backlog counts for this long after its last word.
const BACKLOG_TIME: Duration = ms(600);
/// The bytes that have come fade over this time.
const FED_MEMORY: f64 = 1.0;
/// In shares of what broadcasts could bring a node: from where it is fed, and the most that is remembered of that.
const FED_SHARE: f64 = 0.2;
const MOST_FED: f64 = 1.2;
/// The first is this while a feed has a backlog.
const BUSY_FED_SHARE: f64 = 0.06;
/// A feed that begins after this long counts as fast, until it has had the air to show that.
const NEW_FEED: Duration = ms(3000);
/// Scouts are answered this many times the channel's queue apart, after the first few.
const ADMISSION_QUEUES: u32 = 4;
const ADMITTED_AT_ONCE: u32 = 3;

pub struct Feeds {
    feeds: Vec<Feeder>,
    /// For each origin, the neighbour that is to send it, and until when.
    grants: Vec<(NodeId, Time)>,
    /// For all bulk and for the mission-critical, what has come by other means than broadcast, as such a share.
    fed: [f64; 2],
    /// The first without a limit.
    intake: f64,
    updated: Time,
    /// Until when the scouts that have been answered count.
    admitted_until: Time,
}

/// What a listener knows of a neighbour's pipe.
#[derive(Clone, Copy, Default)]
struct Feeder {
    cost: Option<Cost>,
    is_critical: bool,
    /// When it last had a grant, and until when it has a backlog.
    granted_at: Option<Time>,
    backlog_until: Time,
    /// The least of each in the present burst.
    spacing: Option<Duration>,
    lag: Option<FineClock>,
}

impl Feeds {
    pub fn new(size: usize, now: Time) -> Self {
        let (feeds, grants) = (vec![Feeder::default(); size], vec![(NodeId(0), Time::ZERO); size]);
        Self { feeds, grants, fed: [0.0; 2], intake: 0.0, updated: now, admitted_until: Time::ZERO }
    }

    /// Notes a frame's lag, and the time since the frame before it if it is a full one.
    pub fn time(&mut self, from: NodeId, lag: FineClock, spacing: Option<Duration>) {
        let feed = &mut self.feeds[from.index()];
        feed.lag = Some(feed.lag.map_or(lag, |least| least.least(lag)));
        feed.spacing = feed.spacing.into_iter().chain(spacing).min();
    }

    /// Notes bulk that would take `air` in broadcasts. It has come in the pipe of `from`, or else by another radio.
    pub fn note_bulk(&mut self, from: Option<NodeId>, air: Duration) {
        let classes = 1 + usize::from(from.is_some_and(|from| self.feeds[from.index()].is_critical));
        let more = air.as_secs_f64() / FED_MEMORY;
        self.intake += more;
        self.fed[..classes].iter_mut().for_each(|fed| *fed = (*fed + more).min(MOST_FED));
    }

    /// Follows the time. Returns whether this node is fed, with any bulk and with mission-critical.
    pub fn advance(&mut self, now: Time) -> [bool; 2] {
        let kept = (-(now - std::mem::replace(&mut self.updated, now)).as_secs_f64() / FED_MEMORY).exp();
        (self.fed, self.intake) = (self.fed.map(|fed| fed * kept), self.intake * kept);
        // Broadcasts would keep its pipes from ever bringing more.
        let share =
            if self.feeds.iter().any(|feed| now < feed.backlog_until) { BUSY_FED_SHARE } else { FED_SHARE };
        self.fed.map(|fed| fed >= share)
    }

    /// Whether a scout may be answered on a channel with this `queue`. Each new pipe brings questions, and this node's records wait behind the answers.
    pub fn admit(&mut self, now: Time, queue: Duration) -> bool {
        let gap = queue * ADMISSION_QUEUES;
        let is_due = self.admitted_until < now + gap * ADMITTED_AT_ONCE + ms(1);
        if is_due {
            self.admitted_until = self.admitted_until.max(now) + gap;
        }
        is_due
    }

    /// The answer to a scout, which tells the least that a `broadcast` takes.
    pub fn answer_scout(&mut self, from: NodeId, broadcast: Duration) -> PipeAnswer {
        let lag = self.feeds[from.index()].lag.take().unwrap_or_default();
        PipeAnswer {
            count: 0,
            spacing: Some(Cost::of(broadcast)),
            lag,
            granted: NodeSet::EMPTY,
            intake: self.told_intake(),
        }
    }

    pub fn answer(&mut self, now: Time, from: NodeId, question: PipeQuestion) -> PipeAnswer {
        let PipeQuestion { count, cost, origins, has_backlog, is_critical } = question;
        let offered = cost.map_or(NodeSet::EMPTY, |_| origins & NodeSet::all(self.grants.len()));
        for origin in offered.iter() {
            let (feeder, until) = self.grants[origin.index()];
            let is_cheaper = |(new, old): (Cost, Cost)| new.time().mul_f64(CHEAPER) < old.time();
            if feeder == from
                || until < now
                || cost.zip(self.feeds[feeder.index()].cost).is_none_or(is_cheaper)
            {
                self.grants[origin.index()] = (from, now + GRANT_TIME);
            }
        }
        // A grant that has run out stays with its feeder until another asks for it.
        let granted = self.origins(|(feeder, until)| feeder == from && until > Time::ZERO);
        let feed = &mut self.feeds[from.index()];
        (feed.cost, feed.is_critical, feed.backlog_until) = (cost, is_critical, Time::ZERO);
        if !(granted & offered).is_empty() {
            let is_new = feed.granted_at.replace(now).is_none_or(|at| at + NEW_FEED < now);
            feed.backlog_until = if has_backlog { now + BACKLOG_TIME } else { Time::ZERO };
            if is_new {
                self.fed[..=usize::from(is_critical)]
                    .iter_mut()
                    .for_each(|fed| *fed = fed.max(FED_SHARE * 2.0));
            }
        }
        let (spacing, lag) = (feed.spacing.take().map(Cost::of), feed.lag.take().unwrap_or_default());
        PipeAnswer { count, spacing, lag, granted, intake: self.told_intake() }
    }

    fn told_intake(&self) -> Cost {
        Cost::of(Duration::from_secs_f64(self.intake))
    }

    /// The origins that come from `node`. To offer them back would start a loop.
    pub fn fed_by(&self, now: Time, node: NodeId) -> NodeSet {
        self.origins(|(feeder, until)| feeder == node && now < until)
    }

    fn origins(&self, is_chosen: impl Fn((NodeId, Time)) -> bool) -> NodeSet {
        NodeSet::all(self.grants.len())
            .iter()
            .filter(|origin| is_chosen(self.grants[origin.index()]))
            .collect()
    }

    /// The least price among the feeds that have a backlog.
    pub fn price(&self, now: Time, tuning: &Tuning) -> Option<Duration> {
        let busy = self.feeds.iter().filter(|feed| now < feed.backlog_until);
        busy.filter_map(|feed| {
            Some(price(feed.cost?.time(), feed.is_critical, self.told_intake().time().as_secs_f64(), tuning))
        })
        .min()
    }

    /// Whether the cheapest feed has fallen silent in the midst of a backlog, since the last call.
    pub fn take_loss(&mut self, now: Time) -> bool {
        let busy = self.feeds.iter().filter(|feed| feed.backlog_until > Time::ZERO);
        let is_lost = busy.min_by_key(|feed| feed.cost).is_some_and(|feed| feed.backlog_until < now);
        self.feeds
            .iter_mut()
            .filter(|feed| feed.backlog_until < now)
            .for_each(|feed| feed.backlog_until = Time::ZERO);
        is_lost
    }

    /// When any feed last had a grant.
    pub fn granted_at(&self) -> Option<Time> {
        self.feeds.iter().filter_map(|feed| feed.granted_at).max()
    }
}

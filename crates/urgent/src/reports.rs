//! What each node says of itself to the whole team: its demand for air, and the records that wait on it.
//!
//! - A node keeps the newest report of each teammate, and passes it on to neighbours that do not hear that teammate.
//! - A report's age is an upper bound, so no copy ever looks newer than the report was.
//! - Reports take a fixed share of the air. Only a demand that has changed enough to matter is told at once.
//! - A demand beyond an equal share counts only while its report is fresh, so such a report is told again and again.
//! - The demand of every node within two hops counts, and that of any node whose place is not known.

use std::time::Duration;

use rille_link::Links;
use rille_types::{DEADLINE, NodeId, NodeSet, PerNode, Time};
use rille_wire::intervals::{Intervals, ms};
use rille_wire::schema::Schema;
use rille_wire::{AirDemand, Draft, Envelope, Feedback, Item, Owed, Report, Waiting};

use super::load::MOST_SHARE;

/// The share of the air for all first-hand reports, and as much again for those that are passed on.
const REPORT_SHARE: f64 = 0.001;
/// What a report takes as a rule, beside a byte for each node.
const REPORT_BYTES: usize = 12;
/// However fast the radio is, nobody needs reports more often.
const LEAST_PERIOD: Duration = Duration::from_secs(2);
/// A teammate that has been away for longer leaves its share to the others. Most outages are shorter.
const ABSENCE: Duration = Duration::from_secs(300);
/// A report is fresh for this long. One that needs to be is told at this gap, which allows for losses and relays.
const FRESH_TIME: Duration = Duration::from_secs(2);
const FRESH_GAP: Duration = ms(400);
/// News is told for this long, at this gap: three times, in case of loss.
const NEWS_TIME: Duration = ms(300);
const NEWS_GAP: Duration = ms(100);
/// The bytes of a pose and a warning, with their retransmissions.
const RIPPLE_BYTES: usize = 250;

pub struct TeamReports {
    me: NodeId,
    /// The gaps between a node's own reports, and between those of a teammate that it passes on.
    period: Duration,
    relay_period: Duration,
    /// What one small record adds to a demand. On a slow radio each would otherwise be news.
    ripple: f64,
    entries: Vec<Option<ReportEntry>>,
    /// The nodes for which a report has a figure of their own. A large team's has none, and the most for any stands in.
    listed: NodeSet,
    /// The teammates whose records take none of this node's air.
    far: NodeSet,
}

struct ReportEntry {
    waiting: Owed,
    demands: Vec<AirDemand>,
    /// The earliest that it can have been made, in microseconds of our clock, which may have started later.
    made_at: i64,
    /// The total demand when it was last news, and when that was.
    news: (f64, Time),
    /// For each node, when it was last told.
    told: Vec<Time>,
}

impl ReportEntry {
    fn age(&self, now: Time) -> Duration {
        Duration::from_micros((now.0 as i64 - self.made_at).max(0) as u64)
    }

    fn total(&self) -> f64 {
        self.demands.iter().map(AirDemand::total).sum()
    }
}

impl TeamReports {
    pub fn new(schema: &Schema, intervals: &Intervals, me: NodeId) -> Self {
        let team = &schema.team;
        let listed = if schema.is_large() { NodeSet::EMPTY } else { team.everyone() };
        let size = team.nodes.len() as u32;
        let copies = if intervals.broadcast { 1 } else { size - 1 };
        let round = (intervals.planned_rate().bytes_time(REPORT_BYTES + listed.len()) * size * copies)
            .div_f64(REPORT_SHARE);
        Self {
            me,
            ripple: intervals.airtime(RIPPLE_BYTES).div_duration_f64(DEADLINE),
            listed,
            far: NodeSet::EMPTY,
            period: round.max(LEAST_PERIOD),
            relay_period: (round * (size - 1)).max(LEAST_PERIOD),
            entries: team.nodes.iter().map(|_| None).collect(),
        }
    }

    /// Takes the mission-critical and the key bytes that each node is owed.
    pub fn set_waiting(&mut self, now: Time, owed: &PerNode<[u64; 2]>) {
        let most = [0, 1].map(|class| owed.values().map(|owed| owed[class]).max().unwrap_or(0));
        let each = self.listed.iter().map(|node| owed[node].iter().sum()).collect();
        let own = self.entry(self.me);
        (own.waiting, own.made_at) = (Owed { most, each }, now.0 as i64);
    }

    /// `is_news`: whether to tell them at once, however little they have changed.
    pub fn set_demands(&mut self, now: Time, demands: Vec<AirDemand>, is_news: bool) {
        if is_news {
            self.entry(self.me).news = (demands.iter().map(AirDemand::total).sum(), now);
        }
        self.update(now, self.me, now.0 as i64, demands);
    }

    /// Finds the teammates whose demands do not count here. The last node to send a record is a hop short of its type's
    /// `hops`, and shares the air for two more.
    pub fn follow_distances(&mut self, now: Time, links: &Links, is_one_channel: bool) {
        let schema = &links.schema;
        let mut types = schema.ids().filter(|kind| schema.has_deadline(*kind));
        let reach = types.try_fold(0, |most, kind| Some(schema[kind].limits.as_ref()?.hops?.max(most)));
        let reach = reach.filter(|_| links.crowd().is_some() && !is_one_channel);
        self.far = reach.map_or(NodeSet::EMPTY, |hops| links.further_than(now, hops.saturating_add(1)));
        assert!((self.far & (links.heard | links.layout.beyond)).is_empty(), "{:?} are near", self.far);
    }

    /// Forgets retired nodes.
    pub fn forget(&mut self, nodes: NodeSet) {
        nodes.iter().for_each(|node| self.entries[node.index()] = None);
    }

    pub fn take(&mut self, links: &Links, envelope: Envelope, report: &Report) {
        let (node, session) = (report.node, links.session(envelope.sender));
        if node == self.me || node.index() >= self.entries.len() {
            return;
        }
        let made = session.anchor.earliest(envelope.stamp.0 as i64 - report.age.as_micros() as i64);
        let made_at = made.min(session.heard_at.0 as i64);
        let is_newer = self.entries[node.index()].as_ref().is_none_or(|entry| entry.made_at < made_at);
        if node == envelope.sender || is_newer {
            self.update(session.heard_at, node, made_at, report.demands.clone());
            self.entry(node).waiting = report.waiting.clone();
        }
    }

    /// Whether a teammate's demand has changed enough to matter, just now.
    pub fn has_news(&self, now: Time) -> bool {
        self.known().any(|(node, entry)| node != self.me && entry.news.1 >= now)
    }

    /// What a teammate last said that it has waiting.
    pub fn waiting(&self, now: Time, node: NodeId) -> Option<Waiting> {
        let entry = self.entries[node.index()].as_ref()?;
        let Owed { most: [mission_critical, key], ref each } = entry.waiting;
        let for_this_node =
            if each.is_empty() { mission_critical + key } else { *each.get(self.me.index())? };
        Some(Waiting { age: entry.age(now), mission_critical, key, for_this_node, period: self.relay_period })
    }

    /// The teammates' flows. One whose report is old may be back at any moment, so it keeps its demand for a while, up
    /// to an equal share among the writers.
    pub fn demands(&self, now: Time) -> impl Iterator<Item = AirDemand> {
        let equal_share = MOST_SHARE / (self.writers(now, self.me).count() + 1) as f64;
        self.writers(now, self.me).flat_map(move |entry| {
            let kept = if entry.age(now) < FRESH_TIME { 1.0 } else { (equal_share / entry.total()).min(1.0) };
            let scaled = move |&demand: &AirDemand| AirDemand {
                need: demand.need * kept,
                optional: demand.optional * kept,
                ..demand
            };
            entry.demands.iter().map(scaled)
        })
    }

    /// The reports of the nodes other than `node` that have a demand.
    fn writers(&self, now: Time, node: NodeId) -> impl Iterator<Item = &ReportEntry> {
        let others = self
            .known()
            .filter(move |(other, _)| *other != node && !self.far.contains(*other))
            .map(|(_, entry)| entry);
        others.filter(move |entry| !entry.demands.is_empty() && entry.age(now) < ABSENCE)
    }

    /// Whether a report asks for more than a listener, which counts itself among the writers, would grant an old one.
    fn is_large(&self, now: Time, node: NodeId) -> bool {
        let Some(entry) = self.entries[node.index()].as_ref() else { return false };
        let exceeds_share_of = |writers: usize| entry.total() > MOST_SHARE / writers.max(2) as f64;
        // A frame asks this of every node's report, and few need the count.
        entry.age(now) < FRESH_TIME
            && exceeds_share_of(self.entries.len())
            && exceeds_share_of(self.writers(now, node).count() + 1)
    }

    /// Adds this node's report, if it is due.
    pub fn fill_own(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        self.fill_one(now, links, self.me, audience & links.neighbours, draft);
    }

    /// Adds the reports of teammates whose demand has just changed, for nodes that share this node's air with them and
    /// do not hear them. Those that it has just met are left to [`fill_relayed`](Self::fill_relayed).
    pub fn fill_news(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        let is_settled = |node: &NodeId| now >= links.session(*node).since + LEAST_PERIOD / 2;
        let settled: NodeSet = links.neighbours.iter().filter(is_settled).collect();
        for node in settled.iter() {
            if self.entries[node.index()].as_ref().is_some_and(|entry| now < entry.news.1 + NEWS_TIME) {
                self.fill_one(now, links, node, apart(links, audience & settled, node), draft);
            }
        }
    }

    /// Adds one teammate's report that is due, so that a meeting brings no burst.
    pub fn fill_relayed(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        let (me, listeners) = (self.me, audience & links.neighbours);
        let mut teammates = (0..self.entries.len() as u8).map(NodeId).filter(|node| *node != me);
        teammates.any(|node| self.fill_one(now, links, node, apart(links, listeners, node), draft));
    }

    fn fill_one(
        &mut self,
        now: Time,
        links: &Links,
        node: NodeId,
        listeners: NodeSet,
        draft: &mut Draft,
    ) -> bool {
        let (me, least_news) = (self.me, self.least_news());
        let period = match () {
            () if listeners.is_empty() => return false,
            () if self.is_large(now, node) => FRESH_GAP,
            () if node == me => self.period,
            () => self.relay_period,
        };
        let Some(entry) = &mut self.entries[node.index()] else { return false };
        let is_due = |listener: NodeId| {
            let (told, met_at) = (entry.told[listener.index()], links.session(listener).since);
            let news_at = entry.news.1.max(if entry.news.0 > least_news { met_at } else { Time::ZERO });
            match now < news_at + NEWS_TIME || told < news_at {
                true => told < entry.news.1 && node == me || now >= told + NEWS_GAP,
                // A meeting has greetings enough, and it takes a while to learn who hears whom.
                false => now >= met_at + LEAST_PERIOD / 2 && (told == Time::ZERO || now >= told + period),
            }
        };
        if !listeners.iter().any(is_due) {
            return false;
        }
        let (age, waiting, demands) = (entry.age(now), entry.waiting.clone(), entry.demands.clone());
        let fits = draft.push(&Item::Feedback(Feedback::Report(Report { node, age, waiting, demands })));
        if fits {
            listeners.iter().for_each(|listener| entry.told[listener.index()] = now);
        }
        fits
    }

    fn update(&mut self, now: Time, node: NodeId, made_at: i64, demands: Vec<AirDemand>) {
        let (least_news, total) = (self.least_news(), demands.iter().map(AirDemand::total).sum::<f64>());
        let entry = self.entry(node);
        // A steady flow's meter ripples by up to a third.
        if (total - entry.news.0).abs() > least_news.max(total.max(entry.news.0) / 3.0) {
            entry.news = (total, now);
        }
        (entry.made_at, entry.demands) = (made_at, demands);
    }

    /// If eight nodes' demands are off by this much, the team's is off by a quarter of what it may take.
    fn least_news(&self) -> f64 {
        (MOST_SHARE / 4.0 / self.entries.len().min(8) as f64).max(self.ripple)
    }

    fn entry(&mut self, node: NodeId) -> &mut ReportEntry {
        let size = self.entries.len();
        self.entries[node.index()].get_or_insert_with(|| ReportEntry {
            waiting: Owed::default(),
            demands: Vec::new(),
            made_at: 0,
            news: (0.0, Time::ZERO),
            told: vec![Time::ZERO; size],
        })
    }

    fn known(&self) -> impl Iterator<Item = (NodeId, &ReportEntry)> {
        (0..).zip(&self.entries).filter_map(|(node, entry)| Some((NodeId(node), entry.as_ref()?)))
    }
}

/// Those of `listeners` that do not hear `node`.
fn apart(links: &Links, listeners: NodeSet, node: NodeId) -> NodeSet {
    listeners
        .iter()
        .filter(|listener| *listener != node && !links.session(*listener).hears.contains(node))
        .collect()
}

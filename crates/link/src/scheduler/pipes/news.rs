//! What nodes tell each other of their pipes, and what follows from that for the air.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::{Cost, Draft, Item, PipeNews, Schedule};

use super::Pipes;
use super::pipe::Pipe;
use crate::scheduler::share::PipeBid;
use crate::scheduler::{Heard, Medium, Sent};
use crate::{Links, Piping};

const REVIEW_GAP: Duration = ms(20);
/// The weight of each review in the mean of the unanswered frames, and the steps of a frame in which that is told.
const FLYING_GAIN: f64 = 0.1;
const FLYING_STEPS: f64 = 8.0;
/// The air of its pipes fades over this time, and their share is told in so many steps.
const AIR_MEMORY: Duration = ms(300);
pub const AIR_STEPS: f64 = 255.0;
/// All its bulk pauses for this long after a link has fallen.
const FALL_PAUSE: Duration = ms(200);
/// A node tells for this long that it has lost a pipe.
pub const LOST_TIME: Duration = ms(600);
/// More are expected to be lost for this long.
const WARY_TIME: Duration = ms(3000);
/// A pipe is in use for this long after its last bulk.
pub const BUSY_TIME: Duration = ms(400);
/// One that has had none for this long is measured anew. So is one that has rested for the shorter time when links change,
/// except between guarded slots, where most rest that long and each turn begins with a question.
const IDLE_TIMES: [Duration; 2] = [ms(30_000), ms(2000)];
/// A pipe has a backlog from this much air on. With less it has time to spare, and nothing need give way to it.
const BACKLOG_AIR: Duration = ms(150);
/// The share of the air in which broadcasts still carry what is left to pipes, so that no origin starves.
const TRICKLE_SHARE: f64 = 0.01;
/// `pipe_rest` is for up to this many listeners that no pipe feeds.
const FEW_LISTENERS: f64 = 3.0;
/// What scouts and questions bid for, in full frames at the base rate. Most bodies that more would win stay idle.
const SEARCH_FRAMES: u64 = 1;

impl Pipe {
    fn is_busy(&self, now: Time) -> bool {
        !self.is_outdone
            && self.used_at > Time::ZERO
            && now < self.used_at + BUSY_TIME.max(self.next_at - self.used_at)
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.backlog > BACKLOG_AIR
    }
}

impl Pipes {
    pub fn piping(&self, now: Time) -> Piping {
        Piping { may_trickle: now >= self.trickle_at, ..self.piping }
    }

    /// Whether there have lately been pipes around here.
    pub fn is_in_use(&self, now: Time) -> bool {
        self.search.has_seen(now)
    }

    pub(in crate::scheduler) fn fill(&self, draft: &mut Draft) {
        if self.own_news != PipeNews::default() {
            draft.push(&Item::Schedule(Schedule::Pipes(self.own_news.clone())));
        }
    }

    /// Notes a broadcast of this node's.
    pub(in crate::scheduler) fn sent(&mut self, now: Time, medium: &Medium, sent: &Sent) {
        self.broadcasts.count(medium, [sent.frame.len(), sent.record_bytes[1]], 0.0);
        if sent.is_bulk {
            let round = self.broadcasts.cost() * (self.neighbours.len() as u32 + 1);
            self.trickle_at = now + round.div_f64(TRICKLE_SHARE);
        }
    }

    /// Notes another node's, which took `wait` longer than its quickest. Without that it may be a replay.
    pub(in crate::scheduler) fn hear_broadcast(
        &mut self,
        medium: &Medium,
        links: &Links,
        heard: &Heard,
        wait: Option<Duration>,
    ) {
        self.heard_at = heard.arrived;
        let bulk =
            heard.items.iter().map(|item| if let Item::Mix(mix) = item { mix.body.len() } else { 0 }).sum();
        self.broadcasts.count(medium, [heard.bytes, bulk], links.losses.share(heard.from));
        if let Some(wait) = wait {
            self.broadcasts.time(medium, heard, wait);
            let news = heard.items.iter().find_map(|item| match item {
                Item::Schedule(Schedule::Pipes(news)) => Some(news.clone()),
                _ => None,
            });
            self.news[heard.from.index()] = news.unwrap_or_default();
        }
    }

    /// Follows the links, the news and the time, and tells the medium what pipes need.
    pub(in crate::scheduler) fn advance(
        &mut self,
        now: Time,
        medium: &mut Medium,
        links: &Links,
        is_rising: bool,
    ) {
        if now < self.review_at {
            return;
        }
        let is_as_declared = medium.flight.is_as_slow_as_nominal(links.neighbours);
        let is_mesh = self.broadcasts.flood.is_some();
        self.is_allowed = medium.intervals.is_auto
            || is_mesh
            || is_as_declared
            || self.news.iter().any(|news| news.is_as_declared);
        self.is_rising = is_rising && !is_mesh;
        self.follow_links(now, medium, links);
        self.search.advance(
            now,
            links.neighbours.len() + 1,
            self.broadcasts.is_strained() && self.sought.is_empty(),
        );
        self.review_at = now + REVIEW_GAP;
        // Frames on a link that has fallen hold up time-sensitive records, which then need the air to catch up.
        if let Some(at) = self.fallen_at.take() {
            medium.pacer.pauses.pause(at, FALL_PAUSE);
        } else if self.all().any(|(_, pipe)| pipe.is_busy(now) && pipe.is_overdue()) {
            medium.pacer.pauses.pause(now, REVIEW_GAP * 2);
        }
        self.air *=
            (-(now - std::mem::replace(&mut self.reviewed_at, now)).div_duration_f64(AIR_MEMORY)).exp();
        self.mean_flying += (f64::from(self.flying()) - self.mean_flying) * FLYING_GAIN;
        let is_flooded = self.broadcasts.advance(now, medium, links, self.share_of_air());
        // The pacer goes by the gauge, which runs high.
        let charged = medium.charge(links.rate(links.neighbours), medium.intervals.frame_bytes);
        let copies = self.broadcasts.cost().div_duration_f64(charged).max(1.0);
        if is_flooded {
            medium.pacer.limit_air(copies.recip());
        }
        let is_fed = self.feeds.advance(now);
        let has_pipe = self.all().any(|(_, pipe)| pipe.survey_at > Time::ZERO && !pipe.is_outdone)
            || self.feeds.granted_at().is_some_and(|at| now < at + BUSY_TIME);
        // A mesh that floods also routes.
        if has_pipe || is_mesh || self.news.iter().any(|news| news.has_pipe) {
            self.search.note_pipe(now);
        }
        if !self.search.has_seen(now) {
            (self.own_news, self.piping, self.least_price, self.senders) = Default::default();
            (medium.pipe_bid, medium.left_by_pipes) = (None, None);
            return;
        }
        let open = self.all().filter(|(_, pipe)| pipe.is_open && !pipe.is_outdone);
        let airs: Vec<_> = open.filter_map(|(node, pipe)| Some((node, pipe.spacing()?))).collect();
        self.ways.choose(&airs, &self.news, self.broadcasts.cost() / 2);

        let most = self.most_window(medium).max(1);
        let price_of = |pipe: &Pipe| pipe.price(medium, most);
        let busy = || self.all().filter(|(_, pipe)| pipe.is_busy(now));
        let own_price = busy().filter(|(_, pipe)| pipe.has_backlog()).map(|(_, pipe)| price_of(pipe)).min();
        let price = own_price.into_iter().chain(self.feeds.price(now, &medium.tuning)).min();
        let least_price = self.news.iter().filter_map(|news| news.price.map(Cost::time)).chain(price).min();
        let served: NodeSet = busy().map(|(node, _)| node).collect();

        let backlog: Duration = busy().map(|(_, pipe)| pipe.backlog).sum();
        let frames = backlog.div_duration_f64(medium.intervals.full_frame).ceil() as u64;
        let frames =
            frames.max(if now < self.needs_slot_until || !served.is_empty() { SEARCH_FRAMES } else { 0 });
        let is_hungry = busy().any(|(_, pipe)| pipe.is_hungry(medium));
        let dearness = own_price
            .zip(least_price)
            .filter(|_| !is_hungry)
            .map_or(1.0, |(own, least)| own.div_duration_f64(least));
        medium.pipe_bid = (frames > 0).then_some(PipeBid { dearness, frames });
        // Broadcasts get more of the air where they serve many.
        let unfed = links.neighbours.iter().filter(|node| !self.news[node.index()].is_fed[0]).count();
        let rest = 1.0 - (1.0 - medium.tuning.pipe_rest) * (FEW_LISTENERS / unfed as f64).min(1.0);
        medium.left_by_pipes =
            least_price.map(|_| if self.has_critical && !is_mesh { f64::INFINITY } else { rest / copies });

        // While pipes leave air unused, broadcasts may have it for all that this node's own do not bring.
        let next_hops = self.ways.next_hops();
        let reached = served | next_hops.iter().flatten().map(|(to, _)| *to).collect();
        let candidates = if least_price.is_some() { links.neighbours } else { reached };
        let fed =
            |class: usize| candidates.iter().filter(|node| self.news[node.index()].is_fed[class]).collect();
        let own: NodeSet = airs.iter().map(|(node, _)| *node).collect();
        let piped = if medium.is_guarded { own & fed(0) } else { NodeSet::EMPTY };
        // One flood takes the air of many pipes' frames, so whoever is fed at all gets mission-critical records that way too.
        self.piping = Piping {
            is_in_use: true,
            fed: [fed(0), fed(usize::from(!is_mesh))],
            piped,
            may_trickle: false,
            next_hops,
        };

        self.own_news = PipeNews {
            price: price.map(Cost::of),
            has_pipe,
            flying: if served.is_empty() { 0 } else { (self.mean_flying * FLYING_STEPS).max(1.0) as u8 },
            air: (self.air / AIR_MEMORY.as_secs_f64() * AIR_STEPS) as u8,
            is_fed,
            is_as_declared,
            has_lost: now < self.lost_until,
            ways: self.ways.told(),
        };
        self.least_price = least_price;
        // While links change, news of who sends comes too late.
        let is_sender = |news: &&PipeNews| news.flying > 0 || self.is_wary && news.has_pipe;
        self.senders = self.news.iter().chain([&self.own_news]).filter(is_sender).count() as u32;
        self.others_flying = self.news.iter().map(|news| f64::from(news.flying) / FLYING_STEPS).sum();
    }

    /// Ends the pipes that are lost or idle, and hurries the search when links change.
    fn follow_links(&mut self, now: Time, medium: &Medium, links: &Links) {
        let before = std::mem::replace(&mut self.neighbours, links.neighbours);
        (before - links.neighbours).iter().for_each(|node| self.news[node.index()] = PipeNews::default());
        if self.search.has_seen(now) {
            (links.neighbours - before).iter().for_each(|node| self.search.favour(node));
        }
        let is_lost = |(node, pipe): &(NodeId, &Pipe)| {
            pipe.is_lost(now, medium) || !links.neighbours.contains(*node) && !pipe.is_waiting()
        };
        for node in self.all().filter(is_lost).map(|(node, _)| node).collect::<NodeSet>().iter() {
            self.close(now, node, "it is not answered");
        }
        if self.feeds.take_loss(now) {
            self.lost_until = now + LOST_TIME;
        }
        let has_lost = self.has_lost(now);
        if has_lost {
            self.wary_until = now + WARY_TIME;
        }
        if medium.is_guarded
            && (links.losses.radio_share() > medium.tuning.pipe_loss || self.broadcasts.is_strained())
        {
            self.lossy_until = now + WARY_TIME;
        }
        self.is_lossy = now < self.lossy_until;
        self.is_wary = now < self.wary_until || self.broadcasts.is_strained() || self.is_lossy;
        let idle_time = IDLE_TIMES[usize::from(has_lost && self.search.hurry(now) && !medium.is_guarded)];
        for pipe in &mut self.pipes {
            pipe.take_if(|pipe| {
                pipe.flying() == 0 && (now > pipe.used_at.max(pipe.opened_at) + idle_time || !self.is_allowed)
            });
        }
    }
}

//! Asks neighbours about boots that have ended, and answers them.
//!
//! - A node that cannot [date](super::dating) an earlier clock asks for the dates of the boots that are tied to it. If living records
//!   wait for that, a neighbour that has no date passes the question on, and answers when it is repeated.
//! - A node whose living records wait behind a hole asks who is *drained*. A neighbour answers once the asker has all that it can
//!   send, with itself and the nodes that it has been told of. The records follow a gap only when those include a later boot of their
//!   origin, and every voter and member. A timeout would lose those before them whenever a holder is out of range.
//!   The same goes for [undated](super::undated) records.
//! - Neighbours find the [orphans](super::orphans) among a departed writer's values.
//! - While a demoted node hands over, neighbours say how far its records have [spread](super::confirm).
//!
//! All of it rides in frames that leave anyway, unless there is news of many orphans. Nothing is acknowledged: a question is repeated while it is open.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::Links;
use rille_store::Store;
use rille_types::{BootId, NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::{Draft, FeedName, Item, PastItem};

use super::Urgent;
use super::dating::Date;
use super::feed::Feed;
use super::orphans::ROUND_RANGES;
use super::past::PATIENCE;

/// The pause between rounds of questions for dates is the age of the newest session, within these bounds. Both are guesses.
const LEAST_DATE_PAUSE: Duration = ms(100);
const LONGEST_DATE_PAUSE: Duration = Duration::from_secs(30);
/// How often such a question is passed on at most.
const DATE_HOPS: u8 = 8;
/// The answer about a hole may reach a neighbour at any time, and the records behind it may live for only 10 s.
const HOLE_PAUSE: Duration = Duration::from_secs(2);
/// The team's questions, of about this many bytes each, take no more than one part in so many of the air.
const QUESTION_BYTES: usize = 8;
const AIR_DIVISOR: usize = 50;
/// The most that they and the answers take of a frame: a third of its room for reports.
const MOST_BYTES: usize = 50;
/// The least time between the frames that a long round asks for.
const FRAME_GAP: Duration = ms(20);

#[derive(Default)]
pub struct PastInquiries {
    /// Each item that waits for a frame, and whom it is for.
    unsent: BTreeMap<PastItem, NodeSet>,
    /// The questions for dates that the next round passes on, each with its hops and its addressees.
    passed_on: BTreeMap<BootId, (u8, NodeSet)>,
    /// When the last round of questions for dates began.
    dates_asked_at: Time,
    /// When the next of those may, the next that passes them on, and the next about holes.
    dates_at: Time,
    passing_at: Time,
    holes_at: Time,
    /// During a long round, when the last frame was filled, and when the last that took any item.
    long_round: Option<(Time, Time)>,
}

/// The pause that pays for the air of so many questions.
fn pause(links: &Links, questions: usize) -> Duration {
    let copies = if links.intervals.broadcast { 1 } else { links.neighbours.len() };
    let bytes = questions * copies * QUESTION_BYTES;
    links.rate(links.neighbours).bytes_time(bytes * (links.neighbours.len() + 1) * AIR_DIVISOR)
}

impl Urgent {
    /// Adds the answers and the questions for `audience`.
    pub fn fill_inquiries(
        &mut self,
        now: Time,
        store: &Store,
        links: &Links,
        audience: NodeSet,
        draft: &mut Draft,
    ) {
        if self.inquiries.unsent.is_empty() && !links.neighbours.is_empty() {
            self.begin_rounds(now, store, links);
        }
        let (spare, room) = (draft.room().saturating_sub(MOST_BYTES), draft.room());
        self.inquiries.unsent.retain(|item, nodes| {
            if !(*nodes & audience).is_empty() && draft.push_sparing(&Item::Past(*item), spare) {
                *nodes -= audience;
            }
            !(*nodes & links.heard).is_empty()
        });
        let long_round = self.inquiries.long_round.filter(|_| !self.inquiries.unsent.is_empty());
        self.inquiries.long_round =
            long_round.map(|(_, moved_at)| (now, if draft.room() < room { now } else { moved_at }));
    }

    /// When a long round is worth a frame for `audience`. The pauses double while frames have no room for it.
    pub(super) fn inquiries_due(&self, links: &Links, audience: NodeSet) -> Time {
        let listeners = audience & links.neighbours & links.talkers();
        let is_awaited = |_: &_| self.inquiries.unsent.values().any(|nodes| !(*nodes & listeners).is_empty());
        let long_round = self.inquiries.long_round.filter(is_awaited);
        long_round
            .map_or(Time::NEVER, |(filled_at, moved_at)| filled_at + FRAME_GAP.max(filled_at - moved_at))
    }

    fn begin_rounds(&mut self, now: Time, store: &Store, links: &Links) {
        if now >= self.inquiries.holes_at {
            let orphans =
                self.orphan_items(now, links, HOLE_PAUSE.div_duration_f64(pause(links, 2)) as usize);
            self.inquiries.long_round = (orphans.len() > 2 * ROUND_RANGES).then_some((now, now));
            let holes = self.holes(now, links).map(|name| (name, 0)).chain(self.undated_questions());
            let holes = holes.map(|(name, hops)| PastItem::Hole(name, hops));
            let items = holes.chain(self.handover_items(now, links)).chain(orphans).collect();
            self.inquiries.holes_at = now + self.inquire(links, items).max(HOLE_PAUSE);
        }
        let last = self.inquiries.dates_asked_at;
        let is_due = |node| now - last >= (last - links.session(node).opened_at).min(LONGEST_DATE_PAUSE);
        if now >= self.inquiries.dates_at && links.neighbours.iter().any(is_due) {
            let hops = if self.dating.has_undated_births(store) { DATE_HOPS } else { 0 };
            let boots =
                self.dating.wanted(store).into_iter().map(|boot| PastItem::AskDate(boot, hops)).collect();
            self.inquiries.dates_at = now + self.inquire(links, boots).max(LEAST_DATE_PAUSE);
            self.inquiries.dates_asked_at = now;
        } else if now >= self.inquiries.passing_at && !self.inquiries.passed_on.is_empty() {
            let questions = std::mem::take(&mut self.inquiries.passed_on);
            self.inquiries.passing_at = now + pause(links, questions.len()).max(LEAST_DATE_PAUSE);
            let items =
                questions.into_iter().map(|(boot, (hops, nodes))| (PastItem::AskDate(boot, hops), nodes));
            self.inquiries.unsent.extend(items);
        }
    }

    /// Has the neighbours asked. Returns the pause that pays for the air.
    fn inquire(&mut self, links: &Links, questions: Vec<PastItem>) -> Duration {
        let pause = pause(links, questions.len());
        self.inquiries.unsent.extend(questions.into_iter().map(|question| (question, links.neighbours)));
        pause
    }

    /// The feeds whose holes nobody is filling, and that may have ended.
    fn holes(&self, now: Time, links: &Links) -> impl Iterator<Item = FeedName> {
        let is_running =
            |feed: &Feed| links.heard.contains(feed.origin) && links.session(feed.origin).boot == feed.boot;
        let feeds = self.active_feeds().map(|(_, feed)| feed);
        feeds
            .filter(move |feed| {
                feed.is_stuck(now) && !feed.has_ended && !feed.has_survived && !is_running(feed)
            })
            .map(|&Feed { kind, origin, boot, .. }| FeedName { kind, origin, boot })
    }

    pub fn take_past_item(&mut self, now: Time, links: &Links, from: NodeId, item: PastItem) {
        let session = links.session(from);
        let ours =
            |feed: FeedName| Some(FeedName { kind: session.kinds.ours(&self.schema, feed.kind)?, ..feed });
        match item {
            PastItem::AskDate(boot, hops) => {
                self.tell_date(boot, from);
                let others = (links.neighbours - NodeSet::of(from)).iter();
                let beyond: NodeSet = others.filter(|node| !links.are_linked(from, *node)).collect();
                if hops > 0
                    && !beyond.is_empty()
                    && self.dating.of_boot(boot).is_none_or(|date| !date.is_tight)
                {
                    let (most, nodes) = self.inquiries.passed_on.entry(boot).or_default();
                    (*most, *nodes) = ((*most).max(hops.min(DATE_HOPS) - 1), *nodes | beyond);
                }
            }
            PastItem::Date { boot, its_millis, own_millis, is_tight, suspends } => {
                let date = Date { theirs: its_millis * 1000, ours: own_millis * 1000, is_tight, suspends };
                self.dating.learn(boot, date.then(self.dating.of_session(from, session)));
            }
            PastItem::Clock(_) => {}
            PastItem::Fate { feed, start, end, is_alive } => {
                if let Some(FeedName { kind, origin, boot }) = ours(feed)
                    && let Ok(index) = self.find_feed(kind, origin, boot)
                {
                    self.feeds[index].take_fate(now, start..end, is_alive);
                }
            }
            PastItem::Handover(state) => self.take_handover(now, links, from, state),
            PastItem::Hole(feed, hops) => {
                ours(feed).into_iter().for_each(|feed| self.undated_records.pass_on(now, feed, hops));
                // A node that has just met its teammates may yet date what is missing.
                let has_met = now > session.heard_since + PATIENCE;
                if let Some(feed) = ours(feed).filter(|_| has_met)
                    && let Some(nodes) = self.drained_for(now, links, feed, from)
                {
                    self.inquiries
                        .unsent
                        .insert(PastItem::Drained { feed, node: from, nodes }, NodeSet::of(from));
                }
            }
            PastItem::Drained { feed, node, nodes } => {
                if let Some(name @ FeedName { kind, origin, boot }) = ours(feed).filter(|_| node == self.me) {
                    self.undated_records.take_drained(name, nodes);
                    if let Ok(index) = self.find_feed(kind, origin, boot) {
                        self.feeds[index].drained |= nodes;
                    }
                }
            }
        }
    }

    /// The nodes that are known to be drained of a feed, if `node` has all that this one would send it of that stream, were it nearer to the origin.
    fn drained_for(
        &self,
        now: Time,
        links: &Links,
        name @ FeedName { kind, origin, boot }: FeedName,
        node: NodeId,
    ) -> Option<NodeSet> {
        let told = match self.find_feed(kind, origin, boot) {
            // No teammate has a living record that an origin which can date them does not send.
            _ if origin == self.me && self.undated_records.has_dated(kind, boot) => {
                self.schema.team.everyone()
            }
            Ok(index) => self.feeds[index].drained,
            Err(_) => NodeSet::EMPTY,
        };
        let of_stream = self
            .active_feeds()
            .filter(|(_, feed)| (feed.kind, feed.origin) == (kind, origin) && feed.is_of_use_to(links, node));
        let has_all =
            of_stream.flat_map(|(_, feed)| feed.owed(now, node, 0)).all(|(_, part)| part.is_young(now));
        (has_all && boot != self.boot && !self.revivals.has(kind) && !self.revivals.has_copies)
            .then(|| told | self.undated_records.drained(name) | NodeSet::of(self.me))
    }

    fn tell_date(&mut self, boot: BootId, node: NodeId) {
        let Some(Date { theirs, ours, is_tight, suspends }) = self.dating.of_boot(boot) else { return };
        let (its_millis, own_millis) =
            (theirs.div_euclid(1000) + 1, (ours - self.born.0 as i64).div_euclid(1000));
        self.inquiries
            .unsent
            .entry(PastItem::Date { boot, its_millis, own_millis, is_tight, suspends })
            .or_default()
            .insert(node);
    }
}

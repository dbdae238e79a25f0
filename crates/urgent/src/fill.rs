//! Puts the time-sensitive parts that wait into a frame, most pressing first, with the feedback.

use std::cmp::Reverse;

use rille_link::Links;
use rille_types::{NodeSet, Time};
use rille_wire::{Draft, Feedback, Item, Part};

use super::Urgent;
use super::pick::{Pick, Purpose};

/// The room that parts leave for a question, and for saying that the acknowledgements did not fit.
const ASK_BYTES: usize = 7;
/// The room that they leave for acknowledgements.
const FEEDBACK_BYTES: usize = 24;

/// What a frame's parts ask of those that follow.
#[derive(Default)]
pub struct Filled {
    /// Whether pressing parts did not fit.
    pub has_more: bool,
    /// The room that one of them takes, if it was other items that kept it out.
    pub crowded_out: usize,
    /// The room that a part takes which P6 does not cover, if there was air for it but no room.
    pub spare_room: usize,
    /// Whether the frame tells bulk to make way.
    pub needs_way: bool,
}

impl Urgent {
    /// Adds feedback, and the parts that `audience` should get now.
    /// `insists`: whether to repeat all that is in doubt.
    pub fn fill(
        &mut self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        insists: bool,
        draft: &mut Draft,
    ) -> Filled {
        self.begin_symbol(now, links, draft);
        self.fill_report(now, links, audience, draft);
        self.questions[links.radio].ask_for_exact(audience, draft);
        self.questions[links.radio].has_news = false;
        self.ask_origins_again(links);
        self.fill_hubs(now, links, audience, draft);
        let reach = self.reach(now, links, audience);
        let mut picks = Vec::new();
        let is_due = |pick: &Pick| {
            pick.at <= now
                || insists
                    && matches!(pick.reason, Purpose::Guess | Purpose::Repeat)
                    && !self.is_queued(now, links, pick)
        };
        let mut keep = |pick| picks.extend(Some(pick).filter(is_due));
        self.pick_own(now, links, audience, &mut keep);
        self.pick_relays(now, links, audience, &mut keep);
        if reach.is_empty() {
            self.pick_for_probe(now, links, audience, &mut keep);
        }
        picks.sort_by_key(|pick| {
            let feed = &self.feeds[pick.feed];
            let priority = Reverse(self.schema[feed.kind].priority);
            (
                pick.rank(now, links.intervals.broadcast),
                priority,
                pick.waits_since,
                feed.parts[pick.part].since,
                pick.feed,
                pick.part,
            )
        });

        // Feedback goes ahead of pressing parts only when it is asked for. Otherwise a little room is kept for it.
        let mut holdings = Some(self.holdings(now, links, audience));
        if !draft.release() && self.questions[links.radio].is_open(audience) {
            let wanted = picks.first().filter(|pick| pick.reason < Purpose::Guess);
            let spare =
                wanted.map_or(0, |pick| self.feeds[pick.feed].parts[pick.part].bytes.len() + Part::OVERHEAD);
            self.fill_holdings(
                now,
                links,
                audience,
                holdings.take().unwrap_or_default(),
                spare.min(draft.room().saturating_sub(FEEDBACK_BYTES)),
                draft,
            );
        }
        let confirmation_bytes = self.confirmation_bytes(now, links, audience);
        let needs_way = self.budgets[links.radio].may_pause(now) && picks.iter().any(|pick| pick.needs_way)
            || self.is_bursting(now, links);
        let (mut sent, mut asked, mut left) = (Vec::new(), NodeSet::EMPTY, None);
        let (mut crowded_out, mut has_late, mut spare_room, mut passed_over) = (0, false, 0, None);
        let (mut helped, help_room) = (0, self.budgets[links.radio].help_room(links));
        let ask_bytes = ASK_BYTES + links.intervals.extra_set_bytes;
        for Pick { reason, feed, part, worth_at, asks, guessers, .. } in picks {
            let pressed = worth_at <= now;
            if let Some(holdings) = holdings.take_if(|_| reason == Purpose::Spare && !sent.is_empty()) {
                self.fill_holdings(now, links, audience, holdings, ask_bytes, draft);
            }
            if matches!(reason, Purpose::Help | Purpose::Spare)
                && self.budgets[links.radio].open_at(reason) > now
            {
                continue;
            }
            let (size, record) =
                (self.feeds[feed].parts[part].bytes.len(), (feed, self.feeds[feed].parts[part].first()));
            // A short last part would commit a relay to a version that may be replaced before the rest has room.
            if reason == Purpose::Spare && passed_over == Some(record) {
                continue;
            }
            let is_long =
                draft.bytes.urgent as usize + size > links.intervals.frame_bytes / 4 && !sent.is_empty();
            if guessers > 0 && is_long && self.budgets[links.radio].guess_at() > now {
                continue;
            }
            if reason == Purpose::Help && helped > 0 && helped + size > help_room {
                continue;
            }
            if !sent.contains(&(feed, part)) {
                let spare = ask_bytes
                    + if sent.is_empty() {
                        0
                    } else {
                        confirmation_bytes + if holdings.is_some() { FEEDBACK_BYTES } else { 0 }
                    };
                // What takes more than this node's part of the air leaves bulk some of each frame.
                let is_surplus = reason == Purpose::Spare
                    && !sent.is_empty()
                    && self.budgets[links.radio].is_spare_surplus(now);
                let spare = spare + if is_surplus { links.intervals.frame_bytes / 4 } else { 0 };
                let room = draft.room();
                if !self.push_part(now, links, audience, (feed, part), spare, draft) {
                    // Late parts that others have kept out must not call for frame after frame of those.
                    let is_left = reason == Purpose::Fresh
                        || pressed && reason != Purpose::Guess && (reason != Purpose::Late || has_late);
                    let needed = size + Part::OVERHEAD * 3 / 4;
                    if (is_left || pressed) && crowded_out == 0 && draft.bytes.urgent < size as u64 {
                        crowded_out = needed;
                    }
                    passed_over = Some(record);
                    if reason == Purpose::Spare && spare_room == 0 {
                        spare_room = needed;
                    }
                    left = left.max(is_left.then_some(reason));
                    continue;
                }
                sent.push((feed, part));
                helped += if reason == Purpose::Help { size } else { 0 };
                has_late |= reason == Purpose::Late;
                let origins = self.origins();
                self.budgets[links.radio].pay(
                    now,
                    reason,
                    room - draft.room(),
                    pressed && sent.len() == 1,
                    origins,
                );
                if guessers > 0 {
                    self.budgets[links.radio].pay_guess(
                        now,
                        room - draft.room(),
                        pressed && sent.len() == 1,
                        guessers,
                    );
                }
                self.repeat_count += u64::from(matches!(reason, Purpose::Repeat | Purpose::Guess));
                let feed = &mut self.feeds[feed];
                feed.note_sent(feed.parts[part].seq, links, reach, now);
                if !feed.is_own {
                    feed.note_relayed(feed.parts[part].seq, reach, now);
                }
                tracing::trace!(
                    ?reason,
                    kind = feed.kind.0,
                    origin = feed.origin.0,
                    seq = feed.parts[part].seq,
                    pressed,
                    "part"
                );
            }
            if pressed {
                asked |= asks;
            }
        }
        self.end_symbol(now, links, draft);
        self.fill_confirmations(now, links, audience, draft);
        if let Some(holdings) = holdings {
            self.fill_holdings(now, links, audience, holdings, ask_bytes, draft);
        }
        if links.radio == self.main {
            self.load.congestion.note_frame(now, audience, links.neighbours, left.is_some());
        }
        let is_behind = left.is_some()
            && self.load.congestion.is_lagging(now)
            && self.budgets[links.radio].may_pause(now);
        let needs_way = needs_way || is_behind || left == Some(Purpose::Backlog);
        if needs_way {
            draft.push(&Item::Feedback(Feedback::More));
        }
        if left != Some(Purpose::Repeat) {
            self.questions[links.radio].ask(now, asked, left == Some(Purpose::Backlog), draft);
        }
        self.fill_bases(links, audience, draft);
        self.lateness.fill(audience, draft);
        if !links.is_thronged(now) {
            self.reports.fill_relayed(now, links, audience, draft);
        }
        Filled { has_more: left.is_some(), crowded_out, spare_room, needs_way }
    }
}

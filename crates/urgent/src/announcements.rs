//! Tracks how much of this node's need for air its neighbours have heard of.
//!
//! An announcement is the need of each flow at one moment, for one copy of each record. It is *known* once every neighbour has been sent a report
//! since, and a report that crossed it on the way has had time to arrive here. So of two nodes that announce, at least
//! one has heard the other before it relies on its own announcement. While others' demands are changing it
//! takes a round, in which every node speaks, or the first nodes of a flood would share the air among too few.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeSet, Time, TypeId};
use rille_wire::intervals::ms;

use super::load::MOST_SHARE;

/// No write waits longer. The largest batch takes half of the deadline to cross, and this leaves it 100 ms for the fsync and
/// retransmissions.
pub const LONGEST_WAIT: Duration = ms(150);

/// A write's place in the order of those that have had to wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

#[derive(Default)]
pub struct Announcements {
    /// Oldest first. Only the last can have neighbours left to tell, and only the first can have been known for long.
    made: VecDeque<Announcement>,
    untold: NodeSet,
    last_ticket: Ticket,
    /// The last ticket that is worth a frame of its own, and from when the next such frame may leave.
    pressing: Ticket,
    next_at: Time,
    /// Whether the last one tells of a pressing ticket. If not, it is worth no frames, and gives way to one that does.
    is_news: bool,
    /// How long a write would wait as a rule.
    pub wait: Duration,
}

struct Announcement {
    needs: Vec<(TypeId, f64)>,
    covers: Ticket,
    told_at: Time,
    known_at: Time,
}

impl Announcements {
    /// Gives a waiting write its ticket. One that only waits behind others is not `pressing`.
    pub fn ticket(&mut self, is_pressing: bool) -> Ticket {
        self.last_ticket.0 += 1;
        if is_pressing {
            self.pressing = self.last_ticket;
        }
        self.last_ticket
    }

    /// When the need of a waiting write is known, as far as that can be said yet.
    pub fn known_at(&self, ticket: Ticket) -> Time {
        self.made.iter().find(|made| made.covers >= ticket).map_or(Time::NEVER, |made| made.known_at)
    }

    /// The need that every neighbour grants a flow: the least that it may have heard last.
    pub fn known(&self, now: Time, kind: TypeId) -> f64 {
        let Some(first) = self.made.iter().rposition(|made| made.known_at <= now) else { return 0.0 };
        let need = |made: &Announcement| {
            made.needs.iter().find(|(other, _)| *other == kind).map_or(0.0, |(_, need)| *need)
        };
        self.made.range(first..).map(need).fold(f64::INFINITY, f64::min)
    }

    /// Gives the announcements that were not known before `now` a whole `round`. A large burst has no time to spare, and
    /// does not fit beside a few rivals anyway.
    pub fn prolong(&mut self, now: Time, round: Duration) {
        let is_small = |made: &&mut Announcement| made.needs.iter().all(|(_, need)| *need < MOST_SHARE / 4.0);
        for made in self
            .made
            .iter_mut()
            .filter(|made| made.known_at >= now && made.told_at < Time::NEVER)
            .filter(is_small)
        {
            made.known_at = made.known_at.max(made.told_at + round);
        }
    }

    /// When `listeners` should be sent a frame for the sake of a waiting write.
    pub fn due(&self, listeners: NodeSet) -> Time {
        match () {
            () if listeners.is_empty() || self.known_at(self.pressing) < Time::NEVER => Time::NEVER,
            () if self.pressing == Ticket::default() => Time::NEVER,
            () if self.untold.is_empty() || !self.is_news => self.next_at,
            () if (self.untold & listeners).is_empty() => Time::NEVER,
            () => Time::ZERO,
        }
    }

    /// Notes a frame for `audience`, whose answers would be back within `round_trip`. Returns whether it is the first to
    /// tell of a pressing ticket.
    pub fn note_frame(
        &mut self,
        now: Time,
        (audience, neighbours): (NodeSet, NodeSet),
        round_trip: Duration,
        needs: impl Iterator<Item = (TypeId, f64)>,
    ) -> bool {
        self.wait = round_trip.min(LONGEST_WAIT);
        let mut is_news = false;
        if !self.is_news && now >= self.next_at {
            self.made.pop_back_if(|last| last.known_at == Time::NEVER && last.covers < self.pressing);
        }
        // Without broadcast each takes a frame for every neighbour.
        let is_too_soon = now < self.next_at && !audience.covers(neighbours);
        if !is_too_soon && self.made.back().is_none_or(|last| last.known_at < Time::NEVER) {
            is_news = self.pressing > self.made.back().map_or(Ticket::default(), |last| last.covers);
            let (needs, covers) = (needs.collect(), self.last_ticket);
            self.made.push_back(Announcement { needs, covers, told_at: Time::NEVER, known_at: Time::NEVER });
            self.is_news = is_news;
            (self.untold, self.next_at) = (neighbours, if is_news { now + round_trip / 2 } else { now });
        }
        self.untold = (self.untold & neighbours) - audience;
        if let Some(last) =
            self.made.back_mut().filter(|last| self.untold.is_empty() && last.told_at == Time::NEVER)
        {
            (last.told_at, last.known_at) = (now, now + round_trip);
        }
        while self.made.get(1).is_some_and(|next| next.known_at <= now) {
            self.made.pop_front();
        }
        is_news
    }
}

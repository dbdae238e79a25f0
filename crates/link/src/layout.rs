//! What follows from who hears whom. It is asked for with every frame, and changes only with the links.

use std::cmp::Ordering;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::{Links, Session};

/// A teammate that has not been heard for this long is not expected back soon.
const USUAL_ABSENCE: Duration = Duration::from_secs(20);
/// A silence is odd if losses cause it this seldom, and it lasts this many rounds beyond the promise.
const ODD_SILENCE_CHANCE: f64 = 0.01;
const ODD_SILENCE_ROUNDS: f64 = 2.0;
/// Among more links than a team of eight has, it must be rarer, or some link would always have one.
const USUAL_LINKS: f64 = 7.0;
/// A link that loses more frames in a row so often is too poor for its silence to show anything.
const MOST_ODD_LOSSES: f64 = 8.0;

#[derive(Default)]
pub struct Layout {
    /// The nodes in range that hear more nodes than this one does, and those that hear fewer.
    pub better_placed: NodeSet,
    pub worse_placed: NodeSet,
    /// The nodes that a neighbour hears, and this one does not.
    pub beyond: NodeSet,
}

impl Layout {
    pub(super) fn of(links: &Links) -> Self {
        let placed = |order| {
            let compares =
                |node: &NodeId| links.well_heard(*node).len().cmp(&links.well_heard(links.me).len()) == order;
            links.heard.iter().filter(compares).collect()
        };
        let mut layout = Self {
            better_placed: placed(Ordering::Greater),
            worse_placed: placed(Ordering::Less),
            ..Self::default()
        };
        for node in links.neighbours.iter() {
            layout.beyond |= (links.session(node).hears & links.schema.team.everyone())
                - links.heard
                - NodeSet::of(links.me);
        }
        layout
    }
}

impl Links {
    /// The teammates that are in range now and then, as far as this boot can tell.
    pub fn usual(&self, now: Time) -> NodeSet {
        let teammates = self.schema.team.everyone() - NodeSet::of(self.me);
        teammates
            .iter()
            .filter(|node| {
                self.heard.contains(*node)
                    || now < self.last_heard(*node).unwrap_or(self.born) + USUAL_ABSENCE
            })
            .collect()
    }

    /// Whether a teammate has been silent for longer than its losses explain, while a neighbour speaks on and says that it hears
    /// that one. It has left or has become hidden, and it takes far longer to know which.
    pub fn may_have_hidden(&self, now: Time, round: Duration) -> bool {
        let crowding = (self.heard.len() as f64 / USUAL_LINKS).max(1.0);
        (self.heard | self.layout.beyond).iter().any(|node| {
            let Some(Session { expected_by, heard_at, .. }) = self.peer(node).session else { return false };
            // In a crowd a node speaks only in every second or third round.
            let round = if crowding > 1.0 { round.max(expected_by - heard_at) } else { round };
            let mut others = self.neighbours.iter().map(|other| self.session(other));
            if now <= expected_by {
                return false;
            }
            let losses = (ODD_SILENCE_CHANCE / crowding).log(self.losses.risk(node).max(ODD_SILENCE_CHANCE));
            losses <= MOST_ODD_LOSSES
                && now > expected_by + round.mul_f64((losses - 1.0).max(ODD_SILENCE_ROUNDS))
                && self.last_heard(node) < Some(expected_by)
                && others.any(|other| other.heard_at > expected_by && other.hears.contains(node))
        })
    }

    /// Whether a neighbour hears a node of which no frame has come here lately. A team that is still exchanging
    /// greetings has none.
    pub fn has_hidden(&self, now: Time) -> bool {
        let mut unheard = self.layout.beyond.iter();
        unheard.any(|node| self.last_heard(node).is_none_or(|at| at + Duration::from_secs(1) < now))
    }
}

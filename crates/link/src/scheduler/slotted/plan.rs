//! The windows of one round in which this node may send. Times here are microseconds of the slot clock.
//!
//! Invariant: no window outlasts its round by more than the overrun that open slots allow.

use std::ops::Range;

use rille_types::{NodeId, NodeSet};

use super::election::Election;
use super::grid::Grid;

struct Window {
    span: Range<i64>,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Home,
    /// A body that this node has won, and the home slot before it with that slot's start. The body may start early,
    /// once that slot's frame has been heard.
    Won(Option<(NodeId, i64)>),
    /// The home slot of a node that is out of range. Only short frames that cannot wait may use it.
    Borrowed,
}

#[derive(Default)]
pub struct Plan {
    windows: Vec<Window>,
    /// When the round ends.
    end: i64,
    /// How long a frame may outlast its cell.
    overrun: i64,
    /// Whether the home slots that are kept free leave the bodies less than half of the round.
    pub is_mostly_homes: bool,
}

/// The round to plan, and the node to plan it for.
pub struct Round<'a> {
    pub number: i64,
    pub me: NodeId,
    pub grid: &'a Grid,
    pub election: &'a Election,
}

impl Plan {
    /// For a node that hears every rival. The radio then keeps frames apart, so a body starts after the airtime that the
    /// owners of its cell's home slots `usually_take`, and may outlast the cell by `overrun`.
    pub fn open(round: &Round, overrun: i64, usually_take: impl Fn(NodeId) -> i64) -> Self {
        let Round { me, grid, election, .. } = *round;
        let mut windows = Vec::new();
        for cell in grid.cells_of(round.number) {
            let is_won = election.winners(cell, grid.owners(cell)).contains(me);
            let mut body = grid.cell(cell);
            body.end += overrun;
            for (owner, home) in grid.homes(cell) {
                if owner == me {
                    windows.push(Window {
                        span: home.start..if is_won { body.end } else { home.end },
                        kind: Kind::Home,
                    });
                } else {
                    body.start += usually_take(owner);
                }
            }
            if is_won {
                windows.push(Window { span: body, kind: Kind::Won(None) });
            }
        }
        Self { windows, end: (round.number + 1) * grid.round_micros(), overrun, is_mostly_homes: false }
    }

    /// For a node with hidden rivals. Its bodies leave the home slots of the `near` nodes free, and `margin` beside them.
    ///
    /// A home slot is free even while its owner is out of range, so a link that comes up needs no agreement.
    pub fn guarded(round: &Round, near: NodeSet, margin: i64) -> Self {
        let Round { me, grid, election, .. } = *round;
        let (mut windows, mut bodies) = (Vec::<Window>::new(), 0);
        for cell in grid.cells_of(round.number) {
            let (mut body, mut before) = (grid.cell(cell), None);
            let is_other =
                |owner: NodeId| near.contains(owner) && grid.slots[owner.index()] != grid.slots[me.index()];
            for (owner, home) in grid.homes(cell).filter(|(owner, _)| *owner == me || is_other(*owner)) {
                (body.start, before) =
                    (home.end + if owner == me { 0 } else { margin }, Some((owner, home.start)));
                if owner == me {
                    windows.push(Window { span: home, kind: Kind::Home });
                } else if !election.rivals(me).contains(owner) {
                    windows.push(Window { span: home, kind: Kind::Borrowed });
                }
            }
            bodies += body.end - body.start;
            if election.winners(cell, grid.owners(cell)).contains(me) {
                // A frame may go on into the body, but the home frame must start with its slot.
                let touching = windows
                    .iter_mut()
                    .filter(|window| window.span.end + margin == body.start || window.span.end == body.start);
                touching
                    .filter(|window| window.kind != Kind::Borrowed)
                    .for_each(|window| window.span.end = body.end - margin);
                windows.push(Window { span: body.start..body.end - margin, kind: Kind::Won(before) });
            }
        }
        let is_mostly_homes = bodies * 2 < grid.round_micros();
        Self { windows, end: (round.number + 1) * grid.round_micros(), overrun: 0, is_mostly_homes }
    }

    pub fn check_invariants(&self) {
        let last = self.windows.iter().map(|window| window.span.end).max();
        assert!(last <= Some(self.end + self.overrun), "a window ends at {last:?}, after {}", self.end);
    }

    /// The first time from `from` on at which `air` fits. If it never does in this round, that is the round's end.
    /// `has_spoken` says whether a node's frame has been heard in the home slot that starts at a time.
    pub fn next_fit(
        &self,
        from: i64,
        air: i64,
        may_borrow: bool,
        has_spoken: impl Fn(NodeId, i64) -> bool,
    ) -> i64 {
        let windows = self.windows.iter().filter(|window| may_borrow || window.kind != Kind::Borrowed);
        let starts = windows.map(|window| (window.opens(&has_spoken).max(from), window.span.end));
        starts
            .filter(|(start, end)| start + air <= *end)
            .map(|(start, _)| start)
            .min()
            .unwrap_or(self.end.max(from))
    }

    /// What is left of the window that `time` is in.
    pub fn left(&self, time: i64, has_spoken: impl Fn(NodeId, i64) -> bool) -> i64 {
        let open = self.windows.iter().filter(|window| window.opens(&has_spoken) <= time);
        open.map(|window| window.span.end - time).fold(0, i64::max)
    }
}

impl Window {
    fn opens(&self, has_spoken: impl Fn(NodeId, i64) -> bool) -> i64 {
        match self.kind {
            Kind::Won(Some((owner, home))) if has_spoken(owner, home) => home,
            _ => self.span.start,
        }
    }
}

//! Lets a node that has missed a growth of the team learn of it from the newcomers themselves.
//!
//! It has no session with a node that it does not know, so no claim message can tell it. A newcomer therefore lists its
//! roster's newcomers to each earlier node that does not answer. The list only grows, so a recording of it is harmless.

use std::cmp::max_by_key;
use std::collections::BTreeMap;
use std::time::Duration;

use rille_claims::Newcomer;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{Draft, Introduction, Item};

use super::Node;

/// A node that knows this one has answered its greeting by then.
const UNANSWERED: Duration = Duration::from_secs(1);
const GAP: Duration = Duration::from_secs(2);
/// The most that the lines take of a frame, unless the first is longer.
const MOST_BYTES: usize = 100;
/// How long status tells of a node that is not in the list.
const SHOWN_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Introductions {
    /// For each listener, when it was last told, and the line that is next.
    told: BTreeMap<NodeId, (Time, usize)>,
    lines: BTreeMap<NodeId, Newcomer>,
    /// All the team's newcomers, once they have been heard and are more than this boot knows.
    pub heard: Option<Vec<Newcomer>>,
    /// The newcomers that the team had chosen when this node's directory was made.
    chosen: Vec<Newcomer>,
    /// When a frame last came from a place beyond this boot's team.
    stranger_at: Option<Time>,
}

impl Node {
    /// Takes a list of newcomers that the team is known to have chosen, to pass on before the claims have told of it.
    pub fn take_chosen_list(&mut self, newcomers: Vec<Newcomer>) {
        self.introductions.chosen = newcomers;
    }

    /// Adds the lines that are due for one node of `audience`.
    pub(super) fn introduce(&mut self, now: Time, radio: usize, audience: NodeSet, draft: &mut Draft) {
        let (me, founders) = (self.store.me, self.schema.team.founders().len());
        // Only what the claims have chosen is passed on. This boot's team may have been written by hand.
        let newcomers =
            max_by_key(&self.introductions.chosen, &self.claims.machine.roster().newcomers, |list| {
                list.len()
            });
        let size = founders + newcomers.len();
        if !(founders..size).contains(&me.index()) {
            return;
        }
        let is_due = |node: &NodeId| {
            let peer = self.links[radio].peer(*node);
            let may_ignore = match self.links[radio].is_calling(now, *node) {
                true => peer.called_at + UNANSWERED <= now && !peer.other_roster,
                // Without broadcast, nothing is heard of a node that lacks this one's address.
                false => !self.links[radio].intervals.broadcast && !self.links[radio].heard.contains(*node),
            };
            let told_at = self.introductions.told.get(node).map_or(self.links.born, |(at, _)| *at);
            may_ignore && told_at + GAP <= now
        };
        let earlier = (audience & NodeSet::all(me.index())) - self.store.retired;
        let Some(node) = earlier.iter().find(is_due) else { return };
        let (told_at, next) = self.introductions.told.entry(node).or_default();
        let spare = draft.room().saturating_sub(MOST_BYTES);
        for count in 0..newcomers.len() {
            let index = *next % newcomers.len();
            let Newcomer { name, address, role } = &newcomers[index];
            let address = address.as_ref().map(ToString::to_string);
            let line = Introduction {
                roster_digest: self.schema.roster_digest,
                last: NodeId(size as u8 - 1),
                node: NodeId((founders + index) as u8),
                name,
                address: address.as_deref(),
                role: *role,
            };
            if !draft.push_sparing(&Item::Introduction(line), if count == 0 { 0 } else { spare }) {
                break;
            }
            (*told_at, *next) = (now, index + 1);
        }
    }

    /// Takes an authentic frame from a place beyond this boot's team.
    pub(super) fn hear_unlisted(&mut self, now: Time, items: &[Item]) {
        let (team, introductions) = (&self.schema.team, &mut self.introductions);
        introductions.stranger_at = Some(now);
        for item in items {
            let &Item::Introduction(Introduction { roster_digest, last, node, role, name, address }) = item
            else {
                continue;
            };
            let Ok(address) = address.map(str::parse).transpose() else { continue };
            let contradicts = team.nodes.get(node.index()).is_some_and(|known| known != name);
            if roster_digest != self.schema.roster_digest || last.index() < team.nodes.len() || contradicts {
                continue;
            }
            introductions.lines.insert(node, Newcomer { name: name.into(), address, role });
            let places = (team.founders().len() as u8..=last.0).map(NodeId);
            let all: Option<Vec<_>> = places.map(|place| introductions.lines.get(&place).cloned()).collect();
            if all.as_ref().map(Vec::len) > introductions.heard.as_ref().map(Vec::len) {
                introductions.heard = all;
            }
        }
        self.step_claims(now);
    }

    pub(super) fn unlisted_problem(&self, now: Time) -> Option<String> {
        let is_shown = self.introductions.stranger_at.is_some_and(|at| now < at + SHOWN_FOR);
        (is_shown && self.outgrown_by().is_none()).then(|| {
            "Frames come from a node that has the team's key and is not in this node's team. If it has been added, it is \
             taken up within seconds, or else once it or this node has met a teammate that knows of that."
                .into()
        })
    }
}

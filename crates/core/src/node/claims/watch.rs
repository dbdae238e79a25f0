//! Notices when claims cannot be granted, and says why.

use std::time::Duration;

use rille_claims::Obstacle;
use rille_types::{NodeSet, Time};

use crate::node::Node;

/// Ten times what a call or a recovery takes on a mesh that is up, so a longer wait is no ordinary one.
const LONG_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Watch {
    /// Since when some voters have been missing and no call has been answered, and which are missing now.
    stall: Option<(Time, NodeSet)>,
}

impl Watch {
    pub fn note_answer(&mut self) {
        self.stall = None;
    }
}

impl Node {
    pub(in crate::node) fn watch_claims(&mut self, now: Time) {
        self.store.set_in_range(self.links.neighbours);
        self.store.set_out_of_reach(self.links.out_of_reach(now, self.store.teammates()));
        self.claims.machine.set_capacity(self.store.capacity(self.claims.machine.capacity()));
        self.note_room_for_claims();
        let missing = match self.claims.machine.obstacle() {
            Some(Obstacle::Silence(nodes) | Obstacle::Recovering(_, nodes)) => Some(nodes),
            _ => self.group().and_then(|group| self.claims.machine.lacked_by(group)),
        };
        let since = self.claims.watch.stall.map_or(now, |(since, _)| since);
        self.claims.watch.stall = missing.map(|nodes| (since, nodes));
    }

    /// This node and its neighbours, unless those hear further nodes.
    fn group(&self) -> Option<NodeSet> {
        let group = self.links.neighbours | NodeSet::of(self.store.me);
        self.links.neighbours.iter().all(|node| group.covers(self.links.session(node).hears)).then_some(group)
    }

    /// Names frames in this node's name that have not been shown to be a running copy's.
    pub(in crate::node) fn duplicate_node_problem(&self, now: Time) -> Option<String> {
        (self.links.own().any(|links| links.has_duplicate_node(now)) && !matches!(self.claims.machine.obstacle(), Some(Obstacle::Copy))).then(|| {
            "Frames in this node's name come from another boot, and are ignored. They are a recording, or a robot that \
             does not hear this one runs from a copy of its directory. Stop any such robot."
                .into()
        })
    }

    pub(in crate::node) fn claims_problem(&self, now: Time) -> Option<String> {
        let machine = &self.claims.machine;
        let (voters, names) = (machine.roster().voters().len(), |nodes| self.schema.names(nodes));
        let first = if machine.has_ruled_out_copy() { "restart this node and " } else { "" };
        // A dead node's file cannot be edited, and its old messages must not hide what else would help.
        let at_odds = machine.at_odds();
        let is_mendable = !(at_odds & self.links.neighbours).is_empty();
        let elsewhere = |place| {
            format!(
                "This node has last run {place}, so this may be a copy of it, and neither votes nor claims. If the other \
                 no longer runs, run `rille resume --claims`. If it does, give this robot a name of its own."
            )
        };
        let forgotten = self.schema.team.everyone() - NodeSet::all(machine.roster().size);
        Some(match machine.obstacle() {
            Some(Obstacle::Copy) => "Another robot runs this node too, from a copy of its directory, so this one neither \
                                     votes nor claims. Stop the other and give it a name of its own, then restart this node."
                .into(),
            Some(Obstacle::OtherHardware) => elsewhere("on other hardware"),
            Some(Obstacle::OtherDirectory) => elsewhere("from another directory"),
            Some(Obstacle::UnknownHardware) => "This node has run since its disk was written, and nothing shows that that run has \
                                                ended. So a copy may be working on its tasks, and its calls about tasks wait. \
                                                If no other robot runs this node, run `rille resume --claims`."
                .into(),
            Some(Obstacle::UsedBefore) => "This node's directory was handed out twice: its log is as `rille` made it for a \
                                           first start, and the team has met this node before. So its calls about tasks wait. \
                                           If no other robot runs this node, run `rille resume --claims`."
                .into(),
            Some(Obstacle::NotAdded) => "Claims wait until this node hears that the team has added it.".into(),
            Some(Obstacle::NoMajority) => format!(
                "Claims cannot be granted: so many of the {voters} voters have been retired at once that the rest are \
                 no majority. If a retired node still runs, bring it into range until the majority has shrunk."
            ),
            Some(Obstacle::NoRecovery) if !is_mendable => "Claims cannot be granted: too few nodes are left for this one to vote again \
                                           after its restart. If its disk is no backup or copy, run `rille resume --disk-is-intact`. \
                                           Lower `disk_faults` in every team file to end this for good."
                .into(),
            Some(Obstacle::LostDisks(_) | Obstacle::LostMajority) if !is_mendable && !forgotten.is_empty() => format!(
                "Voters have lost their disks, and the team has added nodes that may hold tasks. So this node votes on \
                 claims only when it has met one that still knows of that: bring one of {} into range. If none is left, \
                 {first}run `rille resume --claims`: tasks may then be granted again.",
                names(forgotten)
            ),
            Some(Obstacle::LostDisks(nodes)) if !is_mendable => format!(
                "More disks have been lost at once than `disk_faults` allows, so this node votes on claims only when more \
                 of {} have answered it. If they are gone for good, {first}run `rille resume --claims`: their tasks may then be granted \
                 again.",
                names(nodes)
            ),
            Some(Obstacle::LostMajority) if !is_mendable => format!(
                "Most voters have lost their disks, and may have forgotten added nodes that hold tasks. So this node does \
                 not vote on claims. If the team has any node but {}, bring that into range. If not, {first}run `rille \
                 resume --claims` on one node that says this.",
                names(NodeSet::all(machine.roster().size))
            ),
            _ if self.store.lacks_room_for_rounds() => "Claims wait, and so do the new fencing numbers that a reboot gives this \
                                                        node's tasks: its disk is full. Make room on it."
                .into(),
            _ if !at_odds.is_empty() => format!(
                "The team files of {} have another `disk_faults` than this node's, so their votes on claims do not \
                 count here. Give every node the same number.",
                names(at_odds)
            ),
            obstacle => {
                let (_, missing) = self.claims.watch.stall.filter(|(since, _)| now - *since >= LONG_WAIT)?;
                format!("Claims cannot be granted here just now. {}", self.explain_stall(now, obstacle, missing))
            }
        })
    }

    fn explain_stall(&self, now: Time, obstacle: Option<Obstacle>, missing: NodeSet) -> String {
        let (machine, names) = (&self.claims.machine, |nodes| self.schema.names(nodes));
        let (voters, majority) = (machine.roster().voters().len(), machine.roster().majority());
        let near = missing & self.in_range();
        // A way to a node that has gone outlasts it, so only the lack of one is certain.
        let absent = self.links.out_of_reach(now, missing - near);
        let recovering = near & machine.recovering();
        // A minority can retire nobody, and its request would stand when it meets the others again.
        let advice = match voters - absent.len() >= majority {
            true => " Bring them into range, and retire only those that are gone for good.",
            false => " Bring them into range.",
        };
        let cause = match obstacle {
            Some(Obstacle::Recovering(lacking, _)) => {
                format!(
                    "This node votes only once its start has been answered by {lacking} more of its teammates."
                )
            }
            _ => format!("They take {majority} of the {voters} voters."),
        };
        let details = [
            (recovering, "Started, and unable to vote until more teammates have answered", ""),
            (near - recovering, "In reach, and yet to answer", ""),
            (missing - near - absent, "Not heard here or by a neighbour, and yet to answer", ""),
            (absent, "Out of range", advice),
        ];
        let details = details.into_iter().filter(|(nodes, ..)| !nodes.is_empty());
        details
            .fold(cause, |text, (nodes, state, advice)| format!("{text} {state}: {}.{advice}", names(nodes)))
    }
}

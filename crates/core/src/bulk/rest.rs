//! Keeps old runs out of the chores. Every boot leaves runs behind, and a team makes 250,000 in a year.
//!
//! A run is *at rest* once it is whole, has a successor, and leaves nothing to ask of any teammate. It is watched again
//! when the store changes it, or a teammate says something of it.

use rille_log::RunNo;
use rille_types::NodeId;

use super::{Bulk, Context};

impl Bulk {
    /// Notes news of a teammate's share of a run. That can make its parent the next to ask about.
    pub(super) fn watch(&mut self, cx: &Context, no: RunNo) {
        self.watched.insert(no);
        self.watched.extend(cx.store[no].parent.map(|(parent, _)| parent));
    }

    /// The runs that teammates are owed and that may not be at rest, in order.
    pub(super) fn watched_runs(&self, cx: &Context) -> Vec<RunNo> {
        let is_bulk =
            |no: &RunNo| cx.store.get(*no).is_some_and(|run| cx.store.schema.is_bulk(run.name.kind));
        self.watched.union(cx.store.changed()).copied().filter(is_bulk).collect()
    }

    /// Stops watching the runs that have come to rest.
    pub fn let_rest(&mut self, cx: &mut Context) {
        self.add_views(cx);
        self.watched = self.watched_runs(cx).into_iter().filter(|no| !self.is_at_rest(cx, *no)).collect();
        cx.store.forget_changes();
    }

    fn is_at_rest(&self, cx: &Context, no: RunNo) -> bool {
        let (run, view) = (&cx.store[no], &self.views[no as usize]);
        let is_done = |node: NodeId| match view.known.contains(node) {
            true => run.acked[node.index()].min(view.nodes[node.index()].prefix) >= run.end,
            // The question is about a later run first.
            false => run.children.iter().any(|child| !self.views[*child as usize].known.contains(node)),
        };
        let mut others = cx.store.schema.team.everyone().iter().filter(|node| *node != cx.store.me);
        !run.children.is_empty() && !run.is_adrift && run.prefix() >= run.end && others.all(is_done)
    }
}

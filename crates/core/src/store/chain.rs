//! Links each run to the one before it in its stream.

use rille_log::RunNo;

use super::{Run, Store, table};
use crate::wire::{Ancestry, RunName};

impl Store {
    /// Finds or adds a run, and learns its ancestry.
    pub fn meet(&mut self, name: RunName, ancestry: Ancestry) -> RunNo {
        let no = self.find(&name).unwrap_or_else(|| {
            let no = self.runs.len() as RunNo;
            self.runs.push(Some(Run::new(name, self.schema.team.nodes.len())));
            self.by_name.insert(name, no);
            self.by_kind[name.kind.index()].push(no);
            self.save_run(no);
            no
        });
        if ancestry.is_better_than(self[no].ancestry) {
            if self[no].ancestry == Ancestry::Lost {
                self.note_relinked(no);
            }
            self.link(no, ancestry);
            self.save_run(no);
            let is_shared = self.schema.is_bulk(name.kind) && name.kind != self.schema.claims;
            self[no].is_adrift = ancestry == Ancestry::Lost && is_shared && !self.is_current(no);
            // Whatever waited for the ancestry, here or further down the chain, looks again after the commit.
            let mut open = vec![no];
            while let Some(run) = open.pop() {
                self.staged.push((run, 0..0));
                open.extend(&self[run].children);
            }
        }
        no
    }

    /// The same for a run that is known to have `depth` runs before it.
    pub fn meet_at(&mut self, name: RunName, ancestry: Ancestry, depth: u32) -> RunNo {
        let no = self.meet(name, ancestry);
        if depth > self[no].depth {
            self[no].depth = depth;
            table::save(&mut self.log, &table::key(table::DEPTH, &no.to_be_bytes()), &depth);
        }
        no
    }

    /// Notes that a run's link was lost, here or elsewhere. Every disk must know, because tokens outlive disks.
    pub fn note_relinked(&mut self, no: RunNo) {
        if self.relinked.insert(no) {
            self.log.put(&table::key(table::RELINKED, &no.to_be_bytes()), &[]);
            self.staged.push((no, 0..0));
        }
    }

    /// Those of `no` and its ancestors that have regained their links.
    pub fn relinked_up_to(&self, no: RunNo) -> Vec<RunNo> {
        let leads_to_it =
            |run: &RunNo| *run == no || self.ancestors(no).any(|(ancestor, _)| ancestor == *run);
        self.relinked.iter().copied().filter(leads_to_it).collect()
    }

    /// Lets subscribers read a run of lost ancestry, once they have read the other chains that are known by now.
    pub fn moor(&mut self, no: RunNo) {
        self[no].is_adrift = false;
        self.staged.push((no, 0..0));
    }

    pub(super) fn link(&mut self, no: RunNo, ancestry: Ancestry) {
        self[no].ancestry = ancestry;
        if let Ancestry::After { boot, len } = ancestry {
            let parent = self.meet(RunName { boot, ..self[no].name }, Ancestry::Unknown);
            // No honest node names a descendant as its parent, and every walk up a chain relies on that.
            if parent != no
                && (self[no].children.is_empty() || self.ancestors(parent).all(|(run, _)| run != no))
            {
                self[no].parent = Some((parent, len));
                self[parent].children.push(no);
                self.learn_end(parent, len);
            }
        }
        self.update_rooted(no);
    }

    /// The runs before `no` in its stream, nearest first, with how much of each precedes it.
    pub fn ancestors(&self, no: RunNo) -> impl Iterator<Item = (RunNo, u64)> {
        std::iter::successors(self[no].parent, |(parent, _)| self[*parent].parent)
    }

    /// Whether a place, a run and an offset, comes no later than another on one chain.
    pub fn precedes(&self, (no, offset): (RunNo, u64), later: (RunNo, u64)) -> bool {
        std::iter::once(later).chain(self.ancestors(later.0)).any(|(run, len)| run == no && offset <= len)
    }

    /// The first known run of the chain that `no` is on.
    pub fn root(&self, no: RunNo) -> RunNo {
        self.ancestors(no).last().map_or(no, |(run, _)| run)
    }

    /// Whether saying that a child is rooted says all that there is to say about this run.
    pub fn is_covered(&self, no: RunNo) -> bool {
        let run = &self[no];
        let covers = |child: &Run| child.rooted && child.parent.is_some_and(|(_, len)| len >= run.end);
        run.children.iter().any(|&child| covers(&self[child]))
    }

    pub(super) fn update_rooted(&mut self, first: RunNo) {
        let mut open = vec![first];
        while let Some(no) = open.pop() {
            let rooted = match self[no].parent {
                Some((parent, len)) => self[parent].rooted && self[parent].durable() >= len,
                None => self[no].ancestry != Ancestry::Unknown,
            };
            if std::mem::replace(&mut self[no].rooted, rooted) != rooted || no == first {
                open.extend(&self[no].children);
            }
        }
    }
}

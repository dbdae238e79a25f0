//! Adds boots to a stream: each as the next span of a run, or as a new run that is linked to the one before it.
//!
//! A boot on a sound disk says that it *continues* the last. It then extends that boot's run, wherever that still ends
//! at the same place. So a stream has one run, and one or two more for each disk fault.

use rille_log::RunNo;
use rille_types::TypeId;
use rille_wire::{Ack, Ancestry, RecordId, RunName};

use crate::{Run, Store, table};

impl Store {
    /// Finds or adds a boot, and learns its ancestry. Returns the run in which it starts.
    pub fn meet(&mut self, name: RunName, ancestry: Ancestry) -> RunNo {
        let Some((no, span)) = self.first_span(name) else {
            return self.extend(name, ancestry).unwrap_or_else(|| self.add_run(name, ancestry));
        };
        if span.start == 0 && ancestry.is_better_than(self[no].ancestry) {
            self.link(no, ancestry);
            self.save_run(no);
            // Whatever waited for the ancestry, here or further down the chain, looks again after the commit.
            let mut open = vec![no];
            while let Some(run) = open.pop() {
                self.runs.staged.push((run, 0..0));
                open.extend(&self[run].children);
            }
        }
        no
    }

    pub(super) fn add_run(&mut self, name: RunName, ancestry: Ancestry) -> RunNo {
        let no = self.run_count() as RunNo;
        self.runs.insert(no, Run::new(name, ancestry, self.schema.team.nodes.len()));
        self.link(no, ancestry);
        self.save_run(no);
        self.save_skipped(no);
        self.runs.staged.push((no, 0..0));
        no
    }

    /// Makes a boot the next span of the run that it continues, if that run ends where the boot starts.
    fn extend(&mut self, name: RunName, ancestry: Ancestry) -> Option<RunNo> {
        let Ancestry::Continues { boot, len } = ancestry else { return None };
        let (no, last) = self.nearest(RunName { boot, ..name }, len)?;
        let (run, start) = (&self[no], last.position(len));
        // The run that this disk writes takes no boot of another disk.
        let may_follow = self.head(name.kind) != Some(no) || (name.origin, name.boot) == (self.me, self.boot);
        let is_at_end = last.end == u64::MAX && start > last.start && start >= run.end;
        if !may_follow || !is_at_end || run.ancestry == Ancestry::Unknown {
            return None;
        }
        self.learn_end(no, start);
        self.runs.get_mut(no).later_boots.push((name.boot, start));
        if self.is_current(no) {
            let run = self.runs.get_mut(no);
            (run.reached, run.sent) = (start, start);
        }
        self.set_ack(no, name.origin, Ack::WRITER);
        self.runs.extended.insert((name.kind, name.origin, no));
        self.touch_last_page(no);
        self.save_run(no);
        self.runs.staged.push((no, 0..0));
        Some(no)
    }

    /// This boot's run of a type, which starts with its first write.
    pub fn own_run(&mut self, kind: TypeId) -> RunNo {
        let name = RunName { kind, origin: self.me, boot: self.boot };
        self.find(&name).unwrap_or_else(|| {
            let ancestry = match self.runs.own_ancestry[kind.index()] {
                Ancestry::First if self.is_first_since_fault(kind) => Ancestry::FirstAfterFault,
                Ancestry::After { boot, len } if self.is_first_since_fault(kind) => {
                    Ancestry::AfterFault { boot, len }
                }
                Ancestry::After { boot, len } if self.may_continue(kind) => Ancestry::Continues { boot, len },
                other => other,
            };
            let (no, key) = (self.meet(name, ancestry), self.type_key(table::HEAD, kind));
            table::save(&mut self.log, &key, &no);
            if self.has_records(no) {
                self.note_writer(kind);
            }
            no
        })
    }

    /// Whether the run that this disk last wrote is just as it was left. Otherwise a new run keeps the next records from
    /// waiting behind a hole, and starts at the same place on every node.
    fn may_continue(&self, kind: TypeId) -> bool {
        let Some(no) = self.head(kind) else { return false };
        let run = &self[no];
        table::load(&self.log, &self.type_key(table::WRITTEN, kind)) == Some((no, run.end))
            && run.prefix() == run.end
            && run.last_span().start < run.end
            && run.children.is_empty()
            && !self.given_up(no).has_losses()
            && (run.applied == run.end || !self.schema.is_tabled(kind))
    }

    /// The run in which this node keeps the time-sensitive records of a teammate's boot.
    pub fn guest_run(&mut self, name: RunName) -> RunNo {
        self.tail_of(name).unwrap_or_else(|| {
            let last = self.runs_of(name.kind).filter(|(_, run)| run.name.origin == name.origin).last();
            let ancestry = last.map_or(Ancestry::First, |(_, run)| {
                let span = run.last_span();
                Ancestry::Continues { boot: span.name.boot, len: span.offset_at(run.end.max(span.start)) }
            });
            self.meet(name, ancestry)
        })
    }

    /// Gives up on learning what precedes a run.
    pub fn lose_link(&mut self, no: RunNo) {
        self.meet(self[no].name, Ancestry::Lost);
    }

    /// Links a run to its parent. One that is not known, after damage, gets a run that is known only by name.
    pub(crate) fn link(&mut self, no: RunNo, ancestry: Ancestry) {
        self.runs.get_mut(no).ancestry = ancestry;
        if let Some((boot, len)) = ancestry.parent() {
            let name = RunName { boot, ..self[no].name };
            self.meet(name, Ancestry::Unknown);
            let (parent, span) = self.reach(name, len).expect("it was just met");
            // No honest node names a descendant as its parent, and every walk up a chain relies on that.
            if parent != no
                && (self[no].children.is_empty() || self.ancestors(parent).all(|(run, _)| run != no))
            {
                self.runs.get_mut(no).parent = Some((parent, span.position(len)));
                self.runs.get_mut(parent).children.push(no);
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

    /// What this boot's records of a type follow.
    pub fn own_ancestry(&self, kind: TypeId) -> Ancestry {
        self.runs.own_ancestry[kind.index()]
    }

    /// Whether what this boot writes next follows the byte before `end`.
    pub fn is_on_own_chain(&self, no: RunNo, end: u64) -> bool {
        self.own_tip(self[no].name.kind).is_some_and(|tip| self.precedes((no, end), tip))
    }

    /// The run and the position that this boot's next record of a type follows.
    pub(super) fn own_tip(&self, kind: TypeId) -> Option<(RunNo, u64)> {
        if let Some(no) = self.find(&RunName { kind, origin: self.me, boot: self.boot }) {
            return Some((no, self[no].end));
        }
        let (boot, seq) = self.runs.own_ancestry[kind.index()].parent()?;
        self.locate(RecordId { kind, origin: self.me, boot, seq })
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
            if std::mem::replace(&mut self.runs.get_mut(no).rooted, rooted) != rooted || no == first {
                open.extend(&self[no].children);
            }
        }
    }
}

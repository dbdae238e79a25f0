//! Who asks for offered files. Their chunks are owed to nobody else.
//!
//! All who are *served* in a stream are owed all of its chunks. So an asker out of reach is served only while no other is in reach,
//! or if its file is carried.
//!
//! Every node works that out from the notes, and tells its core. An asker does so before it writes its note, and an origin
//! before it answers that. Where two nodes still differ, a chunk becomes a gap, which the next pass mends.

use std::collections::BTreeMap;

use rille_types::{NodeId, NodeSet, TypeId};

use super::notes::{FileId, Manifest, Progress, Source, Stage};
use super::worker::Worker;

/// A lane of offered files, and an origin.
type Stream = (TypeId, NodeId);

#[derive(Default)]
pub struct Askers {
    /// Only the files that have any.
    by_file: BTreeMap<FileId, Asked>,
    /// As the core has been told, if it has.
    served: Option<BTreeMap<Stream, NodeSet>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Asked {
    stream: Stream,
    nodes: NodeSet,
    carry: bool,
}

impl Askers {
    /// Those that ask for a file, and are served.
    pub fn of_file(&self, id: FileId) -> NodeSet {
        self.by_file.get(&id).map_or(NodeSet::EMPTY, |asked| asked.nodes & self.of_stream(asked.stream))
    }

    /// Those that are served.
    pub fn of_stream(&self, stream: Stream) -> NodeSet {
        self.served.as_ref().and_then(|served| served.get(&stream)).copied().unwrap_or_default()
    }

    fn choose(&self, absent: NodeSet) -> BTreeMap<Stream, NodeSet> {
        let mut streams = BTreeMap::<Stream, (NodeSet, NodeSet)>::new();
        for Asked { stream, nodes, carry } in self.by_file.values() {
            let (all, carried) = streams.entry(*stream).or_default();
            *all |= *nodes;
            *carried |= if *carry { *nodes } else { NodeSet::EMPTY };
        }
        let served = |(all, carried)| if absent.covers(all) { all } else { (all - absent) | carried };
        streams.into_iter().map(|(stream, askers)| (stream, served(askers))).collect()
    }
}

impl Worker {
    /// Looks at these files again.
    pub fn follow_askers(&mut self, ids: &[FileId]) {
        let mut has_changed = false;
        for &id in ids {
            let (now, by_file) = (self.find_askers(id), &mut self.catalog.askers.by_file);
            has_changed |= now != by_file.remove(&id);
            by_file.extend(now.map(|askers| (id, askers)));
        }
        if has_changed {
            self.serve_askers();
        }
    }

    /// Looks at who is in reach, and tells the core if others are served now.
    pub fn serve_askers(&mut self) {
        let Ok(absent) = self.shared.with_boot(|boot, now| boot.node.out_of_reach(now)) else { return };
        let (askers, me) = (&mut self.catalog.askers, self.shared.identity.me);
        let served = askers.choose(absent);
        if askers.served.as_ref() == Some(&served) {
            return;
        }
        let _ = self.shared.give_input(|boot, now| boot.node.set_askers(now, served.clone()));
        let before = askers.served.replace(served.clone()).unwrap_or_default();
        let own = |all: BTreeMap<Stream, NodeSet>| all.into_iter().filter(|((_, origin), _)| *origin == me);
        if own(before).ne(own(served)) {
            self.sender.end_offered_waits();
            self.sender.files.unsettle(askers.by_file.keys().copied());
        }
    }

    fn find_askers(&self, id: FileId) -> Option<Asked> {
        let (catalog, team) = (&self.catalog, &self.catalog.team);
        let file @ Manifest { kind, origin, carry, .. } = self.manifest(id).filter(|file| file.offered)?;
        let is_asker = |node: &&str| match *node == catalog.me {
            true => self.receiver.files.get(&id).is_some_and(|it| it.stage == Stage::Receiving),
            false => {
                catalog.progress(id, node).is_some_and(Progress::asks) && !catalog.retired.contains(*node)
            }
        };
        let nodes: NodeSet =
            catalog.recipients(kind, origin).filter(is_asker).filter_map(|it| team.node_id(it)).collect();
        let is_open = !nodes.is_empty() && catalog.source(id) != Some(Source::Cancelled);
        is_open.then_some(Asked { stream: catalog.stream(file)?, nodes, carry: *carry })
    }
}

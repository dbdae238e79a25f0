//! What keeps pruning from freeing more, and how to say that to an operator.

use std::collections::BTreeMap;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, TypeId};

use crate::Store;
use crate::runs::reader::{Reader, Step};

/// As the last pruning has found them.
#[derive(Default)]
pub struct Obstacles {
    /// For each teammate, the bytes that it has yet to acknowledge.
    owed: BTreeMap<NodeId, u64>,
    /// For each type, the bytes that nobody is owed, but that a named cursor or a subscriber has yet to pass.
    unread: BTreeMap<TypeId, u64>,
    /// For each type, the bytes that nobody is owed and that `keep` has stay, with the observers that lack them.
    retained: BTreeMap<TypeId, (u64, NodeSet)>,
    /// Where such a reader was last found to stand before a whole record.
    readable_at: BTreeMap<RunNo, u64>,
    /// For each run, the bytes that were last found to stay only for an open [window](Store::is_window_passed).
    in_windows: BTreeMap<RunNo, u64>,
}

impl Obstacles {
    /// Forgets what each pruning counts anew.
    pub fn start_count(&mut self) {
        self.owed.clear();
        self.unread.clear();
        self.retained.clear();
    }

    pub fn unread(&self, kind: TypeId) -> u64 {
        self.unread.get(&kind).copied().unwrap_or(0)
    }

    pub fn retained(&self, kind: TypeId) -> u64 {
        self.retained.get(&kind).map_or(0, |(bytes, _)| *bytes)
    }

    pub fn all_retained(&self) -> u64 {
        self.retained.values().map(|(bytes, _)| bytes).sum()
    }

    pub fn in_windows(&self) -> u64 {
        self.in_windows.values().sum()
    }

    pub fn set_in_window(&mut self, no: RunNo, bytes: u64) {
        match bytes {
            0 => self.in_windows.remove(&no),
            _ => self.in_windows.insert(no, bytes),
        };
    }
}

impl Store {
    /// Counts what keeps the rest of a run here. Its readers have come as far as `passed`.
    pub(super) fn note_obstacles(&mut self, no: RunNo, passed: u64) {
        let run = &self[no];
        let teammates = if self.schema.is_bulk(run.name.kind) { self.keepers(no) } else { NodeSet::EMPTY };
        let lagging: NodeSet = teammates.iter().filter(|node| run.ack(*node).to < run.top()).collect();
        let acked = if lagging.is_empty() { run.top() } else { self.acked_by_all(no) };
        let acked = acked.min(self.readable_end(no));
        for node in lagging.iter() {
            let owed = self.held_bytes(no, self[no].ack(node).to..u64::MAX);
            *self.room.obstacles.owed.entry(node).or_default() += owed;
        }
        let retained_from = self.retained_from(no).min(acked);
        self.note_retained(no, retained_from..acked);
        let acked = retained_from;
        if passed < acked && self[no].rooted && self.is_readable_at(no, passed.max(self[no].pruned)) {
            let unread = self.held_bytes(no, passed..acked);
            *self.room.obstacles.unread.entry(self[no].name.kind).or_default() += unread;
        }
    }

    fn note_retained(&mut self, no: RunNo, bytes: Range<u64>) {
        let end = if self.is_carried(no) { bytes.end.min(self.kept(no)) } else { bytes.end };
        let held = if bytes.start < end { self.held_bytes(no, bytes.start..end) } else { 0 };
        if held > 0 {
            let lacking = self.awaited_observers(no).iter().filter(|node| self[no].ack(*node).to < end);
            let lacking: NodeSet = lacking.collect();
            let (total, observers) = self.room.obstacles.retained.entry(self[no].name.kind).or_default();
            (*total, *observers) = (*total + held, *observers | lacking);
        }
    }

    /// Whether a reader at `offset` could go on. None can pass the part of a record. A whole one is read only once for this.
    fn is_readable_at(&mut self, no: RunNo, offset: u64) -> bool {
        let is_readable = self.room.obstacles.readable_at.get(&no) == Some(&offset)
            || !matches!(Reader::default().skim(self, no, offset), Step::Wait { .. });
        self.room.obstacles.readable_at.extend(is_readable.then_some((no, offset)));
        is_readable
    }

    /// The bytes that the last pruning has left only for readers.
    pub fn unread_bytes(&self) -> u64 {
        self.room.obstacles.unread.values().sum()
    }

    /// In words, what takes the room and what would free it. This node or a neighbour hears the `reachable` teammates.
    /// `readers` says who keeps the unread bytes.
    pub fn why_full(&self, reachable: NodeSet, readers: &str) -> String {
        let (owed, team, unread) = (&self.room.obstacles.owed, &self.schema.team, self.unread_bytes());
        // Those that are owed far less than another hold nothing up.
        let most = owed.values().copied().max().unwrap_or(0);
        let creditors: NodeSet = owed.keys().copied().filter(|node| owed[node] > most / 2).collect();
        let debt = |nodes: NodeSet| {
            let bytes = nodes.iter().map(|node| owed[&node]).max()?;
            Some(format!("{bytes} bytes are owed to {}", self.schema.names(nodes)))
        };
        let budget = team.disk_budget.filter(|_| !self.log.is_disk_the_limit());
        let causes = [
            debt(creditors - reachable).map(|debt| {
                format!("{debt}, out of range: bring them into range, and retire only those that are gone for good.")
            }),
            debt(creditors & reachable).map(|debt| format!("{debt}, in range, and are freed as they arrive there.")),
            (unread > 0)
                .then(|| format!("{unread} bytes are unread: {readers}.")),
            (self.log.withheld() > 0).then(|| {
                format!(
                    "The file system has not freed {} bytes that this node has removed, so it keeps its other history: \
                     if that lasts, delete any snapshot of that file system, and any hard links to the log.",
                    self.log.withheld()
                )
            }),
            Some(match budget {
                _ if self.log.lacks_files() => "The disk has no inodes left: delete other files.".into(),
                Some(budget) => {
                    format!(
                        "Rille takes {} bytes of a `disk_budget` of {budget}, and keeps room for more urgent records \
                         and for draining.",
                        self.log.used()
                    )
                }
                None => {
                    format!("Rille takes {} bytes, and other files the rest of the disk.", self.log.used())
                }
            }),
        ];
        let left_out = self.left_out_bytes().into_iter().map(|(name, bytes)| {
            format!(
                "{bytes} bytes are records of the type {name:?}, which the team file no longer has: put it back until \
                 they are delivered, read or deleted."
            )
        });
        let retained = self.room.obstacles.retained.iter().map(|(kind, (bytes, observers))| {
            let (name, observers) = (&self.schema[*kind].name, self.schema.names(*observers));
            match self.is_kept_always(*kind) {
                true => format!("{bytes} bytes of {name:?} are kept \"always\": give this node more room, or another `keep`."),
                false => format!(
                    "{bytes} bytes of {name:?} are kept for {observers}, as observers in its `to`: bring them into range, \
                     make a node with more room the type's custodian, or set `keep = \"while-room\"` to let them miss records."
                ),
            }
        });
        left_out.chain(retained).chain(causes.into_iter().flatten()).collect::<Vec<_>>().join(" ")
    }
}

//! P3 across a disk fault: a subscriber is told of the break by the time of the first record after it, and a record that comes
//! after later ones is marked as late.
//!
//! That holds after any number of faults. A stream that has had one, which its origin has noticed, gets no record as late that is not.
//! Both marks say that the order is unknown. After any fault that may be true until the origin has heard of its other disks.

use rille_types::{BootId, NodeId, NodeSet, Policy, Time};
use rustc_hash::FxHashMap;

use super::needless::knows_lost_disks;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;
use crate::{NodeChange, Promise, RecordId};

/// A time-sensitive record names this many earlier boots of its stream.
const NAMED_BOOTS: usize = 5;

/// How far one application has come among the lives of one origin's disk, in one stream.
#[derive(Clone, Copy, Default)]
struct Reader {
    /// The latest of which it has had a record since it last went back.
    read: u32,
    /// The latest of which it has ever had a record or a gap.
    reached: u32,
    /// The boot of the last record, if that came without a mark, and the subscription has stayed open since.
    unmarked: Option<BootId>,
}

#[derive(Default)]
pub struct Breaks {
    readers: FxHashMap<(NodeId, usize), Reader>,
    /// For each node with disk faults, whether each shows at its next start.
    faults: FxHashMap<NodeId, Vec<bool>>,
    /// The nodes that a client has shown a past which they never had.
    pub misled: NodeSet,
    /// The records that are about to be delivered with a mark.
    pub after_break: Vec<(NodeId, RecordId)>,
    pub late: Vec<(NodeId, RecordId)>,
}

impl Breaks {
    pub fn disk_fault(&mut self, facts: &Facts, node: NodeId, fault: NodeChange) {
        // A node that has yet to join may have no disk to lose.
        let mut streams = facts.history.streams.iter();
        let has_run = node.index() < facts.setup.team.founders().len()
            || streams.any(|it| it.origin == node && !it.runs.is_empty());
        let is_noticed = has_run && matches!(fault, NodeChange::Wipe | NodeChange::Restore(_));
        self.faults.entry(node).or_default().push(is_noticed);
        if matches!(fault, NodeChange::Wipe | NodeChange::NewLog) {
            self.readers.retain(|(reader, _), _| *reader != node);
        }
    }

    /// `node`'s application goes on from what its cursor has saved.
    pub fn rewind(&mut self, node: NodeId) {
        self.readers
            .iter_mut()
            .filter(|((of, _), _)| *of == node)
            .for_each(|(_, reader)| (reader.read, reader.unmarked) = (0, None));
    }

    /// Its next boot may know less of the boots that the token names.
    pub fn power_off(&mut self, node: NodeId) {
        self.readers.iter_mut().filter(|((of, _), _)| *of == node).for_each(|(_, it)| it.unmarked = None);
    }

    pub fn gap(&mut self, facts: &Facts, node: NodeId, place: RecordId) {
        let index = facts.history.stream_index(place.origin, place.kind);
        let stream = &facts.history.streams[index];
        let life =
            stream.run_of(place.boot).map_or(facts.history.life(place.origin), |run| stream.runs[run].life);
        let reader = self.readers.entry((node, index)).or_default();
        (reader.reached, reader.unmarked) = (reader.reached.max(life), None);
    }

    pub fn delivered(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        (node, id): (NodeId, RecordId),
        entry: &Entry,
    ) {
        let [is_after_break, is_late] = [&mut self.after_break, &mut self.late]
            .map(|marks| marks.extract_if(.., |it| *it == (node, id)).count() > 0);
        let mut object = |how: &str| {
            violations.add(Promise::P3, at, node, || format!("got {} {how}", facts.describe(entry)))
        };
        let Some(faults) = self.faults.get(&id.origin) else {
            // A false alarm is a break too.
            let may_be_alarmed = self.misled.contains(id.origin);
            let is_needless = is_after_break && !may_be_alarmed || is_late && !is_after_break;
            if is_needless && is_after_break && is_late && has_missed_boots(facts, node, entry) {
                violations.add(Promise::P3, at, node, || {
                    format!("got {} with both marks of a break, after missed boots", facts.describe(entry))
                });
            } else if is_needless {
                object("with the mark of a disk fault that has not been");
            }
            return;
        };
        if facts.def(id.kind).policy != Policy::All {
            return;
        }
        let reader = self.readers.entry((node, facts.history.stream_index(id.origin, id.kind))).or_default();
        let (life, is_plain) = (entry.rank.life, faults == &[true]);
        // Ages order time-sensitive records. A reader that has restarted may not know that of its token's last, from the lost disk.
        let is_undated = || {
            let moments = facts.world.during(entry.write.called, at);
            life > 0 && facts.expiry(id.kind).is_some() && moments.iter().any(|it| !it.awake.contains(node))
        };
        if life < reader.read && !is_late {
            object("after records of a later disk, and was not told that it is late");
        } else if is_plain && life > reader.reached && !is_after_break {
            object("from a new disk, and was not told of the break");
        } else if is_plain && is_late && !is_after_break && life >= reader.reached && !is_undated() {
            object("as late, though it has had nothing later");
        } else if is_late != is_after_break && reader.unmarked == Some(id.boot) {
            object("with one mark, straight after a record of the same boot that had none");
        } else if is_late && is_after_break && knows_lost_disks(facts, node, entry.write.called) {
            object("in unknown order, though the team had been together since the last disk fault");
        }
        let unmarked = (!is_late && !is_after_break).then_some(id.boot);
        *reader = Reader { read: reader.read.max(life), reached: reader.reached.max(life), unmarked };
    }
}

/// Whether a reader may lack the boots that link a time-sensitive record to its token. It has had nothing of those that the record
/// names, or has had a disk fault.
fn has_missed_boots(facts: &Facts, node: NodeId, entry: &Entry) -> bool {
    let Some(first) = entry.run.checked_sub(NAMED_BOOTS) else { return false };
    let named = &facts.history.stream(entry.origin, entry.kind).runs[first..entry.run];
    let has_had_any = named.iter().flat_map(|run| &run.writes).any(|write| write.given.contains(node));
    facts.expiry(entry.kind).is_some() && (!has_had_any || facts.history.life(node) > 0)
}

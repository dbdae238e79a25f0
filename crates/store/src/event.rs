//! What the store finds out while it is being used, for the node to act on.

use rille_log::RunNo;

use super::Store;

/// In the order in which they are handed out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreEvent {
    /// The run has lost bytes to damage, for the protocol to fetch again.
    Damaged(RunNo),
    /// Damage has taken current values for good.
    ValuesLost,
    /// Something has shown a past of this node that its disk does not have.
    LostPast,
    /// The hold has begun, moved on a stage or ended.
    HoldMoved,
    /// This node has another role.
    RoleChanged,
}

impl Store {
    /// The next event. One that occurs again before it is handed out counts once.
    pub fn poll_event(&mut self) -> Option<StoreEvent> {
        self.events.pop_first()
    }

    /// Notes a sign that this node has written more than its disk has.
    pub fn note_lost_past(&mut self) {
        self.end_earlier_inquiries();
        self.note_all_missed(false);
        self.events.insert(StoreEvent::LostPast);
    }
}

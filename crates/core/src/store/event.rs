//! What the store finds out while it is being used, for the node to act on.

use rille_log::RunNo;
use rille_types::TypeId;

use super::Store;

/// In the order in which they are handed out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// The run has lost bytes to damage, for the protocol to fetch again.
    Damaged(RunNo),
    /// The team has given up bytes of this `latest` type.
    GaveUp(TypeId),
    /// Something has shown a past of this node that its disk does not have.
    LostPast,
}

impl Store {
    /// The next event. One that occurs again before it is handed out counts once.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_first()
    }

    /// Notes a sign that this node has written more than its disk has.
    pub fn note_lost_past(&mut self) {
        self.end_earlier_inquiries();
        self.events.insert(Event::LostPast);
    }
}

//! What a frame has said so far, and its later items may leave out.

use rille_types::{BootId, NodeId};

#[derive(Clone, Default)]
pub struct Said {
    /// The boots that labels have given, each with its origin and the boot of its run's parent.
    /// A boot writes a run of each type, and they mostly follow the runs of one other boot.
    boots: Vec<(NodeId, BootId, Option<BootId>)>,
    /// The digests of the sender's node list and types, and its word on itself, as the last echo gave them.
    pub digests: Option<([u32; 2], u64)>,
}

impl Said {
    /// The boot last given for `origin`, and that of its run's parent.
    pub fn boots(&self, origin: NodeId) -> Option<(BootId, Option<BootId>)> {
        self.boots.iter().rfind(|(node, ..)| *node == origin).map(|&(_, boot, parent)| (boot, parent))
    }

    pub fn add_boots(&mut self, origin: NodeId, boot: BootId, parent: Option<BootId>) {
        self.boots.push((origin, boot, parent));
    }

    /// Runs `write`, and forgets what it has said unless it gives `true`.
    pub fn attempt(&mut self, write: impl FnOnce(&mut Self) -> bool) -> bool {
        let (boots, digests) = (self.boots.len(), self.digests);
        let is_kept = write(self);
        if !is_kept {
            self.boots.truncate(boots);
            self.digests = digests;
        }
        is_kept
    }
}

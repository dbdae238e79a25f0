//! Gives the node's status what it must say of files.

use super::notes::Stage;
use super::worker::Worker;

impl Worker {
    /// For each cause that holds files up, the first of them and what ends the wait.
    pub fn problems(&self) -> Vec<String> {
        let catalog = &self.catalog;
        let own = || self.sender.files.values().filter(|file| !file.is_cancelled).map(|file| &file.manifest);
        let no_room = self.receiver.files.values().find(|file| file.stage == Stage::NoRoom);
        let problems = [
            own().next().filter(|_| catalog.is_relay()).map(|file| {
                format!("The file {:?} waits, since a relay sends none. Make this node a member.", file.name)
            }),
            own().find(|file| !catalog.has_recipients(&file.kind)).map(|file| {
                format!("The file {:?} has no recipient left, and this node keeps it. Give its type one, or cancel the file.", file.name)
            }),
            self.sender.paused(catalog).map(|file| {
                format!(
                    "Sending {:?} pauses, since a recipient is owed a quarter of the log's room. Bring that one into range, or retire it.",
                    file.name
                )
            }),
            no_room.map(|file| &file.manifest).map(|file| {
                format!("The file {:?} from {:?} waits for room on this disk. Remove other files, or decline it.", file.name, file.origin)
            }),
            self.orphans().find_map(|(id, file)| {
                let node = catalog.unheard_since_loss(id).find(|node| *node != catalog.me)?;
                Some(format!(
                    "The file {:?} is gone from its origin, and {node:?} may carry the rest. Bring that one into range, or retire it, or decline the file.",
                    file.manifest.name
                ))
            }),
            self.last_failure.as_ref().map(|cause| format!("Files are held up: {cause}.")),
        ];
        problems.into_iter().flatten().collect()
    }
}

//! Gives up the files of which their origin will send no more, once teammates have brought all that they carry.
//!
//! Invariant: a file that a recipient has called lost never arrives there.

use std::time::{Duration, Instant};

use anyhow::Result;
use rille_core::Node;
use rille_types::{NodeId, TypeId};

use super::notes::{FileId, Manifest, Note, Progress, Source, Stage};
use super::receiver::Incoming;
use super::worker::Worker;

/// How long a file must stand still after the last teammate's answer, which may pass the word of what that one holds.
const QUIET: Duration = Duration::from_secs(5);

impl Worker {
    /// Those that lack bytes which no pass and no last marker will follow.
    pub fn orphans(&self) -> impl Iterator<Item = (FileId, &Incoming)> {
        let files = self.receiver.files.iter().map(|(id, file)| (*id, file));
        files
            .filter(|(id, Incoming { manifest, stage, .. })| {
                let source = self.catalog.source(*id);
                let is_left = source == Some(Source::Lost)
                    || source == Some(Source::Delivered) && !self.catalog.is_for_me(manifest)
                    || self.catalog.retired.contains(&manifest.origin);
                is_left && matches!(stage, Stage::Receiving | Stage::NoRoom)
            })
            .filter(|(_, file)| file.bytes() < file.manifest.size)
    }

    /// At each tick: answers the losses that are new here, and gives up what cannot come.
    pub async fn settle_orphans(&mut self) -> Result<()> {
        // A revision may make this node a recipient again, so such a file is not lost. It then starts anew.
        if !self.catalog.doubts_settings() {
            let left_out = self.receiver.files.iter().filter(|(_, file)| {
                matches!(file.stage, Stage::Receiving | Stage::NoRoom)
                    && self.catalog.leaves_me_out(&file.manifest.kind)
            });
            for id in Vec::from_iter(left_out.map(|(id, _)| *id)) {
                self.receiver.drop_unless_whole(&self.shelf, id)?;
            }
        }
        let still = self.orphans().filter(|(id, _)| self.catalog.unheard_since_loss(*id).next().is_none());
        let since = |(id, file): (FileId, &Incoming)| {
            let known = self.still.get(&id).filter(|(bytes, _)| *bytes == file.bytes());
            (id, known.copied().unwrap_or((file.bytes(), Instant::now())))
        };
        self.still = still.filter(|(_, file)| !self.awaits_chunks(&file.manifest)).map(since).collect();
        for (id, _) in self.still.iter().filter(|(_, (_, since))| since.elapsed() >= QUIET) {
            self.receiver.give_up(&self.shelf, *id)?;
        }

        // The answer says that this node has no more to bring. A recipient forgets in a crash what it has only heard of.
        let is_due = |(id, (file, _)): &(&FileId, &(Manifest, Source))| {
            !self.catalog.is_relay()
                && self.catalog.unheard_since_loss(**id).any(|node| node == self.catalog.me)
                && !self.ask_of_stream(file, Node::carries_records)
        };
        let due: Vec<_> = self.catalog.manifests.iter().filter(is_due).map(|(id, _)| *id).collect();
        let catalog = &mut self.catalog;
        for id in due {
            // A log that is behind may have yet to regain this node's last note.
            if catalog.read(id).await.is_some() {
                let blank = Progress {
                    stage: Stage::Receiving,
                    bytes: 0,
                    ask: None,
                    is_dropped_unread: false,
                    knows_of_loss: false,
                    sent_ms: 0,
                };
                let own = catalog.progress(id, &catalog.me).cloned().unwrap_or(blank);
                catalog.write(id, Note::Progress(Progress { knows_of_loss: true, ..own })).await?;
            }
        }
        Ok(())
    }

    /// Whether the node knows of records in a file's stream that have neither come nor become a gap.
    fn awaits_chunks(&self, file: &Manifest) -> bool {
        self.catalog.is_for_me(file) && self.ask_of_stream(file, Node::awaits_records)
    }

    /// True also while the node cannot tell.
    fn ask_of_stream(&self, file: &Manifest, question: fn(&Node, NodeId, TypeId) -> bool) -> bool {
        let ask = |(lane, origin)| self.shared.with_boot(|boot, _| question(&boot.node, origin, lane));
        self.catalog.stream(file).is_some_and(|stream| ask(stream).unwrap_or(true))
    }
}

//! Works out the state of each file that this node knows.

use std::collections::BTreeSet;

use rille_client::Transfer;
use rille_client::proto::transfer::{Recipient, State};

use super::notes::{FileId, Manifest, Source};
use super::order::oldest_first;
use super::sender::is_delivered;
use super::worker::Worker;

impl Worker {
    /// Those of the notes, and those that only this disk has.
    pub fn all_ids(&self) -> BTreeSet<FileId> {
        let here = self.sender.files.keys().chain(self.receiver.files.keys());
        self.catalog.manifests.keys().chain(here).copied().collect()
    }

    /// The same of one name.
    pub fn ids_named(&self, kind: &str, name: &str) -> BTreeSet<FileId> {
        let noted = self.catalog.manifests.named(kind, name).map(|(id, _)| id);
        let outgoing = self.sender.files.named(kind, name).map(|(id, _)| id);
        noted.chain(outgoing).chain(self.receiver.files.named(kind, name).map(|(id, _)| id)).collect()
    }

    pub fn manifest(&self, id: FileId) -> Option<&Manifest> {
        let here = self.sender.files.get(&id).map(|it| &it.manifest).or(self
            .receiver
            .files
            .get(&id)
            .map(|it| &it.manifest));
        here.or(self.catalog.manifests.get(&id).map(|(manifest, _)| manifest))
    }

    /// Oldest first.
    pub fn list(&self, ids: BTreeSet<FileId>) -> Vec<Transfer> {
        let mut files = self.list_all(ids);
        files.retain(|file| self.is_listed(file));
        files
    }

    /// The same with those that are cancelled and gone.
    pub fn list_all(&self, ids: BTreeSet<FileId>) -> Vec<Transfer> {
        let mut files: Vec<_> = self.in_order(ids).into_iter().filter_map(|id| self.describe(id)).collect();
        self.find_superseded(&mut files);
        files
    }

    fn is_listed(&self, file: &Transfer) -> bool {
        file.state() != State::Removed || file.origin != self.catalog.me && !self.is_cancelled(file.id)
    }

    pub fn is_cancelled(&self, id: FileId) -> bool {
        self.catalog.source(id) == Some(Source::Cancelled)
            || self.receiver.files.get(&id).is_some_and(|it| it.is_cancelled)
    }

    /// Oldest first.
    pub fn in_order(&self, ids: BTreeSet<FileId>) -> Vec<FileId> {
        oldest_first(ids.into_iter().filter_map(|id| Some((id, self.manifest(id)?))).collect())
    }

    /// `None` unless this node is the file's origin or a recipient. A cancelled file is listed only where it has all arrived.
    pub fn list_one(&self, id: FileId) -> Option<Transfer> {
        self.describe(id).filter(|file| self.is_listed(file))
    }

    /// The same, and a file that this node has cancelled too.
    pub fn describe(&self, id: FileId) -> Option<Transfer> {
        let (catalog, manifest) = (&self.catalog, self.manifest(id)?);
        let source = catalog.source(id);
        let unheard = if manifest.offered { State::Offered } else { State::Receiving };
        let told =
            |node: &str| catalog.progress(id, node).map_or((unheard, 0), |it| (it.stage.state(), it.bytes));
        let mut recipients = Vec::new();
        let (state, bytes) = if manifest.origin == catalog.me {
            recipients.extend(catalog.recipients(&manifest.kind, &manifest.origin).map(|node| {
                let (state, bytes) = told(node);
                let never_will =
                    catalog.retired.contains(node) && !matches!(state, State::Whole | State::Removed);
                Recipient {
                    node: node.into(),
                    state: if never_will { State::Lost } else { state }.into(),
                    bytes,
                }
            }));
            let is_damaged = catalog.awaited(manifest).any(|node| told(node).0 == State::Lost);
            let state = match self.sender.files.get(&id) {
                Some(file) if file.is_cancelled => State::Removed,
                Some(file) if file.is_emptied => State::Delivered,
                Some(_) if manifest.offered => State::Offered,
                Some(_)
                    if is_damaged || !recipients.is_empty() && !catalog.has_recipients(&manifest.kind) =>
                {
                    State::Lost
                }
                // The copy stays, for a recipient that a revision may have added.
                Some(_) if is_delivered(catalog, id, manifest) && catalog.doubts_settings() => {
                    State::Delivered
                }
                Some(_) => State::Sending,
                None if source == Some(Source::Cancelled) => State::Removed,
                None if source == Some(Source::Delivered) => State::Delivered,
                None if source == Some(Source::Kept) => State::Sending,
                None => State::Lost,
            };
            (state, manifest.size)
        } else {
            match (self.receiver.files.get(&id), told(&catalog.me)) {
                (Some(file), _) => (file.stage.state(), file.bytes()),
                (None, _) if !catalog.is_for_me(manifest) => return None,
                (None, removed @ (State::Removed, _)) => removed,
                (None, _) if source == Some(Source::Cancelled) => return None,
                (None, _) if source == Some(Source::Delivered) => (State::Delivered, 0),
                (None, _) if source == Some(Source::Lost) && manifest.offered => (State::Lost, 0),
                (None, _) => (unheard, 0),
            }
        };
        let Manifest { kind, name, origin, size, sha256, offered, carry, .. } = manifest.clone();
        let (sha256, state) = (sha256.to_vec().into(), state.into());
        Some(Transfer {
            id,
            kind,
            name,
            origin,
            size,
            sha256,
            offered,
            carry,
            state,
            bytes,
            recipients,
            superseded: false,
        })
    }
}

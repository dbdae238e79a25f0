//! Answers the applications' calls about files.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use rille_client::proto::transfer::{Recipient, State};
use rille_client::proto::{FilePiece, FileRequest};
use rille_client::{Error, PIECE_BYTES, Transfer, check_file_name};
use tonic::{Result, Status};

use super::Call;
use super::notes::{FileId, Manifest, Source, id_text};
use super::worker::Worker;

impl Worker {
    pub fn answer(&mut self, call: Call) {
        match call {
            Call::Send(piece, answer) => drop(answer.send(self.take_piece(piece))),
            Call::Receive(request, answer) => self.waiting.push((request, answer)),
            Call::Remove(request, answer) => drop(answer.send(self.remove(&request))),
            Call::List(answer) => drop(answer.send(Ok(self.list(|_| true)))),
        }
    }

    pub fn answer_waiting(&mut self) {
        for (request, answer) in
            std::mem::take(&mut self.waiting).into_iter().filter(|(_, it)| !it.is_closed())
        {
            match self.give_piece(&request).transpose() {
                Some(piece) => drop(answer.send(piece)),
                None => self.waiting.push((request, answer)),
            }
        }
    }

    fn check(&self, kind: &str, name: &str) -> Result<()> {
        if self.catalog.file_type(kind).is_none() {
            let kinds =
                self.catalog.team.types_without_lanes().filter(|def| def.files).map(|def| def.name.as_str());
            let (kind, kinds) =
                (&kind[..kind.floor_char_boundary(100)], kinds.collect::<Vec<_>>().join(", "));
            return Err(Status::invalid_argument(format!(
                "{kind:?} is no type with `files = true`; the team has: {kinds}"
            )));
        }
        check_file_name(name).map_err(|error| match error {
            Error::TooLarge(cause) => Status::out_of_range(cause),
            other => Status::invalid_argument(other.to_string()),
        })
    }

    fn take_piece(&mut self, FilePiece { file, data }: FilePiece) -> Result<Transfer> {
        let mut file = file.unwrap_or_default();
        self.check(&file.kind, &file.name)?;
        // The answer to the last piece was lost.
        if let Some(known) = self.list_one(file.id) {
            return Ok(known);
        }
        if !self.uploads.0.contains_key(&file.id) {
            file.id = self.begin_upload(&file)?;
        }
        let (id, upload) =
            (file.id, self.uploads.0.get_mut(&file.id).expect("it was there, or has just been begun"));
        if upload.size != file.size || file.bytes.saturating_add(data.len() as u64) > file.size {
            return Err(Status::invalid_argument("the piece does not fit the file's size"));
        }
        let appended = if upload.bytes == file.bytes { upload.append(&data) } else { Ok(None) };
        if let Ok(None) = appended {
            return Ok(Transfer { bytes: upload.bytes, state: State::Uploading.into(), ..file });
        }
        self.uploads.0.remove(&id);
        let sent = appended.and_then(|sha256| self.finish_upload(file, sha256.expect("it is whole")));
        if sent.as_ref().ok() != Some(&id) {
            let _ = self.shelf.remove_all(id);
        }
        Ok(self.list_one(sent.map_err(disk_failure)?).expect("the sender has it"))
    }

    fn begin_upload(&mut self, file: &Transfer) -> Result<FileId> {
        if self.catalog.recipients(&file.kind, &self.catalog.me).next().is_none() {
            return Err(Status::invalid_argument(format!(
                "the `to` of {:?} names only this node",
                file.kind
            )));
        }
        if self.uploads.is_full() {
            return Err(Status::resource_exhausted(
                "too many files are being given to the node; give fewer at once",
            ));
        }
        let id = getrandom::u64().map_err(|error| Status::internal(error.to_string()))?.max(1);
        self.uploads.begin(&self.shelf, id, file.size).map_err(disk_failure)?;
        Ok(id)
    }

    /// Returns the file that sends it, which is an earlier one if that is the same and still on its way.
    fn finish_upload(&mut self, file: Transfer, sha256: [u8; 32]) -> anyhow::Result<FileId> {
        let Transfer { id, kind, name, size, offered, carry, .. } = file;
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let known = self.manifests().map(|(_, it)| it.sent_ms).fold(self.catalog.cancelled_ms, u64::max);
        let (origin, sent_ms) = (self.catalog.me.clone(), now_ms.max(known.saturating_add(1)));
        let manifest = Manifest { kind, name, origin, size, sha256, offered, carry, sent_ms, epoch: None };
        // A call whose answer was lost is repeated. But a recipient that has dropped the last one needs a new file.
        let is_awaited = |file: &Transfer| {
            file.recipients.iter().all(|it| !matches!(it.state(), State::Lost | State::Removed))
        };
        let is_same = |file: &Transfer| {
            self.sender
                .files
                .get(&file.id)
                .is_some_and(|it| Manifest { sent_ms, epoch: None, ..it.manifest.clone() } == manifest)
        };
        let named = |it: &Manifest| {
            (&it.kind, &it.name, &it.origin) == (&manifest.kind, &manifest.name, &manifest.origin)
        };
        match self.list(named).pop().filter(|last| is_same(last) && is_awaited(last)) {
            Some(last) => Ok(last.id),
            None => self.sender.add(&self.shelf, id, manifest).map(|()| id),
        }
    }

    /// `None` while the file may yet come.
    fn give_piece(&mut self, request: &FileRequest) -> Result<Option<FilePiece>> {
        self.check(&request.kind, &request.name)?;
        let (me, name) = (&self.catalog.me, &request.name);
        let is_left_out = |def: &rille_types::TypeDef| {
            def.to.zip(self.catalog.team.node_id(me)).is_some_and(|(to, me)| !to.contains(me))
        };
        if self.catalog.file_type(&request.kind).is_some_and(is_left_out) {
            return Err(Status::invalid_argument(format!(
                "the `to` of {:?} does not name this node",
                request.kind
            )));
        }
        let mut files = self.named(request);
        // Only each teammate's newest, or a program would be given an older file after a newer one.
        let newest: BTreeMap<_, _> = files.iter().map(|file| (file.origin.clone(), file.id)).collect();
        let is_superseded =
            |id| request.id == 0 && self.receiver.files.get(&id).is_some_and(|it| it.is_superseded);
        files.retain(|file| file.origin != *me && newest[&file.origin] == file.id && !is_superseded(file.id));
        let can_be_sent = |file: &Transfer| self.catalog.source(file.id) == Some(Source::Kept);
        let is_at_hand = |file: &&Transfer| !matches!(file.state(), State::Removed | State::Lost);
        // By its name alone, a file that has been sent and taken stands for the next of that name.
        let is_meant = |file: &Transfer| request.id != 0 || file.offered || file.bytes < file.size;
        let can_come_again =
            |file: &&Transfer| file.state() == State::Removed && is_meant(file) && can_be_sent(file);
        let Some(file) = files.iter().rfind(is_at_hand).or_else(|| files.iter().rfind(can_come_again)) else {
            return match files.last() {
                None if request.id == 0 => Ok(None),
                // A new file of that name may come.
                Some(file) if request.id == 0 && file.state() == State::Removed => Ok(None),
                Some(file) if file.state() == State::Lost => Err(Status::invalid_argument(format!(
                    "{} no longer has a sound copy of {name:?}; have it sent again",
                    file.origin
                ))),
                _ => Err(Status::invalid_argument(format!("{name:?} has been cancelled or removed"))),
            };
        };
        match file.state() {
            State::Whole => {
                let length = file.size.saturating_sub(request.offset).min(PIECE_BYTES as u64);
                let data = self
                    .shelf
                    .read(file.id, request.offset, length)
                    .map_err(|error| disk_failure(error.into()))?;
                return Ok(Some(FilePiece { file: Some(file.clone()), data: data.into() }));
            }
            State::Offered | State::Removed => {
                self.receiver.ask_for(&self.shelf, file.id, &self.catalog.manifests[&file.id].0)
            }
            _ => {}
        }
        Ok(None)
    }

    fn remove(&mut self, request: &FileRequest) -> Result<()> {
        self.check(&request.kind, &request.name)?;
        let mut files = self.named(request);
        if files.is_empty() && request.id == 0 {
            return Err(Status::invalid_argument(format!(
                "the node knows no file {:?} of that type",
                request.name
            )));
        }
        files.retain(|file| {
            file.origin == self.catalog.me && self.sender.files.contains_key(&file.id)
                || file.origin != self.catalog.me && file.state() != State::Removed
        });
        let file = match &files[..] {
            [] => return Ok(()),
            [file] => file,
            several => {
                let ids: Vec<_> =
                    several.iter().map(|file| format!("{} from {}", id_text(file.id), file.origin)).collect();
                let cause =
                    format!("several files are named {:?}, so give an id: {}", request.name, ids.join(", "));
                return Err(Status::invalid_argument(cause));
            }
        };
        let removed = match self.sender.files.get_mut(&file.id) {
            Some(own) => self.shelf.remove_bytes(file.id).map(|()| own.is_cancelled = true),
            None => {
                let manifest = self.manifest(file.id).expect("it has just been listed").clone();
                self.receiver.remove(&self.shelf, file.id, &manifest)
            }
        };
        removed.map_err(disk_failure)
    }

    fn named(&self, request: &FileRequest) -> Vec<Transfer> {
        match request.id {
            0 => self.list(|it| it.kind == request.kind && it.name == request.name),
            id => Vec::from_iter(
                self.list_one(id).filter(|it| it.kind == request.kind && it.name == request.name),
            ),
        }
    }

    /// Those of the notes, and those that only this disk has.
    fn manifests(&self) -> impl Iterator<Item = (FileId, &Manifest)> {
        let here = self.sender.files.keys().chain(self.receiver.files.keys());
        let ids =
            self.catalog.manifests.keys().chain(here.filter(|id| !self.catalog.manifests.contains_key(id)));
        ids.filter_map(|id| Some((*id, self.manifest(*id)?)))
    }

    fn manifest(&self, id: FileId) -> Option<&Manifest> {
        let here = self.sender.files.get(&id).map(|it| &it.manifest).or(self
            .receiver
            .files
            .get(&id)
            .map(|it| &it.manifest));
        here.or(self.catalog.manifests.get(&id).map(|(manifest, _)| manifest))
    }

    /// Oldest first.
    fn list(&self, is_chosen: impl Fn(&Manifest) -> bool) -> Vec<Transfer> {
        let mut chosen: Vec<_> =
            self.manifests().filter(|(_, it)| is_chosen(it)).map(|(id, it)| (it.sent_ms, id, it)).collect();
        chosen.sort_by_key(|(_, _, manifest)| manifest.rank());
        // No file counts as sent before an earlier one of its origin.
        let mut latest_ms = BTreeMap::new();
        for (sent_ms, _, manifest) in &mut chosen {
            let latest_ms = latest_ms.entry(&manifest.origin).or_default();
            *latest_ms = manifest.sent_ms.max(*latest_ms);
            *sent_ms = *latest_ms;
        }
        chosen.sort_by_key(|(sent_ms, ..)| *sent_ms);
        chosen.into_iter().filter_map(|(_, id, _)| self.list_one(id)).collect()
    }

    /// `None` unless this node is the file's origin or a recipient.
    fn list_one(&self, id: FileId) -> Option<Transfer> {
        let (catalog, manifest) = (&self.catalog, self.manifest(id)?);
        let source = catalog.source(id);
        let unheard = if manifest.offered { State::Offered } else { State::Receiving };
        let told =
            |node: &str| catalog.progress(id, node).map_or((unheard, 0), |it| (it.stage.state(), it.bytes));
        let mut recipients = Vec::new();
        let (state, bytes) = if manifest.origin == catalog.me {
            recipients.extend(catalog.recipients(&manifest.kind, &manifest.origin).map(|node| {
                let (state, bytes) = told(node);
                Recipient { node: node.into(), state: state.into(), bytes }
            }));
            let state = match self.sender.files.get(&id) {
                Some(file) if file.is_cancelled => return None,
                Some(_) if manifest.offered => State::Offered,
                Some(_) => State::Sending,
                None if source == Some(Source::Delivered) => State::Delivered,
                None => State::Lost,
            };
            (state, manifest.size)
        } else {
            let is_gone = source.is_some_and(|source| source != Source::Kept);
            match (self.receiver.files.get(&id), told(&catalog.me)) {
                (Some(file), _) if is_gone && !file.stage.is_done() && file.bytes() < manifest.size => {
                    (State::Lost, file.bytes())
                }
                (Some(file), _) => (file.stage.state(), file.bytes()),
                (None, _) if !catalog.is_for_me(manifest) => return None,
                (None, removed @ (State::Removed, _)) => removed,
                (None, _) => (if is_gone { State::Lost } else { unheard }, 0),
            }
        };
        let Manifest { kind, name, origin, size, sha256, offered, carry, .. } = manifest.clone();
        let (sha256, state) = (sha256.to_vec().into(), state.into());
        Some(Transfer { id, kind, name, origin, size, sha256, offered, carry, state, bytes, recipients })
    }
}

/// Whatever its disk refuses, the node has changed nothing.
fn disk_failure(error: anyhow::Error) -> Status {
    Status::failed_precondition(format!("{error:#}"))
}

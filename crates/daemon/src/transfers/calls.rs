//! Answers the applications' calls about files.

use rille_client::proto::transfer::State;
use rille_client::proto::{FilePiece, FileRequest};
use rille_client::{Error, PEEK_OFFSET, PIECE_BYTES, Transfer, check_file_name};
use rille_core::Refusal;
use tonic::{Result, Status};

use super::Call;
use super::ids::{first_id, next_id};
use super::notes::{FileId, Manifest, Source, id_text, name_hash, now_ms};
use super::worker::Worker;
use crate::api::{Subject, refusal};

impl Worker {
    pub fn answer(&mut self, call: Call) {
        match call {
            Call::Send(_, answer) if answer.is_closed() => {}
            Call::Remove(_, answer) if answer.is_closed() => {}
            Call::Send(piece, answer) => self.take_or_wait(piece, answer),
            Call::Receive(request, answer) => self.waiting.push((request, answer)),
            Call::Remove(request, answer) => drop(answer.send(self.remove(&request))),
            Call::List(None, answer) => drop(answer.send(Ok(self.list(self.all_ids())))),
            Call::List(Some(id), answer) => drop(answer.send(Ok(Vec::from_iter(self.describe(id))))),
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

    pub fn take_piece(&mut self, FilePiece { file, data, sent_us }: FilePiece) -> Result<Transfer> {
        let mut file = file.unwrap_or_default();
        self.check(&file.kind, &file.name)?;
        // The answer to the last piece was lost.
        if let Some(known) = self.list_one(file.id) {
            return Ok(known);
        }
        if file.bytes.saturating_add(data.len() as u64) == file.size {
            self.order.admit(&[Subject::of((&file.kind, &file.name))], sent_us, None)?;
        }
        if !self.uploads.files.contains_key(&file.id) {
            file.id = self.begin_upload(&file)?;
        }
        let (id, upload) =
            (file.id, self.uploads.files.get_mut(&file.id).expect("it was there, or has just been begun"));
        if upload.size != file.size || file.bytes.saturating_add(data.len() as u64) > file.size {
            return Err(Status::invalid_argument("the piece does not fit the file's size"));
        }
        let appended = if upload.bytes == file.bytes { upload.append(&data) } else { Ok(None) };
        if let Ok(None) = appended {
            return Ok(Transfer { bytes: upload.bytes, state: State::Uploading.into(), ..file });
        }
        self.uploads.files.remove(&id);
        let sent = appended.and_then(|sha256| self.finish_upload(file, sha256.expect("it is whole")));
        if sent.as_ref().ok() != Some(&id) {
            let _ = self.shelf.remove_all(id);
        }
        Ok(self.list_one(sent.map_err(disk_failure)?).expect("the sender has it"))
    }

    /// Whether a piece of this file would begin an upload, given room.
    pub fn would_begin(&self, file: &Transfer) -> bool {
        !self.uploads.files.contains_key(&file.id)
            && self.manifest(file.id).is_none()
            && self.check(&file.kind, &file.name).and_then(|()| self.check_sendable(&file.kind)).is_ok()
    }

    /// Refuses what teammates would never hear of.
    fn check_writer(&self) -> Result<()> {
        if self.shared.with_boot(|boot, _| boot.node.retired().contains(self.shared.identity.me))? {
            Err(refusal(Refusal::Retired))
        } else if self.catalog.is_relay() {
            Err(Status::invalid_argument("this node is a relay, and a relay sends no files, nor cancels any"))
        } else {
            Ok(())
        }
    }

    fn check_sendable(&self, kind: &str) -> Result<()> {
        self.check_writer()?;
        let writable = self.catalog.file_type(kind).map_or(Ok(()), |def| def.check_writable());
        let cause = writable.err().or_else(|| {
            (!self.catalog.has_recipients(kind)).then(|| {
                format!("{kind:?} has no recipient: its `to` names only this node, relays or retired nodes")
            })
        });
        let Some(cause) = cause else { return Ok(()) };
        Err(refusal(self.shared.with_boot(|boot, _| boot.node.refusal_by_setting(Refusal::Invalid(cause)))?))
    }

    fn begin_upload(&mut self, file: &Transfer) -> Result<FileId> {
        self.check_sendable(&file.kind)?;
        if self.uploads.is_full() {
            return Err(Status::resource_exhausted(
                "too many files are being given to the node; give fewer at once",
            ));
        }
        let random = getrandom::u64().map_err(|error| Status::internal(error.to_string()))?;
        let me = self.shared.identity.me;
        let epoch = self.catalog.settled_epoch();
        let id = match self.last_id.or_else(|| self.catalog.last_of_series(me)) {
            // No disk has been lost since, or this boot has begun the series for that.
            Some((last, then)) if then == epoch || then.is_none() => next_id(me, last, random),
            last => first_id(me, last.map(|(last, _)| last), random),
        };
        self.last_id = Some((id, epoch));
        self.uploads.begin(&self.shelf, id, file.size).map_err(disk_failure)?;
        Ok(id)
    }

    /// Returns the file that sends it, which is an earlier one if that is the same and still on its way.
    fn finish_upload(&mut self, file: Transfer, sha256: [u8; 32]) -> anyhow::Result<FileId> {
        let Transfer { id, kind, name, size, offered, carry, .. } = file;
        // Outranking other files would pass one teammate's wrong clock on to the whole team.
        let named = self.ids_named(&kind, &name);
        let rivals = named.iter().filter_map(|id| self.manifest(*id)).map(|it| it.sent_ms);
        let taken = self.receiver.taken.latest_ms(name_hash(&kind, &name));
        let own = [self.catalog.cancelled_ms, self.catalog.latest_ms, self.sender.latest_ms];
        let known = rivals.chain(taken).chain(own).fold(0, u64::max);
        let (origin, sent_ms) = (self.catalog.me.clone(), now_ms().max(known.saturating_add(1)));
        let (epoch, follows) = (None, self.catalog.ahead_of(sent_ms));
        let revision = self.shared.identity.revision();
        let manifest =
            Manifest { kind, name, origin, size, sha256, offered, carry, sent_ms, epoch, follows, revision };
        // A call whose answer was lost is repeated. But a recipient that has dropped the last one needs a new file.
        let is_awaited = |file: &Transfer| {
            file.recipients.iter().all(|it| {
                self.catalog.retired.contains(&it.node) || !matches!(it.state(), State::Lost | State::Removed)
            })
        };
        let is_same = |file: &Transfer| {
            self.sender.files.get(&file.id).is_some_and(|it| {
                it.manifest.sent_ms > self.catalog.cancelled_ms
                    && Manifest {
                        sent_ms,
                        epoch,
                        follows: manifest.follows.clone(),
                        revision,
                        ..it.manifest.clone()
                    } == manifest
            })
        };
        // Any later file of that name may have taken it from the last, also one that is cancelled or that the log has lost.
        let last = self.in_order(named).pop().filter(|_| !self.sender.is_behind());
        let is_sound = |file: &Transfer| self.shelf.checksum(file.id).is_ok_and(|found| found == sha256);
        match last.and_then(|id| self.list_one(id)).filter(|it| is_same(it) && is_awaited(it) && is_sound(it))
        {
            Some(last) => self.sender.renew(&self.catalog, &self.shelf, last.id, manifest).map(|()| last.id),
            None => self.sender.add(&self.catalog, &self.shelf, id, manifest).map(|()| id),
        }
    }

    /// `None` while the file may yet come.
    fn give_piece(&mut self, request: &FileRequest) -> Result<Option<FilePiece>> {
        self.check(&request.kind, &request.name)?;
        let (me, name) = (&self.catalog.me, &request.name);
        let file = self.named(request).into_iter().rfind(|file| file.origin != *me && !file.superseded);
        let is_here = file.as_ref().is_some_and(|file| file.state() == State::Whole);
        if !is_here && self.catalog.leaves_me_out(&request.kind) {
            if self.catalog.doubts_settings() {
                return Ok(None);
            }
            return Err(Status::invalid_argument(format!(
                "the `to` of {:?} does not name this node",
                request.kind
            )));
        }
        // A backup may have a file whose successor a program has had.
        if request.id == 0 && self.sender.is_behind() {
            return Ok(None);
        }
        let is_peek = request.offset == PEEK_OFFSET;
        // Its manifest may be on its way.
        if (request.offset == 0 || is_peek) && request.id != 0 && self.manifest(request.id).is_none() {
            return Ok(None);
        }
        let gone = || Status::invalid_argument(format!("{name:?} has been cancelled or removed"));
        // By its name alone, a file that is gone stands for the next of that name.
        let await_next = || if request.id == 0 { Ok(None) } else { Err(gone()) };
        let Some(file) = file else {
            return await_next();
        };
        let is_meant = request.id != 0 || file.offered || file.bytes < file.size;
        let is_known = file.state() == State::Whole
            || file.state() == State::Removed && (request.id != 0 || self.is_taken(&file));
        match file.state() {
            _ if is_peek && is_known => Ok(Some(FilePiece { file: Some(file), ..Default::default() })),
            State::Whole => {
                // A damaged copy can still be fetched again.
                if self.catalog.source(file.id) == Some(Source::Kept)
                    && !self.receiver.ensure_checked(&self.shelf, file.id)
                {
                    return Ok(None);
                }
                if request.offset == 0 {
                    self.hand_over(file.id).map_err(disk_failure)?;
                }
                let length = file.size.saturating_sub(request.offset).min(PIECE_BYTES as u64);
                let data = self
                    .shelf
                    .read(file.id, request.offset, length)
                    .map_err(|error| disk_failure(error.into()))?;
                Ok(Some(FilePiece { file: Some(file), data: data.into(), sent_us: None }))
            }
            State::Lost => Err(Status::invalid_argument(format!(
                "{} no longer has a sound copy of {name:?}; have it sent again",
                file.origin
            ))),
            State::Removed if !is_meant || self.catalog.source(file.id) != Some(Source::Kept) => await_next(),
            State::Offered | State::Removed | State::Delivered => {
                let is_taken = self.is_taken(&file);
                self.receiver.ask_for(&self.shelf, file.id, &self.catalog.manifests[&file.id].0, is_taken);
                Ok(None)
            }
            _ => Ok(None),
        }
    }

    fn remove(&mut self, request: &FileRequest) -> Result<()> {
        self.check(&request.kind, &request.name)?;
        self.order.admit(&[Subject::of((&request.kind, &request.name))], request.sent_us, None)?;
        let mut files = self.named(request);
        if files.is_empty() && self.manifest(request.id).is_none() {
            return Err(Status::invalid_argument(format!(
                "the node knows no file {:?} of that type",
                request.name
            )));
        }
        // The caller may not know yet that this node's last file has been delivered.
        let last_own = files.iter().rfind(|file| file.origin == self.catalog.me).map(|file| file.id);
        files.retain(|file| match file.origin == self.catalog.me {
            true => self.sender.files.contains_key(&file.id) || Some(file.id) == last_own,
            false => file.state() != State::Removed,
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
        let manifest = self.manifest(file.id).expect("it has just been listed").clone();
        let removed = match file.origin == self.catalog.me {
            true => self.check_writer().map(|()| self.sender.cancel(&self.shelf, file.id, manifest))?,
            false => self.receiver.remove(&self.shelf, file.id, &manifest),
        };
        removed.map_err(disk_failure)
    }

    fn named(&self, request: &FileRequest) -> Vec<Transfer> {
        match request.id {
            0 => self.list(self.ids_named(&request.kind, &request.name)),
            id => Vec::from_iter(
                self.list_one(id).filter(|it| it.kind == request.kind && it.name == request.name),
            ),
        }
    }
}

/// Whatever its disk refuses, the node has changed nothing.
fn disk_failure(error: anyhow::Error) -> Status {
    Status::failed_precondition(format!("{error:#}"))
}

//! Files of any size. The node sends them and fetches them, and these calls pass them to it and back through its socket.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::io::{self, ErrorKind, SeekFrom};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use sha2::{Digest, Sha256};
use tokio::fs::{self, File};
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};

use crate::connection::{Repeat, repeated};
use crate::proto::transfer::State;
use crate::proto::{Empty, FilePiece, FileRequest};
use crate::{Client, Error, Result, Transfer};

/// The most of a file that one call carries. With more, the call would wait its turn among the large ones.
#[doc(hidden)]
pub const PIECE_BYTES: usize = 192 << 10;
/// The offset that asks for a file without any of its data.
pub const PEEK_OFFSET: u64 = u64::MAX;
/// After this long, an empty piece tells the node that an upload goes on.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The longest name that Linux's file systems take.
const NAME_BYTES: usize = 255;

/// How [`Client::send_file`] sends. By default it goes to every recipient, in turns with the node's other files.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sending {
    /// The name that recipients get, if not the file's own.
    pub name: Option<String>,
    /// Only announces it, until a recipient asks.
    pub offer: bool,
    /// Queues all of it at once, so that a teammate can carry it. Later files of its type and class of size wait behind it.
    pub carry: bool,
}

/// Refuses a name that could lead out of a folder.
#[doc(hidden)]
pub fn check_file_name(name: &str) -> Result<()> {
    if name.len() > NAME_BYTES {
        Err(Error::TooLarge(format!(
            "a file's name may have {NAME_BYTES} bytes, and this has {}",
            name.len()
        )))
    } else if matches!(name, "" | "." | "..") || name.contains(['/', '\0']) {
        Err(Error::Invalid(format!("{name:?} is not a file's name: give one without folders")))
    } else {
        Ok(())
    }
}

impl Client {
    /// Gives the node a file to send, and returns once its copy is fsynced. The node goes on with it across restarts.
    /// Giving it the same file again, while that is on its way, sends no second one.
    pub async fn send_file(&self, kind: &str, path: impl AsRef<Path>, how: Sending) -> Result<Transfer> {
        let path = path.as_ref();
        let unreadable = |error| failure("cannot send", path, error);
        // Before it is opened, which for a pipe would wait.
        if !fs::metadata(path).await.map_err(unreadable)?.is_file() {
            return Err(unreadable(io::Error::other("it is not a regular file")));
        }
        let mut source = File::open(path).await.map_err(unreadable)?;
        let before = source.metadata().await.map_err(unreadable)?;
        let name = how.name.or_else(|| Some(path.file_name()?.to_str()?.to_owned()));
        let name =
            name.ok_or_else(|| unreadable(io::Error::other("its name is not UTF-8; give it another")))?;
        let (kind, size) = (kind.into(), before.len());
        let mut file =
            Transfer { kind, name, size, offered: how.offer, carry: how.carry, ..Default::default() };
        let mut checksums = BTreeMap::new();
        let mut read = async |offset| {
            let data = read_piece(&mut source, &before, offset).await.map_err(unreadable)?;
            let checksum = Sha256::digest(&data);
            if *checksums.entry(offset).or_insert(checksum) == checksum {
                Ok(data)
            } else {
                Err(unreadable(changed()))
            }
        };
        let (mut reread, mut last) = (0, None);
        loop {
            let is_last = size.saturating_sub(file.bytes) <= PIECE_BYTES as u64;
            let mut data = match last.take().filter(|_| is_last) {
                Some(data) => data,
                None => read(file.bytes).await?,
            };
            // A write through a mapping need not change the file's times, so all is read again before the last piece.
            if is_last {
                let start = Instant::now();
                while reread < size && start.elapsed() < LONGEST_PAUSE {
                    reread += read(reread).await?.len() as u64;
                }
                if reread < size {
                    last = Some(std::mem::take(&mut data));
                }
            }
            let ends = file.bytes + data.len() as u64 == size;
            let piece = &FilePiece { file: Some(file), data: data.into(), sent_us: None };
            let send = |repeat| {
                self.connection.call_in_order(repeat, |mut node, sent_us| async move {
                    node.send_file(FilePiece { sent_us, ..piece.clone() }).await
                })
            };
            file = if ends { repeated(send, |_| false).await } else { send(Repeat::Safe).await }?;
            if file.state() != State::Uploading {
                return Ok(file);
            }
        }
    }

    /// Waits until a teammate's file is on the node, asking for it if it is only offered, and saves it in the folder `into`.
    /// Of several with that name it takes the newest, or the one with `id`.
    ///
    /// The file appears only whole, checked and fsynced. One that is there already is never replaced: the call succeeds if
    /// that has the same content, and fails otherwise. The node keeps its copy until [`remove_file`](Self::remove_file).
    pub async fn receive_file(
        &self,
        kind: &str,
        name: &str,
        id: Option<u64>,
        into: impl AsRef<Path>,
    ) -> Result<Transfer> {
        check_file_name(name)?;
        let (folder, path) = (into.as_ref(), &into.as_ref().join(name));
        let unwritable = |error| failure("cannot save", path, error);
        // Before the wait, which may take hours.
        fs::read_dir(folder).await.map(drop).map_err(|error| failure("cannot save in", folder, error))?;

        let mut request =
            FileRequest { kind: kind.into(), name: name.into(), id: id.unwrap_or(0), ..Default::default() };
        // A call that must fail reads nothing, and one that is repeated does not ask for a taken file again.
        if fs::symlink_metadata(path).await.is_ok() {
            let (file, _) = self.fetch_piece(&FileRequest { offset: PEEK_OFFSET, ..request.clone() }).await?;
            if has_content(path, &file).await.map_err(unwritable)? && file.state() == State::Removed {
                return sync_folder(folder).await.map(|()| file).map_err(unwritable);
            }
        }
        let (file, mut data) = self.fetch_piece(&request).await?;
        if has_content(path, &file).await.map_err(unwritable)? {
            return sync_folder(folder).await.map(|()| file).map_err(unwritable);
        }
        let (draft, draft_path) = new_draft(folder.into(), file.id).await.map_err(unwritable)?.into_parts();
        let (mut draft, mut checksum) = (File::from_std(draft), Sha256::new());
        while !data.is_empty() {
            checksum.update(&data);
            draft.write_all(&data).await.map_err(unwritable)?;
            (request.id, request.offset) = (file.id, request.offset + data.len() as u64);
            data = if request.offset < file.size {
                self.fetch_piece(&request).await?.1
            } else {
                Default::default()
            };
        }
        if checksum.finalize()[..] != file.sha256 {
            return Err(unwritable(io::Error::other(
                "the node's copy has been damaged; remove it, and have it sent again",
            )));
        }
        // Only a flush tells of a write that has failed.
        draft.flush().await.and(draft.sync_all().await).map_err(unwritable)?;
        // Another program may have saved the same file meanwhile.
        if let Err(error) = put_in_place(draft_path, folder, path)
            && !has_content(path, &file).await.map_err(unwritable)?
        {
            return Err(unwritable(error));
        }
        sync_folder(folder).await.map(|()| file).map_err(unwritable)
    }

    /// Frees the node's copy of a file, or declines one that is on its way. At its origin, this cancels it for the teammates
    /// that do not have it whole. It takes an `id` if several files have that name.
    pub async fn remove_file(&self, kind: &str, name: &str, id: Option<u64>) -> Result<()> {
        let request =
            &FileRequest { kind: kind.into(), name: name.into(), id: id.unwrap_or(0), ..Default::default() };
        let remove = |repeat| {
            self.connection.call_in_order(repeat, |mut node, sent_us| async move {
                node.remove_file(FileRequest { sent_us, ..request.clone() }).await
            })
        };
        // By a second try, the name may stand for another file.
        if request.id == 0 { remove(Repeat::Never).await } else { repeated(remove, |_| false).await }
            .map(drop)
    }

    /// Every file that the node sends or is a recipient of, oldest first.
    pub async fn transfers(&self) -> Result<Vec<Transfer>> {
        let list =
            self.connection.call(Repeat::Safe, |mut node| async move { node.list_transfers(Empty {}).await });
        Ok(list.await?.transfers)
    }

    /// One such file, or `None` if the node has forgotten it. One that this node has cancelled is `Removed`.
    pub async fn transfer(&self, id: u64) -> Result<Option<Transfer>> {
        let request = &FileRequest { id, ..Default::default() };
        let found = self
            .connection
            .call(Repeat::Safe, |mut node| async move { node.get_transfer(request.clone()).await });
        Ok(found.await?.transfers.pop())
    }

    async fn fetch_piece(&self, request: &FileRequest) -> Result<(Transfer, bytes::Bytes)> {
        let fetch = self
            .connection
            .call(Repeat::Safe, |mut node| async move { node.receive_file(request.clone()).await });
        let FilePiece { file, data, .. } = fetch.await?;
        Ok((file.ok_or(Error::BadAnswer("file"))?, data))
    }
}

fn failure(action: &str, path: &Path, error: io::Error) -> Error {
    Error::File(format!("{action} {}: {error}", path.display()))
}

fn changed() -> io::Error {
    io::Error::other("it has changed while it was read, so nothing was sent")
}

/// Fails unless the file is still as it was `before`.
async fn read_piece(source: &mut File, before: &Metadata, offset: u64) -> io::Result<Vec<u8>> {
    let mut data = Vec::with_capacity(PIECE_BYTES);
    source.seek(SeekFrom::Start(offset)).await?;
    source.take(PIECE_BYTES as u64).read_to_end(&mut data).await?;
    let signs = |found: &Metadata| (found.len(), found.mtime(), found.mtime_nsec());
    let expected = before.len().saturating_sub(offset).min(PIECE_BYTES as u64);
    if data.len() as u64 != expected || signs(&source.metadata().await?) != signs(before) {
        return Err(changed());
    }
    Ok(data)
}

/// Whether `path` is this file already, which is then fsynced. Fails if something else is there.
async fn has_content(path: &Path, file: &Transfer) -> io::Result<bool> {
    let found = match fs::symlink_metadata(path).await {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        found => found?,
    };
    if found.is_file() && found.len() == file.size {
        let (mut there, mut checksum) = (std::fs::File::open(path)?, Sha256::new());
        let read = move || {
            there.sync_all().and_then(|()| io::copy(&mut there, &mut checksum)).map(|_| checksum.finalize())
        };
        if tokio::task::spawn_blocking(read).await??[..] == file.sha256 {
            return Ok(true);
        }
    }
    Err(io::Error::new(
        ErrorKind::AlreadyExists,
        "another file has that name; move it, or choose another folder",
    ))
}

/// A hidden file that goes when it is dropped. It removes those that a killed program has left of the same transfer.
async fn new_draft(folder: PathBuf, id: u64) -> io::Result<tempfile::NamedTempFile> {
    let prefix = format!(".rille-{id:016x}-");
    let mut entries = fs::read_dir(&folder).await?;
    while let Some(entry) = entries.next_entry().await? {
        if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) {
            // A program locks its draft before it writes. One that goes meanwhile has been renamed or dropped.
            let is_left = |draft: std::fs::File| {
                draft.metadata().is_ok_and(|it| it.len() > 0) && draft.try_lock().is_ok()
            };
            if std::fs::File::open(entry.path()).is_ok_and(is_left) {
                let _ = fs::remove_file(entry.path()).await;
            }
        }
    }
    let draft = tempfile::Builder::new()
        .prefix(&prefix)
        .permissions(PermissionsExt::from_mode(0o666))
        .tempfile_in(folder)?;
    draft.as_file().lock().map(|()| draft)
}

/// Renames a draft, unless `path` exists.
fn put_in_place(draft: tempfile::TempPath, folder: &Path, path: &Path) -> io::Result<()> {
    let Err(refusal) = draft.persist_noclobber(path) else { return Ok(()) };
    // Some file systems, such as exFAT through FUSE, have only a rename that replaces. Rille's clients take turns there.
    let turn = std::fs::File::open(folder)?;
    turn.lock()?;
    if path.symlink_metadata().is_ok() { Err(refusal.error) } else { Ok(refusal.path.persist(path)?) }
}

async fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder).await?.sync_all().await
}

//! Files of any size.

use std::ffi::c_char;

use rille_client::Sending;
use rille_client::proto::transfer::{self, State};

use crate::arguments::{path, required, text};
use crate::client::Client;
use crate::error::{Code, guard};
use crate::owned::{Storage, give, offer};

/// How far a file has got at one node.
#[repr(C)]
pub enum FileState {
    /// It is sent only to those who ask.
    RilleFileOffered = 2,
    /// The origin keeps it for the recipients that lack it.
    RilleFileSending = 3,
    /// Every unretired recipient has had it whole or has declined it.
    RilleFileDelivered = 4,
    /// It has not all arrived.
    RilleFileReceiving = 5,
    /// The recipient's disk has no room for it. It asks again once it has.
    RilleFileNoRoom = 6,
    /// The recipient has all of it, fsynced and checked.
    RilleFileWhole = 7,
    /// The recipient has removed it.
    RilleFileRemoved = 8,
    /// The origin no longer has it, or its copy is damaged. It must be sent again.
    RilleFileLost = 9,
}

impl From<State> for FileState {
    fn from(state: State) -> Self {
        match state {
            State::Offered => Self::RilleFileOffered,
            State::Sending | State::Uploading => Self::RilleFileSending,
            State::Delivered => Self::RilleFileDelivered,
            State::Receiving | State::Unspecified => Self::RilleFileReceiving,
            State::NoRoom => Self::RilleFileNoRoom,
            State::Whole => Self::RilleFileWhole,
            State::Removed => Self::RilleFileRemoved,
            State::Lost => Self::RilleFileLost,
        }
    }
}

/// What a file's origin has last heard from one recipient.
#[repr(C)]
pub struct Recipient {
    pub node: *const c_char,
    pub state: FileState,
    pub bytes: u64,
}

/// A file, as this node sees it.
#[repr(C)]
pub struct Transfer {
    /// Tells it from other files of the same name. Never 0.
    pub id: u64,
    pub kind: *const c_char,
    pub name: *const c_char,
    pub origin: *const c_char,
    pub size: u64,
    pub sha256: [u8; 32],
    pub state: FileState,
    /// How much of it this node has had.
    pub bytes: u64,
    /// Only at the origin.
    pub recipients: *const Recipient,
    pub recipient_count: usize,
}

impl Transfer {
    fn new(file: rille_client::Transfer, storage: &mut Storage) -> Self {
        let state = file.state().into();
        let (recipients, recipient_count) =
            storage.array(file.recipients, |to: transfer::Recipient, storage| Recipient {
                state: to.state().into(),
                node: storage.text(to.node),
                bytes: to.bytes,
            });
        let [kind, name, origin] = [file.kind, file.name, file.origin].map(|text| storage.text(text));
        let (id, size, bytes, sha256) =
            (file.id, file.size, file.bytes, file.sha256[..].try_into().unwrap_or_default());
        Self { id, kind, name, origin, size, sha256, state, bytes, recipients, recipient_count }
    }
}

/// Some files.
#[repr(C)]
pub struct Transfers {
    pub items: *const Transfer,
    pub count: usize,
}

/// How a file is sent. With all fields zero, it goes to every recipient, in turns with the node's other files.
#[repr(C)]
pub struct FileOptions {
    /// The name that recipients get, if not the file's own.
    pub name: *const c_char,
    /// Only announces it, until a recipient asks.
    pub offer: bool,
    /// Queues all of it at once, so that a teammate can carry it. Later files of its type and class of size wait behind it.
    pub carry: bool,
}

/// Gives the node the file at `path` to send, and returns once its copy is fsynced. Giving it the same file again, while that
/// is on its way, sends no second one. `options` and `file` may be NULL; free what `file` gets with `rille_free`. It reads on
/// a passing thread. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_send_file(
    client: Option<&Client>,
    kind: *const c_char,
    path: *const c_char,
    options: Option<&FileOptions>,
    timeout_ms: i32,
    file: *mut *const Transfer,
) -> Code {
    unsafe {
        offer(file, |storage| {
            let (client, mut how) = (required("client", client)?, Sending::default());
            if let Some(&FileOptions { name, offer, carry }) = options {
                let name = (!name.is_null()).then(|| text("options->name", name)).transpose()?;
                how = Sending { name: name.map(String::from), offer, carry };
            }
            let send = client.inner.send_file(text("kind", kind)?, self::path("path", path)?, how);
            Ok(Transfer::new(client.call(timeout_ms, send)?, storage))
        })
    }
}

/// Waits until a teammate's file is on the node, asking for it if it is only offered, and saves it whole in the folder `into`.
/// With an `id` of 0 it takes the newest of that name. It never replaces a file, and the node keeps its copy until
/// `rille_remove_file`. `file` may be NULL; free what it gets with `rille_free`. It writes on a passing thread. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_receive_file(
    client: Option<&Client>,
    kind: *const c_char,
    name: *const c_char,
    id: u64,
    into: *const c_char,
    timeout_ms: i32,
    file: *mut *const Transfer,
) -> Code {
    unsafe {
        offer(file, |storage| {
            let client = required("client", client)?;
            let receive = client.inner.receive_file(
                text("kind", kind)?,
                text("name", name)?,
                Some(id),
                path("into", into)?,
            );
            Ok(Transfer::new(client.call(timeout_ms, receive)?, storage))
        })
    }
}

/// Frees the node's copy of a file, or declines one that is on its way. At its origin, this cancels it for the teammates that
/// do not have it whole. `id` may be 0 unless several files have that name. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_remove_file(
    client: Option<&Client>,
    kind: *const c_char,
    name: *const c_char,
    id: u64,
    timeout_ms: i32,
) -> Code {
    guard(|| unsafe {
        let client = required("client", client)?;
        client.call(timeout_ms, client.inner.remove_file(text("kind", kind)?, text("name", name)?, Some(id)))
    })
}

/// Gives every file that the node sends or is a recipient of, oldest first. Free them with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_list_transfers(
    client: Option<&Client>,
    timeout_ms: i32,
    files: *mut *const Transfers,
) -> Code {
    unsafe {
        give("files", files, |storage| {
            let client = required("client", client)?;
            let (items, count) =
                storage.array(client.call(timeout_ms, client.inner.transfers())?, Transfer::new);
            Ok(Transfers { items, count })
        })
    }
}

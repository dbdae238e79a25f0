//! Hands results and handles to a C program, and takes them back.

use std::any::Any;
use std::ffi::{c_char, c_void};
use std::ptr::{null, null_mut};

use crate::arguments::required;
use crate::error::{Code, Result, guard};
use crate::process::Process;

/// All that a result points to.
#[derive(Default)]
pub(crate) struct Storage {
    texts: Vec<Vec<u8>>,
    others: Vec<Box<dyn Any>>,
}

impl Storage {
    pub fn text(&mut self, text: impl Into<Vec<u8>>) -> *const c_char {
        let mut text = text.into();
        text.push(0);
        self.texts.push(text);
        self.texts[self.texts.len() - 1].as_ptr().cast()
    }

    /// Never null, since C's own functions refuse that even with a size of 0.
    pub fn bytes(&mut self, bytes: bytes::Bytes) -> *const c_void {
        let pointer = if bytes.is_empty() { c"".as_ptr().cast() } else { bytes.as_ptr().cast() };
        self.others.push(Box::new(bytes));
        pointer
    }

    /// The items as C sees them, and their number.
    pub fn array<S, T: 'static>(&mut self, items: Vec<S>, view: fn(S, &mut Self) -> T) -> (*const T, usize) {
        let items: Vec<T> = items.into_iter().map(|item| view(item, self)).collect();
        let array = (if items.is_empty() { null() } else { items.as_ptr() }, items.len());
        self.others.push(Box::new(items));
        array
    }
}

/// A result. C gets a pointer to `view`, which lies at the same offset for every `T`, so one call frees them all.
#[repr(C)]
struct Owned<T> {
    free: unsafe fn(*mut Owned<()>),
    storage: Storage,
    view: T,
}

const VIEW_OFFSET: usize = size_of::<Owned<()>>();

/// Runs the body of a call that gives a result through `out`, for [`rille_free`].
pub(crate) unsafe fn give<T>(
    name: &str,
    out: *mut *const T,
    body: impl FnOnce(&mut Storage) -> Result<T>,
) -> Code {
    const { assert!(std::mem::offset_of!(Owned<T>, view) == VIEW_OFFSET) };
    guard(|| {
        required(name, (!out.is_null()).then(|| unsafe { out.write(null()) }))?;
        let mut storage = Storage::default();
        let view = body(&mut storage)?;
        let free = |owned: *mut Owned<()>| drop(unsafe { Box::from_raw(owned.cast::<Owned<T>>()) });
        let owned = Box::into_raw(Box::new(Owned { free, storage, view }));
        unsafe { out.write(&raw const (*owned).view) };
        Ok(())
    })
}

/// Like [`give`], for a result that the caller need not take.
pub(crate) unsafe fn offer<T>(out: *mut *const T, body: impl FnOnce(&mut Storage) -> Result<T>) -> Code {
    if out.is_null() {
        guard(|| body(&mut Storage::default()).map(drop))
    } else {
        unsafe { give("", out, body) }
    }
}

/// C gets a pointer to `handle`.
#[repr(C)]
struct Opened<T> {
    handle: T,
    process: Process,
}

/// Runs the body of a call that gives a handle through `out`, for [`close`].
pub(crate) unsafe fn open<T>(name: &str, out: *mut *mut T, body: impl FnOnce() -> Result<T>) -> Code {
    guard(|| {
        required(name, (!out.is_null()).then(|| unsafe { out.write(null_mut()) }))?;
        let opened = Box::new(Opened { handle: body()?, process: Process::this() });
        unsafe { out.write(Box::into_raw(opened).cast()) };
        Ok(())
    })
}

pub(crate) unsafe fn close<T>(handle: *mut T) {
    let opened = handle.cast::<Opened<T>>();
    if unsafe { opened.as_ref() }.is_some_and(|opened| opened.process == Process::this()) {
        guard(|| {
            drop(unsafe { Box::from_raw(opened) });
            Ok(())
        });
    }
}

/// Frees a result, with all that it points to. It does nothing with NULL. Any thread, also after the client is closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_free(result: *const c_void) {
    if !result.is_null() {
        let owned = unsafe { result.byte_sub(VIEW_OFFSET) }.cast::<Owned<()>>().cast_mut();
        unsafe { ((*owned).free)(owned) };
    }
}

/// Bytes for the program to store.
#[repr(C)]
pub struct Bytes {
    pub data: *const c_void,
    pub size: usize,
}

impl Bytes {
    pub(crate) fn new(bytes: Vec<u8>, storage: &mut Storage) -> Self {
        Self { size: bytes.len(), data: storage.bytes(bytes.into()) }
    }
}

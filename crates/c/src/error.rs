//! Turns failures, and panics, into codes and messages.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::mem::ManuallyDrop;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rille_client::Error;

use crate::ending::on_living_thread;

/// How a call ended. A write has changed nothing unless this is `RILLE_OK`, `RILLE_TIMED_OUT`, `RILLE_OUTCOME_UNKNOWN`
/// or `RILLE_FAILED`.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    RilleOk = 0,
    /// A scan or a replay has no more.
    RilleEnd = 1,
    /// The call's time limit has passed.
    RilleTimedOut = 2,
    /// The call can never work as it stands.
    RilleInvalid = 3,
    /// A record, key or name is past a limit.
    RilleTooLarge = 4,
    /// A time-sensitive type's rate is spent, or the node has too many connections or large calls.
    RilleOverRate = 5,
    /// The disk or its budget has no room for this class.
    RilleDiskFull = 6,
    /// The node's disk is behind what its teammates or this client have seen. Try again later.
    RilleCatchingUp = 7,
    /// The team has retired this node.
    RilleRetired = 8,
    /// No node answered within the client's patience.
    RilleNodeDown = 9,
    /// The node went away during a call that is not safe to repeat, or a command has had no reply. It may or may not have
    /// taken effect.
    RilleOutcomeUnknown = 10,
    /// A file or a folder on the program's side cannot be used, or a file has changed while it was read.
    RilleFile = 11,
    /// The system refused a thread or a descriptor, the node is of another version, or the library has a bug.
    RilleFailed = 12,
}

#[derive(Debug)]
pub(crate) struct Failure {
    code: Code,
    message: String,
}

pub(crate) type Result<T> = std::result::Result<T, Failure>;

impl Failure {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(Code::RilleInvalid, message)
    }

    pub fn timed_out(timeout_ms: i32) -> Self {
        Self::new(Code::RilleTimedOut, format!("nothing came within {timeout_ms} ms"))
    }

    pub fn is_timeout(&self) -> bool {
        matches!(self.code, Code::RilleTimedOut)
    }

    pub fn end() -> Self {
        Self::new(Code::RilleEnd, "there is no more")
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Invalid(_) => Code::RilleInvalid,
            Error::TooLarge(_) => Code::RilleTooLarge,
            Error::OverRate(_) => Code::RilleOverRate,
            Error::DiskFull(_) => Code::RilleDiskFull,
            Error::CatchingUp(_) => Code::RilleCatchingUp,
            Error::Retired(_) => Code::RilleRetired,
            Error::NodeDown { .. } => Code::RilleNodeDown,
            Error::OutcomeUnknown(_) => Code::RilleOutcomeUnknown,
            Error::File(_) => Code::RilleFile,
            _ => Code::RilleFailed,
        };
        Self::new(code, error.to_string())
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self::new(Code::RilleFailed, format!("the system refused a thread or a descriptor: {error}"))
    }
}

thread_local! {
    /// It has no destructor, so that a thread which is ending still has it.
    static MESSAGE: ManuallyDrop<RefCell<Option<CString>>> = const { ManuallyDrop::new(RefCell::new(None)) };
}

pub(crate) fn free_message() {
    MESSAGE.with(|last| last.take());
}

/// Runs the body of a call. No panic leaves it.
pub(crate) fn guard(body: impl FnOnce() -> Result<()>) -> Code {
    let Failure { code, message } = match catch_unwind(AssertUnwindSafe(|| on_living_thread(body))) {
        Ok(Ok(())) => return Code::RilleOk,
        Ok(Err(failure)) => failure,
        Err(panic) => {
            let cause = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            Failure::new(Code::RilleFailed, format!("librille has a bug: {}", cause.unwrap_or("it panicked")))
        }
    };
    let message = CString::new(message.replace('\0', "\\0")).unwrap_or_default();
    MESSAGE.with(|last| last.replace(Some(message)));
    code
}

/// Why this thread's last failed call did not return `RILLE_OK`. The text is the library's, and lasts until the thread's
/// next such call. Any thread.
#[unsafe(no_mangle)]
pub extern "C" fn rille_error_message() -> *const c_char {
    MESSAGE.with(|last| last.borrow().as_deref().unwrap_or_default().as_ptr())
}

#[cfg(test)]
mod tests {
    use std::ffi::CStr;

    use super::*;

    #[test]
    fn a_panic_becomes_a_code_and_a_message() {
        assert_eq!(guard(|| panic!("zero\0byte")), Code::RilleFailed);
        assert_eq!(unsafe { CStr::from_ptr(rille_error_message()) }, c"librille has a bug: zero\\0byte");
    }
}

//! Why a call failed.

use std::path::PathBuf;

use tonic::Code;

/// What the client's calls return.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. Except after [`OutcomeUnknown`](Self::OutcomeUnknown), a failed write has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The call can never work as it stands.
    #[error("{0}")]
    Invalid(String),
    /// A record, key or name is past a limit.
    #[error("{0}")]
    TooLarge(String),
    /// A time-sensitive type's rate budget is spent, or the node has too many connections or large calls.
    #[error("{0}")]
    OverRate(String),
    /// The disk or its budget has no room for this class.
    #[error("{0}")]
    DiskFull(String),
    /// The node runs, but its disk is behind what its peers or this client have seen. Try again later.
    #[error("{0}")]
    CatchingUp(String),
    /// The team has retired this node.
    #[error("{0}")]
    Retired(String),
    /// The node could not be reached for as long as the client's patience lasted.
    #[error("no node answers at {}: {cause}", socket.display())]
    NodeDown {
        /// Where the client looked.
        socket: PathBuf,
        /// The last failure.
        cause: String,
    },
    /// The node went away during a call that is not safe to repeat, or a command has had no reply. It may or may not have
    /// taken effect.
    #[error("{}{}", if self.is_not_run() { "" } else { "the call may or may not have taken effect: " }, .0)]
    OutcomeUnknown(String),
    /// A file or a folder on the program's side cannot be used, or a file has changed while it was read.
    #[error("{0}")]
    File(String),
    /// The node's answer does not fit this version of the API.
    #[error("the node's answer has no {0}; is it of another version?")]
    BadAnswer(&'static str),
}

impl Error {
    pub(crate) fn gone(cause: impl std::fmt::Display) -> Self {
        Self::OutcomeUnknown(format!("the node went away before it answered: {cause}"))
    }

    /// The refusal that a status code stands for, as the `.proto` lists them.
    pub(crate) fn refusal(code: Code, message: &str) -> Option<Self> {
        let refusal = match code {
            Code::Unimplemented if message.is_empty() => {
                return Some(Self::Invalid("the node lacks this call: it is older than its client".into()));
            }
            Code::InvalidArgument | Code::Unimplemented => Self::Invalid,
            Code::OutOfRange => Self::TooLarge,
            Code::ResourceExhausted => Self::OverRate,
            Code::FailedPrecondition => Self::DiskFull,
            Code::Aborted => Self::CatchingUp,
            Code::PermissionDenied => Self::Retired,
            Code::DataLoss => Self::OutcomeUnknown,
            _ => return None,
        };
        Some(refusal(message.to_owned()))
    }
}

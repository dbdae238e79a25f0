//! Keeps a child of `fork` off its parent's handles. It shares their sockets, and lacks their threads.

use crate::error::{Failure, Result};

/// The process that has opened a handle.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Process(u32);

impl Process {
    pub fn this() -> Self {
        Self(std::process::id())
    }

    pub fn check(self) -> Result<()> {
        let inherited = || Failure::invalid("this handle is from before a fork(); open another client");
        (self == Self::this()).then_some(()).ok_or_else(inherited)
    }
}

//! The team's settings, as a roster carries them.

use rille_types::RIVAL_REVISION;
use serde::{Deserialize, Serialize};

/// One numbered state of the settings. Only the host reads it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revision {
    /// 0 stands for each node's own team file.
    pub number: u32,
    /// The settings.
    pub packed: Vec<u8>,
}

impl Revision {
    /// Which revision the team has after a call for `wanted`, or why that is refused.
    ///
    /// Each is written on top of one other, so a call that was given up is never chosen after a later one. Even one that
    /// changes nothing takes a number, which ends such a call.
    pub fn followed_by<'a>(&'a self, wanted: &'a Self) -> Result<&'a Self, String> {
        match self.number.checked_add(1) == Some(wanted.number) {
            true => Ok(wanted),
            false if wanted.number <= self.number && wanted.packed == self.packed => Ok(self),
            false if wanted.number == self.number => Err(format!(
                "{RIVAL_REVISION}, so the team is at revision {}: start again from `rille team show`",
                self.number
            )),
            false => Err(format!(
                "the team is at revision {}, and this file is an edit of revision {}: start again from `rille team show`",
                self.number,
                wanted.number.saturating_sub(1)
            )),
        }
    }
}

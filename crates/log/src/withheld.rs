//! Room that the file system has not given back for removed segments, as while a snapshot of it has them.
//!
//! Invariant: a log that is short of room knows how much of what it has removed has freed nothing, so that its caller
//! does not drop the same amount again and again.
//!
//! Another program can take the room just as it comes back. So now and then the figure is *doubted*, and one removal decides.

use crate::Log;

/// The [calls](Log::retry) before the first doubt, so about a minute. Each may cost a segment for nothing, so the pauses double.
const FIRST_DOUBT: u32 = 128;

/// What one commit has removed while room was short.
#[derive(Clone, Copy)]
pub struct Removal {
    pub bytes: u64,
    /// By how much the disk's free space has risen.
    pub freed: u64,
}

impl Removal {
    pub fn is_withheld(self) -> bool {
        self.freed < self.bytes / 2
    }
}

#[derive(Default)]
pub struct Withheld {
    /// Whether the caller is dropping data for want of the disk's free space.
    pub is_short: bool,
    bytes: u64,
    /// The least that other files have left to the log since the last removal that freed nothing.
    least_share: u64,
    age: u32,
    is_doubted: bool,
}

impl Withheld {
    /// Notes the `share` of the disk that other files leave to the log. If that has risen, the room has come back.
    pub fn follow(&mut self, share: u64) {
        self.least_share = self.least_share.min(share);
        if self.bytes > 0 && share - self.least_share >= self.bytes / 2 {
            self.forget();
        }
    }

    /// A segment that is younger than a snapshot frees its room all the same, so that says nothing unless it was asked.
    pub fn note(&mut self, removal @ Removal { bytes, .. }: Removal) {
        if removal.is_withheld() {
            self.least_share =
                if self.bytes == 0 { u64::MAX } else { self.least_share.saturating_sub(bytes) };
            (self.bytes, self.is_doubted) = (self.bytes + bytes, false);
        } else if self.is_doubted {
            self.forget();
        }
    }

    pub fn tick(&mut self) {
        if self.bytes > 0 {
            self.age = self.age.saturating_add(1);
            self.is_doubted |= self.age >= FIRST_DOUBT && self.age.is_power_of_two();
        }
    }

    fn forget(&mut self) {
        *self = Self { is_short: self.is_short, ..Self::default() };
    }
}

impl Log {
    /// Says whether the caller is dropping data for want of the disk's free space. Segments that are removed meanwhile are
    /// [taken back](crate::is_reclaimed) from snapshots, and count as [withheld](Self::withheld) if they free nothing even so.
    pub fn set_short_of_space(&mut self, is_short: bool) {
        self.withheld.is_short = is_short;
    }

    /// The bytes of removed segments that the file system has not freed.
    pub fn withheld(&self) -> u64 {
        self.withheld.bytes
    }

    /// How much to drop so as to have `lacking` more bytes of room, once the withheld ones have come back.
    pub fn worth_dropping(&self, lacking: u64) -> u64 {
        let for_doubt = if self.withheld.is_doubted { lacking.min(1) } else { 0 };
        lacking.saturating_sub(self.withheld.bytes).max(for_doubt)
    }
}

//! Questions and decisions that go round the whole team, after a disk fault or on a full disk.

pub(super) mod gossip;
pub(super) mod handover;
pub(super) mod holes;
pub(super) mod inquiry;
pub(super) mod present;
pub(super) mod probes;
pub(super) mod queries;
pub(super) mod recall;
pub(super) mod standing;
pub(super) mod transit;
pub(super) mod ways;

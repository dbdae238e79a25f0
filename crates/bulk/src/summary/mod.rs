//! Summaries: how nodes tell each other what they hold.

pub(super) mod ask;
pub(super) mod drain;
pub(super) mod learn;
pub(super) mod lineage;
pub(super) mod names;
pub(super) mod ranks;
pub(super) mod relayed_acks;
pub(super) mod spread;
pub(super) mod tell;
pub(super) mod translate;

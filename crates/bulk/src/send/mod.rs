//! Chooses the bytes that the next frame carries.

pub(super) mod clique;
pub(super) mod depots;
pub(super) mod duty;
pub(super) mod fairness;
pub(super) mod gains;
pub(super) mod large;
pub(super) mod mix;
pub(super) mod offer;
mod pipes;
pub(super) mod route;
pub(super) mod sources;
pub(super) mod survey;
pub(super) mod tries;
pub(super) mod turns;
pub(super) mod weights;
pub(super) mod worth;

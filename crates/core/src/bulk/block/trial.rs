//! The variants that are compared, chosen by environment variables so that one build runs them all.

use std::str::FromStr;
use std::sync::LazyLock;

use crate::bulk::worth::{FAR_WORTH, NEAR_BYTES};

/// `RILLE_CODING`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coding {
    /// No block coding.
    Xor,
    /// Neither XOR nor block coding.
    Plain,
    /// Block coding alone. Of a block that it holds in part, a listener tells only a count.
    Count,
    /// Block coding alone, and listeners tell their ranges too, so any holder can repair without coding.
    Ranges,
    /// Coded pieces, each on its own, compete with XOR mixes.
    Beside,
    /// Coded pieces may also be lanes of a mix.
    Lanes,
}

pub struct Trial {
    pub coding: Coding,
    /// `RILLE_BLOCK`, in KiB.
    pub block_bytes: u64,
    /// `RILLE_SYMBOL`.
    pub symbol_bytes: u64,
    /// `RILLE_WORTH`: what a coded byte counts for. It is of no use until its block is decoded.
    pub worth: f32,
    /// `RILLE_WAIT`: a block is not coded while its origin is still sending it.
    pub waits: bool,
    /// `RILLE_SPLIT`: random losses in a block that can be coded are left to coded pieces.
    pub splits: bool,
    /// `RILLE_TRIM`: uncoded bytes count only as far as a listener still needs that many of their block.
    pub trims: bool,
    /// `RILLE_MOST`: a listener that lacks more than this share of a block is no reason to code it.
    pub most_lacking: f32,
    /// `RILLE_SHARE`: the least that a coded piece counts for if another node may send one too. No two are the same.
    pub least_share: f32,
    /// `RILLE_FAR` and `RILLE_NEAR`: the constants of `worth::nearness`, whose defaults were chosen for XOR.
    pub far_worth: f32,
    pub near_bytes: f32,
}

fn setting<T: FromStr>(name: &str, default: T) -> T {
    let parse = |text: String| text.parse().unwrap_or_else(|_| panic!("RILLE_{name} cannot be {text}"));
    std::env::var(format!("RILLE_{name}")).map_or(default, parse)
}

pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| Trial {
    coding: match setting("CODING", "xor".to_owned()).as_str() {
        "xor" => Coding::Xor,
        "plain" => Coding::Plain,
        "count" => Coding::Count,
        "ranges" => Coding::Ranges,
        "beside" => Coding::Beside,
        "lanes" => Coding::Lanes,
        other => panic!("RILLE_CODING cannot be {other}"),
    },
    block_bytes: setting("BLOCK", 24) << 10,
    symbol_bytes: setting("SYMBOL", 64),
    worth: setting("WORTH", 0.95),
    waits: setting("WAIT", true),
    splits: setting("SPLIT", false),
    trims: setting("TRIM", false),
    most_lacking: setting("MOST", 1.0),
    least_share: setting("SHARE", 0.0),
    far_worth: setting("FAR", FAR_WORTH),
    near_bytes: setting("NEAR", NEAR_BYTES),
});

impl Trial {
    pub fn mixes(&self) -> bool {
        matches!(self.coding, Coding::Xor | Coding::Beside | Coding::Lanes)
    }
}

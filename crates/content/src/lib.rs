//! Generated payloads that compress, and change from version to version, as a rover's do.
//!
//! ```
//! use rille_content::{Content, Source};
//! let mut tile = Source::new(Content::Occupancy, 64 * 64, 1);
//! let (first, second) = (tile.next_version(), tile.next_version());
//! assert!(first.len() == 4096 && first != second);
//! ```

mod odometry;
mod scene;
mod terrain;
mod tile;

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hasher};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::Deserialize;

use self::odometry::Odometry;
use self::tile::Tile;

/// What a payload holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Content {
    /// A byte a cell: the chance in percent that it is occupied, or 255 if it has not been seen.
    Occupancy,
    /// A byte a cell: 0 if free, 100 if occupied, 255 if not seen.
    ThreeState,
    /// An `f32` a cell: the log-odds that it is occupied.
    LogOdds,
    /// A `u16` a cell: the mean of noisy measurements in millimetres, or 0.
    Height,
    /// An `f32` a cell: the same in metres, or NaN.
    HeightF32,
    /// An `f32` a cell: ground that is known everywhere, of which each version moves a patch.
    Terrain,
    /// A `nav_msgs/Odometry` in CDR, at 10 Hz.
    Odometry,
    /// The first 100 bytes of that: its stamp, frames and pose, as a transform has them.
    Transform,
}

impl Content {
    /// The kinds that are square tiles.
    pub const TILES: [Self; 6] =
        [Self::Occupancy, Self::ThreeState, Self::LogOdds, Self::Height, Self::HeightF32, Self::Terrain];
    /// The cells along a side of the smallest tile. A smaller one would soon run out of new versions.
    pub const LEAST_SIDE: usize = 16;

    fn cell_bytes(self) -> usize {
        match self {
            Self::Occupancy | Self::ThreeState | Self::Odometry | Self::Transform => 1,
            Self::Height => 2,
            Self::LogOdds | Self::HeightF32 | Self::Terrain => 4,
        }
    }

    fn side(self, bytes: usize) -> usize {
        (bytes / self.cell_bytes()).isqrt().max(Self::LEAST_SIDE)
    }

    /// The size of a payload for which `bytes` are allowed. It is more than that if they are too few.
    pub fn size(self, bytes: usize) -> usize {
        match self {
            Self::Odometry => odometry::BYTES,
            Self::Transform => 100,
            _ => self.side(bytes).pow(2) * self.cell_bytes(),
        }
    }
}

/// The versions of one key. No two are alike.
pub struct Source(State);

enum State {
    /// With the hashes of its versions.
    Tile(Box<Tile>, BTreeSet<u64>),
    /// With the bytes that are kept of it.
    Odometry(Odometry, usize),
}

impl Source {
    /// Every version has [`Content::size`] of `bytes`.
    pub fn new(content: Content, bytes: usize, seed: u64) -> Self {
        let random = Pcg64Mcg::seed_from_u64(seed);
        Self(match content {
            Content::Odometry | Content::Transform => {
                State::Odometry(Odometry::new(random), content.size(bytes))
            }
            _ => State::Tile(Box::new(Tile::new(content, content.side(bytes), random)), BTreeSet::new()),
        })
    }

    /// The payload after the rover's next look at the place, or its next step.
    pub fn next_version(&mut self) -> Vec<u8> {
        match &mut self.0 {
            State::Odometry(odometry, bytes) => odometry.next_version()[..*bytes].into(),
            State::Tile(tile, versions) => loop {
                let (bytes, mut hasher) = (tile.next_version(), DefaultHasher::new());
                hasher.write(&bytes);
                if versions.insert(hasher.finish()) {
                    return bytes;
                }
            },
        }
    }
}

/// Close to normal, with a deviation of 1.
fn normal(random: &mut Pcg64Mcg) -> f32 {
    let sum: u32 = random.random::<[u8; 4]>().map(u32::from).iter().sum();
    (sum as f32 + random.random::<f32>() - 510.5) / 147.8
}

/// Each doubling between `low` and `high` is as likely as any other.
fn spread(random: &mut Pcg64Mcg, low: f32, high: f32) -> f32 {
    low * (high / low).powf(random.random())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_are_all_new_and_of_one_size() {
        for content in Content::TILES.into_iter().chain([Content::Odometry, Content::Transform]) {
            for bytes in [0, 5000] {
                let mut source = Source::new(content, bytes, 1);
                let versions: BTreeSet<_> = (0..300).map(|_| source.next_version()).collect();
                assert_eq!(versions.len(), 300);
                assert!(versions.iter().all(|version| version.len() == content.size(bytes)));
            }
        }
    }

    #[test]
    fn a_version_changes_a_few_cells_in_a_hundred() {
        let mut changed = 0;
        for seed in 0..20 {
            let mut source = Source::new(Content::Occupancy, 4096, seed);
            let versions: Vec<_> = (0..51).map(|_| source.next_version()).collect();
            for pair in versions.windows(2) {
                changed += pair[0].iter().zip(&pair[1]).filter(|(old, new)| old != new).count();
            }
        }
        assert!((40..250).contains(&(changed / 1000)), "{} cells of 4,096", changed / 1000);
    }
}

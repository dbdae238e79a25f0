//! One tile of a map, which scans fill in and refine.

use std::sync::LazyLock;

use rand::Rng;
use rand_pcg::Pcg64Mcg;

use crate::scene::Scene;
use crate::{Content, normal, spread, terrain};

/// Log-odds are kept in steps of this.
const ODDS_STEP: f32 = 0.05;
const UNSEEN: i8 = i8::MIN;
/// The chance that the rover has been away since the last version, and that the scene has changed meanwhile.
const RETURNS: f64 = 0.1;
const REBUILDS: f64 = 0.005;

static PERCENT: LazyLock<[u8; 256]> = LazyLock::new(|| {
    std::array::from_fn(|odds| match odds as i8 {
        UNSEEN => 255,
        odds => (100.0 / (1.0 + (-f32::from(odds) * ODDS_STEP).exp())).round() as u8,
    })
});

pub struct Tile {
    content: Content,
    side: usize,
    random: Pcg64Mcg,
    scene: Scene,
    /// The most scans between two versions.
    scans: u32,
    cells: Cells,
}

enum Cells {
    /// With what a hit and a miss add, and where the sum stops.
    Odds {
        odds: Vec<i8>,
        hit: i8,
        miss: i8,
        freest: i8,
        fullest: i8,
    },
    /// The mean of each cell's measurements, and their number.
    Heights {
        truth: Vec<f32>,
        means: Vec<(f32, u16)>,
        noise: f32,
    },
    Known(Vec<f32>),
}

impl Tile {
    pub fn new(content: Content, side: usize, mut random: Pcg64Mcg) -> Self {
        let cells = match content {
            Content::Terrain => Cells::Known(terrain::ground(side, &mut random)),
            Content::Height | Content::HeightF32 => Cells::Heights {
                truth: terrain::ground(side, &mut random),
                means: vec![(f32::NAN, 0); side * side],
                noise: spread(&mut random, 0.001, 0.007),
            },
            _ => Cells::Odds {
                odds: vec![UNSEEN; side * side],
                hit: random.random_range(11..24),
                miss: -random.random_range(6..16),
                freest: -random.random_range(25..50),
                fullest: random.random_range(40..80),
            },
        };
        // Each measurement of a height stands for several, which saves time.
        let most_scans = if matches!(cells, Cells::Odds { .. }) { 30.0 } else { 10.0 };
        let (scene, scans) =
            (Scene::new(side, &mut random), spread(&mut random, most_scans / 5.0, most_scans) as u32);
        Self { content, side, random, scene, scans, cells }
    }

    pub fn next_version(&mut self) -> Vec<u8> {
        if self.random.random_bool(REBUILDS) {
            self.scene = Scene::new(self.side, &mut self.random);
        } else if self.random.random_bool(RETURNS) {
            self.scene.return_later(&mut self.random);
        }
        let (mut scans, mut is_seen) = (self.random.random_range(1..=self.scans), false);
        while scans > 0 {
            is_seen |= self.scan();
            scans -= u32::from(is_seen);
            if !is_seen {
                self.scene.return_later(&mut self.random);
            }
        }
        self.bytes()
    }

    /// Returns whether the scan reached the tile.
    fn scan(&mut self) -> bool {
        let Self { random, scene, side, .. } = self;
        if let Cells::Known(heights) = &mut self.cells {
            let [x, y] = [(); 2].map(|()| random.random_range(0..*side - 3));
            for cell in (0..16).map(|step| (y + step / 4) * *side + x + step % 4) {
                heights[cell] += normal(random) * 0.01;
            }
            return true;
        }
        // A scan counts once in each cell, and a hit outweighs a miss.
        let (mut marks, mut seen) = (vec![None; *side * *side], Vec::with_capacity(*side * *side));
        scene.scan(random, |cell, is_hit| {
            seen.extend(marks[cell].is_none().then_some(cell));
            marks[cell] = marks[cell].max(Some(is_hit));
        });
        for &cell in &seen {
            match &mut self.cells {
                Cells::Odds { odds, hit, miss, freest, fullest } => {
                    let before = if odds[cell] == UNSEEN { 0 } else { odds[cell] };
                    let step = if marks[cell] == Some(true) { *hit } else { *miss };
                    odds[cell] = (before + step).clamp(*freest, *fullest);
                }
                Cells::Heights { truth, means, noise } => {
                    let (measured, (mean, count)) = (truth[cell] + normal(random) * *noise, &mut means[cell]);
                    // The oldest measurements fade, so that a tile never stops changing.
                    *count = (*count + 1).min(400);
                    *mean =
                        if *count == 1 { measured } else { *mean + (measured - *mean) / f32::from(*count) };
                }
                Cells::Known(_) => {}
            }
        }
        !seen.is_empty()
    }

    fn bytes(&self) -> Vec<u8> {
        match (&self.cells, self.content) {
            (Cells::Odds { odds, .. }, Content::Occupancy) => {
                let percent = &*PERCENT;
                odds.iter().map(|odds| percent[usize::from(*odds as u8)]).collect()
            }
            (Cells::Odds { odds, .. }, Content::ThreeState) => {
                odds.iter().map(|&odds| if odds == UNSEEN { 255 } else { 100 * u8::from(odds > 0) }).collect()
            }
            (Cells::Odds { odds, .. }, _) => {
                let value = |&odds: &i8| if odds == UNSEEN { 0.0 } else { f32::from(odds) * ODDS_STEP };
                odds.iter().map(value).flat_map(f32::to_le_bytes).collect()
            }
            (Cells::Heights { means, .. }, Content::Height) => {
                means.iter().flat_map(|(mean, _)| ((mean * 1000.0 + 0.5) as u16).to_le_bytes()).collect()
            }
            (Cells::Heights { means, .. }, _) => {
                means.iter().flat_map(|(mean, _)| mean.to_le_bytes()).collect()
            }
            (Cells::Known(heights), _) => heights.iter().flat_map(|height| height.to_le_bytes()).collect(),
        }
    }
}

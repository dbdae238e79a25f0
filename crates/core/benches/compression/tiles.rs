//! Map tiles as a rover would make them, from a generated lunar landscape.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

const CELL_METRES: f64 = 0.05;
const SENSOR_RANGE_CELLS: usize = 160;

/// The same number for the same lattice point, from 0 to 1.
fn lattice(x: i64, y: i64, salt: u64) -> f64 {
    let mixed = (x as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        ^ (y as u64).wrapping_mul(0xc2b2_ae3d_27d4_eb4f)
        ^ salt;
    let mixed = (mixed ^ mixed >> 31).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (mixed ^ mixed >> 32) as u32 as f64 / f64::from(u32::MAX)
}

fn smooth_noise(x: f64, y: f64, salt: u64) -> f64 {
    let ease = |part: f64| part * part * (3.0 - 2.0 * part);
    let (column, row, across, down) =
        (x.floor() as i64, y.floor() as i64, ease(x - x.floor()), ease(y - y.floor()));
    let edge = |row| lattice(column, row, salt) * (1.0 - across) + lattice(column + 1, row, salt) * across;
    edge(row) * (1.0 - down) + edge(row + 1) * down
}

/// The height of the boulder at this place, if any. About every third square metre has one.
fn boulder(x: f64, y: f64, seed: u64) -> f64 {
    let draw = |salt| lattice(x as i64, y as i64, seed * 100 + salt);
    let radius = if draw(20) < 0.35 { 0.05 + 0.25 * draw(21).powi(2) } else { 0.0 };
    let distance = (x.fract() - 0.3 - 0.4 * draw(22)).hypot(y.fract() - 0.3 - 0.4 * draw(23));
    (radius * radius - distance * distance).max(0.0).sqrt()
}

/// Metres: fractal ground with waves from 32 m down to 25 cm, and boulders.
fn ground(x: f64, y: f64, seed: u64) -> f64 {
    let octave = |index: u64| {
        let length = 32.0 / f64::from(1 << index);
        0.1 * length * smooth_noise(x / length, y / length, seed * 100 + index)
    };
    (0..8).map(octave).sum::<f64>() + boulder(x, y, seed)
}

/// A square of cells, after a rover has driven across it with a noisy range sensor.
pub struct Survey {
    /// The evidence that each cell is occupied, if a ray has reached it.
    log_odds: Vec<Option<f64>>,
    /// With 5 mm of sensor noise.
    heights: Vec<f64>,
}

impl Survey {
    pub fn new(side: usize, seed: u64) -> Self {
        let mut random = Pcg64::seed_from_u64(seed);
        let place = |cell: usize| ((cell % side) as f64 * CELL_METRES, (cell / side) as f64 * CELL_METRES);
        let places = (0..side * side).map(place);
        let blocked: Vec<bool> = places.clone().map(|(x, y)| boulder(x, y, seed) > 0.04).collect();
        let mut noise = || 0.005 * ((0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0);
        let heights = places.map(|(x, y)| ground(x, y, seed) + noise()).collect();

        let mut log_odds = vec![None; side * side];
        for _ in 0..2 + side * side / 12_000 {
            let (x, y) = (random.random_range(0.0..side as f64), random.random_range(0.0..side as f64));
            for ray in 0..720 {
                let (sine, cosine) = (f64::from(ray) / 2.0).to_radians().sin_cos();
                for step in 0..SENSOR_RANGE_CELLS {
                    let (column, row) = (x + cosine * step as f64, y + sine * step as f64);
                    if column.min(row) < 0.0 || column.max(row) >= side as f64 {
                        break;
                    }
                    let cell = row as usize * side + column as usize;
                    let hit = if blocked[cell] { random.random_bool(0.9) } else { random.random_bool(0.001) };
                    let evidence = log_odds[cell].unwrap_or(0.0) + if hit { 0.85_f64 } else { -0.4 };
                    log_odds[cell] = Some(evidence.clamp(-2.0, 3.5));
                    if hit {
                        break;
                    }
                }
            }
        }
        Self { log_odds, heights }
    }

    /// As in `nav_msgs/OccupancyGrid`: free, occupied or unknown.
    pub fn occupancy(&self) -> Vec<u8> {
        self.log_odds.iter().map(|cell| cell.map_or(255, |odds| if odds > 0.0 { 100 } else { 0 })).collect()
    }

    /// The same with a percentage for each cell.
    pub fn probability(&self) -> Vec<u8> {
        self.log_odds
            .iter()
            .map(|cell| cell.map_or(255, |odds| (100.0 / (1.0 + (-odds).exp())) as u8))
            .collect()
    }

    /// Heights stretched over the range of a byte, as in a grey image.
    pub fn height_u8(&self) -> Vec<u8> {
        let low = self.heights.iter().copied().fold(f64::MAX, f64::min);
        let high = self.heights.iter().copied().fold(f64::MIN, f64::max);
        self.heights.iter().map(|height| ((height - low) / (high - low) * 255.0) as u8).collect()
    }

    /// Heights in units of `metres`.
    pub fn height_u16(&self, metres: f64) -> Vec<u8> {
        self.heights.iter().flat_map(|height| ((height / metres) as u16).to_le_bytes()).collect()
    }

    /// As in `grid_map`: metres, and NaN where nothing was seen.
    pub fn height_f32(&self) -> Vec<u8> {
        let cells = self.heights.iter().zip(&self.log_odds);
        cells.flat_map(|(height, seen)| seen.map_or(f32::NAN, |_| *height as f32).to_le_bytes()).collect()
    }
}

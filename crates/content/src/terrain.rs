//! Fractal ground.

use rand::Rng;
use rand_pcg::Pcg64Mcg;

use crate::{normal, spread};

/// The heights in metres of `side` by `side` cells.
pub fn ground(side: usize, random: &mut Pcg64Mcg) -> Vec<f32> {
    let (level, tilt) = (random.random_range(5.0..40.0), [(); 2].map(|()| normal(random) * 0.01));
    let plane = |cell: usize| level + tilt[0] * (cell % side) as f32 + tilt[1] * (cell / side) as f32;
    let mut heights: Vec<_> = (0..side * side).map(plane).collect();
    let (mut amplitude, falloff) = (spread(random, 0.03, 0.6), random.random_range(0.28..0.55));
    for spacing in [32, 16, 8, 4, 2, 1] {
        let knots = side / spacing + 2;
        let bumps: Vec<_> = (0..knots * knots).map(|_| normal(random) * amplitude).collect();
        let ease = |place: usize| {
            let share = (place % spacing) as f32 / spacing as f32;
            (place / spacing, share * share * (3.0 - 2.0 * share))
        };
        for (cell, height) in heights.iter_mut().enumerate() {
            let ((x, right), (y, down)) = (ease(cell % side), ease(cell / side));
            let row = |y: usize| bumps[y * knots + x] * (1.0 - right) + bumps[y * knots + x + 1] * right;
            *height += row(y) * (1.0 - down) + row(y + 1) * down;
        }
        amplitude *= falloff;
    }
    heights
}

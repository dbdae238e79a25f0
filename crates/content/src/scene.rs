//! The walls and rocks in and around a tile, and what a laser scanner sees of them. Lengths are in cells.

use std::f32::consts::{FRAC_PI_2, TAU};

use rand::Rng;
use rand_pcg::Pcg64Mcg;

use crate::{normal, spread};

pub type Point = [f32; 2];

pub struct Scene {
    side: f32,
    /// Each has a start, and the way from there to its end.
    walls: Vec<[Point; 2]>,
    /// The angle between beams, and the deviations of a range and of the scanner's heading.
    beam_angle: f32,
    range_noise: f32,
    heading_noise: f32,
    scanner: Point,
    course: f32,
}

fn direction(angle: f32) -> Point {
    let (sin, cos) = angle.sin_cos();
    [cos, sin]
}

fn along(from: Point, way: Point, length: f32) -> Point {
    [from[0] + way[0] * length, from[1] + way[1] * length]
}

fn cross(left: Point, right: Point) -> f32 {
    left[0] * right[1] - left[1] * right[0]
}

impl Scene {
    pub fn new(side: usize, random: &mut Pcg64Mcg) -> Self {
        let side = side as f32;
        // A building's walls meet at right angles, and a map is often lined up with them.
        let bearing = if random.random() { normal(random) * 0.04 } else { random.random::<f32>() * TAU };
        let mut walls = Vec::new();
        for _ in 0..random.random_range(5..12) {
            let start = [(); 2].map(|()| random.random_range(-0.4..1.4) * side);
            let way = direction(bearing + FRAC_PI_2 * random.random_range(0..4) as f32);
            walls.push([start, along([0.0; 2], way, spread(random, 0.2, 1.5) * side)]);
        }
        for _ in 0..random.random_range(2..12) {
            let mut corner = [(); 2].map(|()| random.random_range(-0.1..1.1) * side);
            let (size, turn) = (spread(random, 0.01, 0.1) * side, random.random::<f32>() * TAU);
            for face in 0..3 {
                let way = along([0.0; 2], direction(turn + TAU / 3.0 * face as f32), size);
                walls.push([corner, way]);
                corner = along(corner, way, 1.0);
            }
        }
        let mut scene = Self {
            side,
            walls,
            beam_angle: spread(random, 0.5, 1.5) / side,
            range_noise: spread(random, 0.25, 0.9),
            heading_noise: spread(random, 0.2, 1.0) / side,
            scanner: [0.0; 2],
            course: 0.0,
        };
        scene.return_later(random);
        scene
    }

    /// Puts the scanner somewhere else, mostly outside the tile.
    pub fn return_later(&mut self, random: &mut Pcg64Mcg) {
        let away = direction(random.random::<f32>() * TAU);
        self.scanner = along([self.side / 2.0; 2], away, spread(random, 0.25, 1.6) * self.side);
        self.course = random.random::<f32>() * TAU;
    }

    /// Moves on a little and scans. `see` is given each cell that a beam reaches, and whether the beam ends there.
    pub fn scan(&mut self, random: &mut Pcg64Mcg, mut see: impl FnMut(usize, bool)) {
        self.course += normal(random) * 0.1;
        self.scanner = along(self.scanner, direction(self.course), self.side / 200.0);
        let to_centre = self.scanner.map(|place| self.side / 2.0 - place);
        let distance = to_centre[0].hypot(to_centre[1]);
        let half_view = (self.side * 0.71 / distance).min(1.0).asin();
        let first = to_centre[1].atan2(to_centre[0]) - half_view + random.random::<f32>() * self.beam_angle;
        let error = normal(random) * self.heading_noise;
        for beam in 0..(2.0 * half_view / self.beam_angle) as usize {
            let angle = first + beam as f32 * self.beam_angle;
            let range = self.range(direction(angle)) + normal(random) * self.range_noise;
            let way = direction(angle + error);
            let (mut enters, mut leaves) = (0f32, range - 1.0);
            for (from, way) in self.scanner.into_iter().zip(way) {
                let [low, high] = [0.0, self.side].map(|edge| (edge - from) / way);
                (enters, leaves) = (enters.max(low.min(high)), leaves.min(low.max(high)));
            }
            for step in enters as i32..leaves.ceil() as i32 {
                self.cell(way, step as f32).into_iter().for_each(|cell| see(cell, false));
            }
            self.cell(way, range).into_iter().for_each(|cell| see(cell, true));
        }
    }

    fn range(&self, way: Point) -> f32 {
        let hits = self.walls.iter().filter_map(|&[start, span]| {
            let (offset, slant) = (along(start, self.scanner, -1.0), cross(way, span));
            let (range, share) = (cross(offset, span) / slant, cross(offset, way) / slant);
            (range > 0.0 && (0.0..1.0).contains(&share)).then_some(range)
        });
        hits.fold(10.0 * self.side, f32::min)
    }

    fn cell(&self, way: Point, range: f32) -> Option<usize> {
        let [x, y] = along(self.scanner, way, range);
        let inside = 0.0..self.side;
        (inside.contains(&x) && inside.contains(&y))
            .then(|| (y as i32 * self.side as i32 + x as i32) as usize)
    }
}

//! A rover's wheel odometry on flat ground, with the fixed covariances that wheel drivers give.

use rand::Rng;
use rand_pcg::Pcg64Mcg;

use crate::normal;

pub const BYTES: usize = 724;
const PERIOD_S: f64 = 0.1;
const VARIANCES: [f64; 6] = [1e-3, 1e-3, 1e6, 1e6, 1e6, 3e-2];

pub struct Odometry {
    random: Pcg64Mcg,
    unix_ns: u64,
    /// East, north and heading.
    pose: [f64; 3],
    speed: f64,
    turn_rate: f64,
}

impl Odometry {
    pub fn new(mut random: Pcg64Mcg) -> Self {
        let unix_ns = random.random_range(1_800_000_000..1_900_000_000) * 1_000_000_000;
        let pose = [(); 3].map(|()| random.random_range(-30.0..30.0));
        Self { random, unix_ns, pose, speed: 0.4, turn_rate: 0.0 }
    }

    pub fn next_version(&mut self) -> Vec<u8> {
        self.unix_ns += self.random.random_range(99_500_000..100_500_000);
        self.speed += (0.4 - self.speed) * 0.05 + f64::from(normal(&mut self.random)) * 0.02;
        self.turn_rate += -self.turn_rate * 0.05 + f64::from(normal(&mut self.random)) * 0.05;
        let [x, y, heading] = &mut self.pose;
        *heading += self.turn_rate * PERIOD_S;
        *x += heading.cos() * self.speed * PERIOD_S;
        *y += heading.sin() * self.speed * PERIOD_S;

        let mut bytes = vec![0, 1, 0, 0];
        for part in [self.unix_ns / 1_000_000_000, self.unix_ns % 1_000_000_000] {
            bytes.extend((part as u32).to_le_bytes());
        }
        bytes.extend(b"\x05\0\0\0odom\0\0\0\0\x0a\0\0\0base_link\0\0\0\0\0\0\0");
        let covariance = (0..36).map(|place| if place % 7 == 0 { VARIANCES[place / 7] } else { 0.0 });
        let pose = [*x, *y, 0.0, 0.0, 0.0, (*heading / 2.0).sin(), (*heading / 2.0).cos()];
        let twist = [self.speed, 0.0, 0.0, 0.0, 0.0, self.turn_rate];
        let numbers = pose.into_iter().chain(covariance.clone()).chain(twist).chain(covariance);
        bytes.extend(numbers.flat_map(f64::to_le_bytes));
        bytes
    }
}

//! Codes cells that measure something, such as heights: close to their neighbours, but seldom equal to them.
//!
//! One value is *blank*, for what has not been seen, and without a base every cell is compared with that. A cell that
//! differs is predicted. Around the prediction lie *buckets*, as wide as its expected error allows. The bucket is
//! modelled, and the place in it is not.

use super::model::{Counter, Model, bits};
use super::number::{Kind, Number, Scale};
use super::plane::{BEFORE, Plane};
use super::questions::{BELOW, FURTHER, MEASURED};
use super::range::Channel;
use super::regression::{INPUTS, Regression};
use super::{Band, Rows};

/// Buckets further away than this are counted by a plain number.
const MODELLED_BUCKETS: u64 = 14;
/// Every level and prediction lies within this.
const MOST_LEVEL: i64 = 1 << 38;

/// The value that runs of equal cells have most, if one has a majority.
pub fn blank_of<'a>(grids: impl IntoIterator<Item = &'a [i64]>) -> i64 {
    let repeats = grids.into_iter().flat_map(|cells| cells.windows(2)).filter(|pair| pair[0] == pair[1]);
    let vote = |(leader, lead): (i64, u32), pair: &[i64]| match lead {
        _ if pair[0] == leader => (leader, lead + 1),
        0 => (pair[0], 1),
        _ => (leader, lead - 1),
    };
    repeats.fold((0, 0), vote).0
}

fn code_blank(channel: &mut impl Channel, number: Number, blank: i64) -> i64 {
    let (least, greatest) = number.bounds();
    let usual = match number.kind {
        // The usual NaN has the mantissa's first bit.
        Kind::Float => [0, (2 * number.last_exponent() + 1) << (number.mantissa_bits() - 1)],
        Kind::Signed => [0, least],
        Kind::Unsigned => [0, greatest],
    };
    let choice = usual.iter().position(|value| *value == blank).unwrap_or(usual.len());
    usual.get(channel.uniform(choice as u64, 2) as usize).copied().unwrap_or_else(|| {
        least.wrapping_add(channel.uniform(blank.abs_diff(least), greatest.abs_diff(least)) as i64)
    })
}

pub fn code<C: Channel>(channel: &mut C, band: &mut Band) {
    let (number, row, rows) = (band.number, band.row, band.cells.len() / band.row);
    let grids = || [&band.cells[..], band.base.as_deref().unwrap_or(&[])].into_iter().filter(|_| C::KNOWS);
    let blank = code_blank(channel, number, blank_of(grids()));
    let mut scale = Scale { number, exponent: 1 };
    if number.kind == Kind::Float {
        let exponents = grids().flatten().filter(|cell| **cell != blank).map(|cell| number.exponent(*cell));
        let largest = exponents.filter(|exponent| *exponent < number.last_exponent()).fold(1, i64::max);
        scale.exponent += channel.uniform(largest as u64 - 1, number.last_exponent() as u64 - 2) as i64;
    }
    let mut measures = Measures {
        model: Model::new(channel),
        scale,
        blank,
        marks: Plane::filled(0, row, rows),
        levels: Plane::filled(0, row, rows),
        old_levels: Plane::filled(0, row, rows),
        errors: Plane::filled(0, row, rows),
        in_flat: [Counter::RARE; 4],
        classes: FIRST_WEIGHTS.map(|weights| Class {
            regression: Regression::new(weights),
            error: 0,
            cells: 0,
        }),
        last_level: 0,
        has_base: band.base.is_some(),
    };
    for (number, cells) in band.base.iter().flat_map(|base| base.chunks(row)).enumerate() {
        for (at, old) in measures.marks.span(number).zip(cells).filter(|(_, old)| **old != blank) {
            measures.marks.cells[at] = KNOWN | WAS_KNOWN;
            measures.old_levels.cells[at] = scale.level(*old);
        }
    }
    measures.levels.cells.copy_from_slice(&measures.old_levels.cells);
    let (blanks, mut history) = (vec![blank; row], Rows::new(band.base.is_some(), true));
    for (number, cells) in band.cells.chunks_mut(row).enumerate() {
        let olds = band.base.as_ref().map_or(&blanks[..], |base| &base[number * row..][..row]);
        if history.code(&mut measures.model, olds, cells) {
            cells.copy_from_slice(olds);
            continue;
        }
        for ((at, cell), old) in measures.marks.span(number).zip(cells).zip(olds) {
            *cell = measures.cell(at, *old, *cell);
        }
        measures.marks.extend_edges(number);
        measures.levels.extend_edges(number);
        measures.old_levels.extend_edges(number);
        measures.errors.extend_edges(number);
    }
}

// What is marked of each cell.
const KNOWN: u8 = 1;
const WAS_KNOWN: u8 = 2;
const CHANGED: u8 = 4;

// The classes of cells, which are predicted apart.
/// New, with no known neighbour.
const LONE: usize = 0;
/// New, with some blank neighbours.
const AT_EDGE: usize = 1;
/// New, with all its near neighbours known.
const INSIDE: usize = 2;
/// Known in the base. Its neighbours changed by little against their differences, or by much.
const REFINED: usize = 3;
const REVISED: usize = 4;

/// For a new cell, the weights of its neighbours. For the others: of w, n, nw, ne, ww and nn; of e, s, sw and se; and
/// of the changes of w and n.
const FIRST_WEIGHTS: [[i64; INPUTS]; 5] = [
    [0; INPUTS],
    [14, 14, -4, 4, -2, -2, 0, 0, 0, 0, 0, 0],
    [36, 32, -10, 12, -4, -4, -2, 0, 0, 2, 0, 0],
    [2, 2, 1, 1, 0, 0, 2, 2, 1, 1, 0, 0],
    [8, 8, 3, 3, 0, 0, 6, 6, 3, 3, 0, 0],
];

struct Class {
    regression: Regression,
    /// The recent mean of its errors.
    error: i64,
    cells: i64,
}

struct Measures<'a, C> {
    model: Model<'a, C>,
    scale: Scale,
    blank: i64,
    marks: Plane<u8>,
    levels: Plane<i64>,
    old_levels: Plane<i64>,
    /// How far each changed cell was from its prediction.
    errors: Plane<i64>,
    /// Whether a cell stands out from neighbours that all changed or all did not, and whether it has become blank.
    in_flat: [Counter; 4],
    classes: [Class; 5],
    last_level: i64,
    has_base: bool,
}

/// What is expected of a cell.
struct Forecast {
    class: usize,
    /// What the inputs are measured from.
    centre: i64,
    inputs: [i64; INPUTS],
    level: i64,
    error: i64,
    /// Other estimates of the error, which the model weighs.
    hints: [i64; 3],
    /// How many neighbours the estimate of the error rests on.
    witnesses: u32,
}

/// How much each of the neighbours that come before a cell counts in a mean.
const NEARNESS: [i64; BEFORE] = [6, 6, 3, 4, 2, 2, 1, 1, 1, 1, 1, 1];

/// The weighted sum of the neighbours in `set`, and the sum of their weights.
#[inline(always)]
fn weigh(values: [i64; BEFORE], set: u32) -> (i64, i64) {
    (0..BEFORE).fold((0, 0), |(sum, total), place| {
        let weight = NEARNESS[place] * i64::from(set >> (BEFORE - 1 - place) & 1);
        (sum + values[place] * weight, total + weight)
    })
}

#[inline(always)]
fn marked<const N: usize>(marks: [u8; N], mark: u8) -> u32 {
    bits(marks.map(|marks| marks & mark != 0))
}

/// Twice the binary logarithm, rounded down.
#[inline]
fn half_octaves(value: i64) -> i32 {
    let value = value as u64 + 2;
    (2 * value.ilog2() + (value >> (value.ilog2() - 1) & 1) as u32) as i32
}

impl<C: Channel> Measures<'_, C> {
    #[inline(always)]
    fn cell(&mut self, at: usize, old: i64, cell: i64) -> i64 {
        let (marks, was_known) = (self.marks.before(at), old != self.blank);
        let changed = marked(marks, CHANGED);
        let is_changed = match changed {
            0 if was_known || marks == [0; BEFORE] => {
                self.in_flat[usize::from(was_known)].code(self.model.channel, cell != old)
            }
            0xfff if !was_known => !self.in_flat[2].code(self.model.channel, cell == old),
            _ => self.is_changed(at, marks, was_known, cell != old),
        };
        if !is_changed {
            return old;
        } else if was_known && self.in_flat[3].code(self.model.channel, cell == self.blank) {
            self.marks.cells[at] = WAS_KNOWN | CHANGED;
            return self.blank;
        }
        let forecast = self.forecast(at, marks, was_known);
        let cell = self.measurement(&forecast, was_known.then(|| self.old_levels.cells[at]), cell);
        let (level, class) = (self.scale.level(cell), &mut self.classes[forecast.class]);
        let error = (level - forecast.level).abs();
        // One wild cell must not widen the buckets of all that follow.
        let tamed = if class.cells < 2 { error } else { error.min(8 * forecast.error + 64) };
        class.cells += 1;
        class.error += (tamed - class.error) / class.cells.min(24);
        if forecast.class != LONE {
            class.regression.learn(&forecast.inputs, level - forecast.centre, forecast.error.max(error / 2));
        }
        self.marks.cells[at] |= KNOWN | CHANGED;
        self.errors.cells[at] = if forecast.class == LONE { self.classes[AT_EDGE].error } else { tamed };
        (self.levels.cells[at], self.last_level) = (level, level);
        cell
    }

    fn is_changed(&mut self, at: usize, marks: [u8; BEFORE], was_known: bool, is_changed: bool) -> bool {
        let (changed, known) = (marked(marks, CHANGED), marked(marks, KNOWN));
        let after = marked(self.marks.after(at), KNOWN);
        let state = u32::from(was_known) + u32::from(self.has_base);
        // A change that is smaller than the last digit does not show.
        let step = self.scale.step_bits(self.last_level);
        let [w, n, _, ne, ..] = self.errors.before(at);
        let size = |error: i64| (half_octaves((error << 1) >> step) - 2).min(7) as u32;
        let features = [
            if was_known { 0 } else { known },
            if was_known { changed } else { 0 },
            (changed >> 8) << 7 | (known >> 10) << 5 | after << 1 | u32::from(was_known),
            size(w.max(n).max(ne)) << 6 | changed.count_ones() << 2 | state,
        ];
        let contexts = [changed >> 8 << 2 | state, changed >> 2 << 2 | state];
        self.model.code(&MEASURED, features, contexts, is_changed)
    }

    fn forecast(&self, at: usize, marks: [u8; BEFORE], was_known: bool) -> Forecast {
        let (levels, known) = (self.levels.before(at), marked(marks, KNOWN));
        let alike = KNOWN | CHANGED | if was_known { WAS_KNOWN } else { 0 };
        let witnesses = bits(marks.map(|marks| marks == alike));
        let (errors, weight) = weigh(self.errors.before(at), witnesses);
        let from = |centre: i64, level: i64, marks: u8| if marks & KNOWN != 0 { level - centre } else { 0 };
        let (after, marks_after) = (self.levels.after(at), self.marks.after(at));
        let (class, centre, inputs): (_, _, [i64; INPUTS]) = if was_known {
            let (old, olds) = (self.old_levels.cells[at], self.old_levels.before(at));
            let inputs: [i64; INPUTS] = std::array::from_fn(|input| match input {
                0..6 => from(old, levels[input], marks[input]),
                6..10 => from(old, after[input - 6], marks_after[input - 6]),
                _ if marks[input - 10] == alike => levels[input - 10] - olds[input - 10],
                _ => 0,
            });
            let bends = (inputs[0] + inputs[6]).abs() + (inputs[1] + inputs[7]).abs();
            (if errors * 8 > bends * weight { REVISED } else { REFINED }, old, inputs)
        } else {
            let (mut sum, mut total) = weigh(levels, known);
            for (place, nearness) in [6, 6, 3, 3].into_iter().enumerate() {
                let nearness = nearness * i64::from(marks_after[place] & KNOWN);
                (sum, total) = (sum + after[place] * nearness, total + nearness);
            }
            let centre = sum.checked_div(total).unwrap_or(self.last_level);
            let class = match () {
                () if total == 0 => LONE,
                () if known >> 6 == 63 => INSIDE,
                () => AT_EDGE,
            };
            (class, centre, std::array::from_fn(|input| from(centre, levels[input], marks[input])))
        };
        let Class { regression, error: usual, cells } = &self.classes[class];
        let offset = regression.predict(&inputs);
        let roughness = inputs[..8].iter().map(|input| input.abs()).sum::<i64>() / 8;
        let usual = if *cells == 0 { roughness / 2 } else { *usual };
        let error = match class {
            LONE => usual,
            AT_EDGE => (errors + 20 * usual) / (weight + 20),
            _ => (errors + 6 * usual) / (weight + 6),
        };
        let (level, witnesses) = ((centre + offset).clamp(-MOST_LEVEL, MOST_LEVEL), witnesses >> 6);
        let hints = [usual, roughness, offset.abs()];
        Forecast { class, centre, inputs, level, error, hints, witnesses: witnesses.count_ones() }
    }

    /// Codes a cell that is not blank, and does not have the level `old`.
    fn measurement(&mut self, forecast: &Forecast, old: Option<i64>, cell: i64) -> i64 {
        let (scale, step) = (self.scale, self.scale.step_bits(forecast.level));
        let steps = ((forecast.error + (1 << step >> 2)) >> step).max(1);
        let (width, origin) = (steps << step, forecast.level - (steps << step >> 1));
        let bucket_of = |level: i64| (level - origin).div_euclid(width);
        let wanted = if C::KNOWS { bucket_of(scale.level(cell)) } else { 0 };
        // Where a bucket holds one value, it matters where in it that lies, and whether it is the old one.
        let lean = if steps == 1 && step > 2 { 1 + ((origin - 1) >> (step - 2) & 3) as u32 } else { 0 };
        let barred = old.filter(|_| steps < 3).map(bucket_of);

        let against_width = |value: i64| (half_octaves(value) - half_octaves(width) + 9).clamp(0, 15) as u32;
        let (fit, [usual, roughness, offset]) =
            (against_width(forecast.error), forecast.hints.map(against_width));
        let (class, mut distance) = (forecast.class as u32, 0);
        while distance < MODELLED_BUCKETS {
            let place = distance.min(7) as u32;
            let is_barred = barred.map_or(0, |barred| match barred.unsigned_abs() {
                away if away == distance => steps as u32,
                away => 3 * u32::from(away == distance + 1),
            });
            let kind = class << 3 | place;
            let features = [
                (fit << 3 | place) << 3 | lean,
                usual << 6 | kind,
                roughness << 6 | kind,
                offset << 6 | kind,
                (forecast.witnesses << 2 | is_barred) << 5 | u32::from(old.is_some()) << 3 | place,
            ];
            let contexts = [(fit << 2 | is_barred) << 6 | kind];
            if !self.model.code(&FURTHER, features, contexts, wanted.unsigned_abs() > distance) {
                break;
            }
            distance += 1;
        }
        if distance == MODELLED_BUCKETS {
            let more = self.model.channel.number(wanted.unsigned_abs().saturating_sub(distance));
            distance += more.min((4 * MOST_LEVEL / width) as u64);
        }
        let is_below = distance > 0
            && match barred.is_some() || lean > 0 {
                true => {
                    let side =
                        barred.filter(|barred| barred.unsigned_abs() == distance).map_or(0, i64::signum);
                    let feature = ((side + 1) as u32) << 7 | lean << 4 | fit;
                    self.model.code(&BELOW, [feature], [], wanted < 0)
                }
                false => self.model.channel.bit(wanted < 0, 1 << 15),
            };
        let start = origin + width * if is_below { -(distance as i64) } else { distance as i64 };
        let (least, greatest) = scale.number.bounds();
        let within = |ordinal: i128| ordinal.clamp(least.into(), greatest.into()) as i64;
        let (first, last) = (within(scale.first_at(start)), within(scale.first_at(start + width) - 1));
        first.wrapping_add(
            self.model.channel.uniform(cell.abs_diff(first), last.max(first).abs_diff(first)) as i64
        )
    }
}

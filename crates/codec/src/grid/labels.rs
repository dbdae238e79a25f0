//! Codes cells whose values recur, such as the states of an occupancy grid.
//!
//! The values that the base lacks come first, and with the base's they make a sorted *palette*. A cell is its rank in
//! that. It is compared with the base's cell and with its neighbours, and failing those is found by a binary search.

use super::model::{Counter, Model, bits};
use super::plane::{BEFORE, Plane};
use super::questions::{CHANGED_TO, LABEL_CHANGED, LIKE_NEIGHBOUR, UPPER_HALF};
use super::range::{CERTAIN, Channel};
use super::{Band, Rows};

/// A rank takes 10 bits of a context.
pub const MOST_LABELS: usize = 1 << 10;

type Rank = u16;

/// The values of `cells` in order, unless there are too many.
pub fn distinct(cells: &[i64]) -> Option<Vec<i64>> {
    let (mut values, mut recent) = (Vec::new(), [None; 256]);
    for value in cells.chunk_by(|left, right| left == right).map(|run| run[0]) {
        if recent[slot(value)].replace(value) != Some(value)
            && let Err(place) = values.binary_search(&value)
        {
            values.insert(place, value);
            if values.len() > MOST_LABELS {
                return None;
            }
        }
    }
    Some(values)
}

/// A value's place among those that were looked up lately. No two unsigned bytes share one.
pub fn slot(value: i64) -> usize {
    usize::from((value as u8).wrapping_add(((value >> 8).wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 56) as u8))
}

/// Codes the palette. `None` if it is too large, or empty.
fn palette<C: Channel>(channel: &mut C, band: &Band) -> Option<Vec<i64>> {
    let mut palette = distinct(band.base.as_deref().unwrap_or(&[]))?;
    let mut new = if C::KNOWS { distinct(&band.cells)? } else { Vec::new() };
    new.retain(|value| palette.binary_search(value).is_err());
    let count = match channel.bit(new.is_empty(), CERTAIN / 3) {
        true => 0,
        false => channel.number((new.len() as u64).wrapping_sub(1)).checked_add(1)?,
    };
    if count > (MOST_LABELS - palette.len()) as u64 {
        return None;
    }
    new.resize(count as usize, 0);
    let (least, greatest) = band.number.bounds();
    between(channel, &mut new, least, greatest);
    palette.extend(new);
    palette.sort_unstable();
    (!palette.is_empty()).then_some(palette)
}

/// Codes sorted values by interpolation: the middle one, and then those on either side of it.
fn between(channel: &mut impl Channel, values: &mut [i64], least: i64, greatest: i64) {
    let (below, rest) = values.split_at_mut(values.len() / 2);
    let Some((middle, above)) = rest.split_first_mut() else { return };
    let first = least.saturating_add(below.len() as i64);
    let last = greatest.saturating_sub(above.len() as i64).max(first);
    *middle = first.wrapping_add(channel.uniform(middle.abs_diff(first), last.abs_diff(first)) as i64);
    between(channel, below, least, middle.saturating_sub(1));
    between(channel, above, middle.saturating_add(1), greatest);
}

fn ranks(cells: &[i64], palette: &[i64]) -> Vec<Rank> {
    let mut recent = [(palette[0], 0); 256];
    let rank = |&value: &i64| {
        let known = &mut recent[slot(value)];
        if known.0 != value {
            *known = (value, palette.partition_point(|other| *other < value) as Rank);
        }
        known.1
    };
    cells.iter().map(rank).collect()
}

/// `None` if the band has too many values.
pub fn code<C: Channel>(channel: &mut C, band: &mut Band) -> Option<()> {
    let palette = palette(channel, band)?;
    let (row, rows) = (band.row, band.cells.len() / band.row);
    let given = if C::KNOWS { ranks(&band.cells, &palette) } else { vec![0; band.cells.len()] };
    let base = band.base.as_ref().map(|base| ranks(base, &palette));
    let corner = match &base {
        Some(base) => base[0],
        None => channel.uniform(given[0].into(), palette.len() as u64 - 1) as Rank,
    };
    let mut labels = Labels {
        model: Model::new(channel),
        now: Plane::filled(corner, row, rows),
        in_flat: vec![Counter::RARE; palette.len()],
        successors: (0..palette.len() as Rank).collect(),
        uses_below: vec![0; palette.len() + 1],
        count: palette.len() as Rank,
    };
    let base = base.map(|base| {
        let mut plane = labels.now.clone();
        for (number, cells) in base.chunks(row).enumerate() {
            let span = plane.span(number);
            plane.cells[span].copy_from_slice(cells);
            plane.extend_edges(number);
        }
        let uses = &mut labels.uses_below;
        base.chunk_by(|left, right| left == right).for_each(|run| uses[usize::from(run[0]) + 1] += 1);
        (1..uses.len()).for_each(|rank| uses[rank] += uses[rank - 1]);
        plane
    });
    let mut history = Rows::new(base.is_some(), false);
    for (number, given) in given.chunks(row).enumerate() {
        let (span, stride) = (labels.now.span(number), labels.now.stride());
        let above = span.start - stride..span.end - stride;
        let like = base.as_ref().map_or(&labels.now.cells[above.clone()], |base| &base.cells[span.clone()]);
        let is_same = history.code(&mut labels.model, like, given);
        match &base {
            Some(base) if is_same => {
                labels.now.cells[span.clone()].copy_from_slice(&base.cells[span.clone()])
            }
            None if is_same => labels.now.cells.copy_within(above, span.start),
            Some(base) => span.clone().zip(given).for_each(|(at, rank)| labels.on_base(base, at, *rank)),
            None => span.clone().zip(given).for_each(|(at, rank)| labels.alone(at, *rank)),
        }
        labels.now.extend_edges(number);
        if !C::KNOWS {
            let coded = labels.now.cells[span].iter().map(|rank| palette[usize::from(*rank)]);
            band.cells[number * row..].iter_mut().zip(coded).for_each(|(cell, value)| *cell = value);
        }
    }
    Some(())
}

struct Labels<'a, C> {
    model: Model<'a, C>,
    now: Plane<Rank>,
    /// For each label, whether a cell differs from surroundings that have only that label.
    in_flat: Vec<Counter>,
    /// For each label, what a cell that had it in the base last changed to.
    successors: Vec<Rank>,
    /// For each rank, how often those below it have started a run in the base or been found by a search.
    uses_below: Vec<u32>,
    count: Rank,
}

/// A cell's neighbours, and in the base those before it, those after it and the cell itself.
#[derive(Clone, Copy)]
struct Around {
    near: [Rank; BEFORE],
    then: [Rank; BEFORE],
    after: [Rank; 4],
    old: Rank,
}

/// The ranks that a cell is known not to have.
struct Excluded {
    ranks: [Rank; 6],
    len: usize,
}

impl Excluded {
    #[inline]
    fn contains(&self, rank: Rank) -> bool {
        self.ranks.contains(&rank)
    }

    fn none() -> Self {
        Self { ranks: [Rank::MAX; 6], len: 0 }
    }

    fn add(&mut self, rank: Rank) {
        self.ranks[self.len] = rank;
        self.len += 1;
    }
}

#[inline(always)]
fn equal<const N: usize>(ranks: [Rank; N], rank: Rank) -> u32 {
    bits(ranks.map(|other| other == rank))
}

#[inline(always)]
fn context<const N: usize>(ranks: [Rank; N]) -> u32 {
    ranks.into_iter().fold(0, |context: u32, rank| context.wrapping_mul(1031).wrapping_add(rank.into()))
}

/// 0, 1, 2 for up to 3, and 3 for more.
fn roughly(count: u32) -> u32 {
    u32::from(count > 0) + u32::from(count > 1) + u32::from(count > 3)
}

impl<C: Channel> Labels<'_, C> {
    /// Tells two or three states from a few levels, and those from a fine scale.
    fn richness(&self) -> u32 {
        u32::from(self.count > 3) + u32::from(self.count > 8) + u32::from(self.count > 24)
    }

    #[inline(always)]
    fn alone(&mut self, at: usize, rank: Rank) {
        let near = self.now.before(at);
        let (w, mut excluded) = (near[0], Excluded::none());
        if near[1..10].iter().fold(0, |differs, other| differs | other ^ w) == 0 {
            if !self.in_flat[usize::from(w)].code(self.model.channel, rank != w) {
                self.now.cells[at] = w;
                return;
            }
            excluded.add(w);
        }
        self.now.cells[at] = self.like_neighbours(near, excluded, rank);
    }

    fn like_neighbours(&mut self, near: [Rank; BEFORE], mut excluded: Excluded, rank: Rank) -> Rank {
        let [w, n, nw, ne, ww, nn, nne, _, _, nee, ..] = near;
        let (richness, is_coarse) = (self.richness(), u32::from(self.count <= 3));
        let shape = bits([n == ne, n == nw, n == nn, w == ww, w == nw, ne == nne, ne == nee]);
        // Along an edge that runs north and south, the cell above is the better guess.
        let order = if nw == w { [n, w, ne, nw] } else { [w, n, ne, nw] };
        for guess in order {
            if excluded.contains(guess) {
                continue;
            } else if excluded.len + 1 == usize::from(self.count) {
                return guess;
            }
            let (same, tries) = (equal(near, guess), excluded.len.min(3) as u32);
            let features = [
                same << 1 | is_coarse,
                (same >> 6) << 4 | tries << 2 | richness,
                shape << 3 | (same >> 10) << 1 | u32::from(tries > 0),
            ];
            let guess_then = |rest: u32| rest << 10 | u32::from(guess);
            let contexts = [
                same >> 2 << 2 | tries,
                guess_then(same >> 8 << 2 | tries),
                context([guess, w, n]),
                context([guess, w, n, ne]),
            ];
            if self.model.code(&LIKE_NEIGHBOUR, features, contexts, rank == guess) {
                return guess;
            }
            excluded.add(guess);
        }
        let contexts = [context([w]), context([n]), context([ne]), context([w, n]), context([w, ww])];
        self.search([w, n, ne, nw, ww, nn, nne, nee], contexts, false, &excluded, rank)
    }

    #[inline(always)]
    fn on_base(&mut self, base: &Plane<Rank>, at: usize, rank: Rank) {
        let (near, then, after, old) = (self.now.before(at), base.before(at), base.after(at), base.cells[at]);
        let around = Around { near, then, after, old };
        let others = near[..6].iter().chain(&then[..4]).chain(&after[..2]).chain(&near[9..10]);
        let is_changed = match others.fold(0, |differs, other| differs | other ^ old) {
            0 => self.in_flat[usize::from(old)].code(self.model.channel, rank != old),
            _ => self.is_changed(around, rank),
        };
        self.now.cells[at] = if is_changed { self.changed_to(around, rank) } else { old };
    }

    fn is_changed(&mut self, Around { near, then, after, old }: Around, rank: Rank) -> bool {
        let changed = bits::<BEFORE>(std::array::from_fn(|place| near[place] != then[place]));
        let (was_alike, alike_after) = (equal(then, old), equal(after, old));
        let (around, activity) = (was_alike >> 8 << 4 | alike_after, roughly(changed.count_ones()));
        let features = [
            changed,
            around << 4 | changed >> 8,
            (equal(near, old) >> 6) << 4 | activity << 2 | self.richness(),
            (was_alike & changed) >> 6 << 4 | roughly((was_alike & !changed).count_ones()) << 2 | activity,
            (equal(near, old) >> 2) << 2 | activity,
        ];
        let old_then = |rest: u32| rest << 10 | u32::from(old);
        let contexts = [
            changed >> 6,
            old_then(changed >> 8),
            old_then(around << 1 | u32::from(changed != 0)),
            context([old, near[0], near[1]]),
        ];
        self.model.code(&LABEL_CHANGED, features, contexts, rank != old)
    }

    fn changed_to(&mut self, Around { near, then, after, old }: Around, rank: Rank) -> Rank {
        let [w, n, nw, ne, ..] = near;
        let changed = bits::<BEFORE>(std::array::from_fn(|place| near[place] != then[place]));
        let (was_alike, successor) = (equal(then, old), self.successors[usize::from(old)]);
        let rises = |place: usize| (near[place] > then[place], near[place] < then[place]);
        let trend = bits([rises(0).0, rises(0).1, rises(1).0, rises(1).1]);
        let mut excluded = Excluded::none();
        excluded.add(old);
        // Two neighbours that were like this cell are the best guess. Along an edge, one is better than the other.
        let (near_one, other) = if nw == w { (n, w) } else { (w, n) };
        let order = if w == n && was_alike >> 10 != 0 {
            [w, successor, ne, nw]
        } else {
            [successor, near_one, other, ne]
        };
        let found = order.into_iter().find(|&guess| {
            if excluded.contains(guess) {
                return false;
            } else if excluded.len + 1 == usize::from(self.count) {
                return true;
            }
            let (same, tries) = (equal(near, guess), excluded.len as u32 - 1);
            let is_successor = u32::from(guess == successor);
            let distance = u32::from(guess.abs_diff(old)) * 8 / u32::from(self.count);
            let features = [
                (same >> 6) << 5 | tries << 3 | is_successor << 2 | self.richness(),
                (same & was_alike) >> 6 << 5 | (!same & was_alike & changed) >> 8 << 1 | is_successor,
                equal(after, guess) << 6 | (same & !changed) >> 8 << 2 | self.richness(),
                trend << 6 | distance << 3 | u32::from(guess > old) << 2 | self.richness(),
                same >> 2 << 1 | u32::from(tries > 0),
            ];
            let guess_then = |rest: u32| rest << 10 | u32::from(guess);
            let contexts = [
                (same >> 8) << 5 | (was_alike >> 8) << 1 | is_successor,
                guess_then(same >> 8),
                context([guess, old]),
                context([guess, w, n]),
            ];
            let is_it = self.model.code(&CHANGED_TO, features, contexts, rank == guess);
            excluded.add(guess);
            is_it
        });
        let rank = found.unwrap_or_else(|| {
            // A cell often moves as far through the palette as its neighbours did.
            let moved = |place: usize| (old + near[place]).saturating_sub(then[place]);
            let contexts =
                [context([old]), context([w]), context([n]), context([old, w, then[0]]), context([old, n])];
            self.search([w, n, ne, nw, old, moved(0), moved(1), successor], contexts, true, &excluded, rank)
        });
        self.successors[usize::from(old)] = rank;
        rank
    }

    /// Halves the palette until one rank is left. The rank is likely to be close to the `hints`.
    fn search(
        &mut self,
        hints: [Rank; 8],
        contexts: [u32; 5],
        has_base: bool,
        excluded: &Excluded,
        rank: Rank,
    ) -> Rank {
        let (mut low, mut high, has_base) = (0, self.count, u32::from(has_base));
        while high - low > 1 {
            let middle = (low + high) / 2;
            let side =
                |rank: Rank| u32::from(rank >= low) + u32::from(rank >= middle) + u32::from(rank >= high);
            // On each side, how many ranks are possible, and how often they have been used.
            let uses =
                |from: Rank, to: Rank| self.uses_below[usize::from(to)] - self.uses_below[usize::from(from)];
            let (mut counts, mut used) = (
                [0, middle - low, high - middle, 0].map(u32::from),
                [0, uses(low, middle), uses(middle, high), 0],
            );
            for &rank in excluded.ranks[..excluded.len].iter().filter(|rank| (low..high).contains(rank)) {
                counts[side(rank) as usize] -= 1;
                used[side(rank) as usize] -= uses(rank, rank + 1);
            }
            let ([_, below, above, _], [_, used_below, used_above, _]) = (counts, used);
            let is_upper = if below == 0 || above == 0 {
                below == 0
            } else {
                let sides = |hints: &[Rank]| hints.iter().fold(0, |sides, hint| sides << 2 | side(*hint));
                let depth = u32::from(high - low - 1).ilog2().min(7) << 1 | has_base;
                let ratio = |upper: u32, lower: u32| (upper * 32 / (upper + lower)).min(31);
                let novelty = bits([used_below == 0, used_above == 0]);
                let features = [
                    sides(&hints[..4]) << 4 | depth,
                    sides(&hints[4..]) << 4 | depth,
                    ratio(2 * used_above + above, 2 * used_below + below) << 3 | novelty << 1 | has_base,
                    ratio(above, below) >> 1 << 4 | depth,
                ];
                let node = |context: u32| context.wrapping_mul(1033).wrapping_add(middle.into());
                let [first, second, third, fourth, fifth] = contexts.map(node);
                let contexts = [middle.into(), first, second, third, fourth, fifth];
                self.model.code(&UPPER_HALF, features, contexts, rank >= middle)
            };
            (low, high) = if is_upper { (middle, high) } else { (low, middle) };
        }
        self.uses_below[usize::from(high)..].iter_mut().for_each(|uses| *uses += 1);
        low
    }
}

//! The chance of each yes-or-no decision, from a fixed prior and from what this grid has shown so far.
//!
//! A tile is too small to learn much from, so what holds for all tiles is known beforehand. Each decision has
//! *features*, such as which neighbours are equal, that do not depend on what the values mean. The prior gives each
//! feature's log-odds. A decision also has *contexts*, in which counters learn as the grid is coded. A logistic mixer
//! adds it all up, starting from the prior's weights.

use super::range::{CERTAIN, Channel};

/// The most contexts of a decision.
pub const CONTEXTS: usize = 6;
/// A counter's weight depends on how often it has been used: once, twice, up to 4 times, and so on.
pub const AGES: usize = 6;
/// The weights of one question. The last is that of the prior's sum.
pub const WEIGHTS: usize = CONTEXTS * AGES + 1;
pub const QUESTIONS: usize = 8;
/// The prior's entries are signed bytes. This is a log-odds of 1.
pub const ODDS_UNIT: i32 = 16;
/// This is a weight of 1.
pub const WEIGHT_UNIT: i32 = 64;

/// The weights of every question, and then the log-odds of every feature. It is part of the stored format.
static PRIOR: &[u8; super::questions::PRIOR_BYTES] = include_bytes!("prior-1.bin");

/// Log-odds are in 256ths, and stay within this.
const MOST_ODDS: i32 = 11 * 256;
/// The counters take 32 KiB, which suits a processor's first cache.
const SLOT_BITS: u32 = 13;
/// A counter forgets at the rate of one in this many.
const MOST_USES: u8 = 255;

/// The logistic function, from `-MOST_ODDS` on.
static CHANCES: [u16; 2 * MOST_ODDS as usize + 1] = {
    /// e to the power of -1/256, in units of 2 to the -32.
    const DECAY: u64 = 4_278_222_805;
    let (mut chances, mut against, mut odds) = ([0; 2 * MOST_ODDS as usize + 1], 1 << 32, 0);
    while odds <= MOST_ODDS as usize {
        let unlikely = ((against << 16) / ((1 << 32) + against)) as u32;
        chances[MOST_ODDS as usize - odds] = unlikely as u16;
        chances[MOST_ODDS as usize + odds] = (CERTAIN - unlikely) as u16;
        (against, odds) = ((against * DECAY) >> 32, odds + 1);
    }
    chances
};

/// Its inverse, for a chance in 4,096ths.
static ODDS: [i16; 4096] = {
    let (mut inverse, mut chance, mut odds) = ([0; 4096], 0, 0);
    while chance < 4096 {
        while (CHANCES[odds] as usize) < chance * 16 + 8 {
            odds += 1;
        }
        inverse[chance] = (odds as i32 - MOST_ODDS) as i16;
        chance += 1;
    }
    inverse
};

/// For each number of uses, how far a counter moves in 65,536ths, and its age.
static LEARNING: [(u16, u8); 256] = {
    let (mut table, mut uses) = ([(0, 0); 256], 0usize);
    while uses < 256 {
        let age = uses.next_power_of_two().ilog2() as usize;
        table[uses] = ((5 * 65536 / (5 * uses + 8)) as u16, if age < AGES { age } else { AGES - 1 } as u8);
        uses += 1;
    }
    table
};

/// A kind of decision, and the place of its features in the prior.
pub struct Question<const FEATURES: usize> {
    number: usize,
    starts: [usize; FEATURES],
    masks: [u32; FEATURES],
    end: usize,
}

/// What the first question follows.
pub const START: Question<0> = Question { number: 0, starts: [], masks: [], end: QUESTIONS * WEIGHTS };

impl<const FEATURES: usize> Question<FEATURES> {
    /// The next question, whose features have these numbers of bits.
    pub const fn then<const NEXT: usize>(&self, bits: [u32; NEXT]) -> Question<NEXT> {
        let number = if FEATURES == 0 { 0 } else { self.number + 1 };
        let mut next = Question { number, starts: [0; NEXT], masks: [0; NEXT], end: self.end };
        let mut feature = 0;
        while feature < NEXT {
            (next.starts[feature], next.masks[feature]) = (next.end, (1 << bits[feature]) - 1);
            (next.end, feature) = (next.end + (1 << bits[feature]), feature + 1);
        }
        next
    }

    /// The size of the prior, if this is the last question.
    pub const fn end(&self) -> usize {
        self.end
    }
}

/// What one decision was based on, for fitting a prior.
#[derive(Clone, Copy)]
pub struct Sample<'a> {
    /// The entries of the prior that were added up.
    pub features: &'a [usize],
    /// The entry that weighs each counter, and that counter's log-odds in 256ths.
    pub counters: &'a [(usize, i32)],
    /// The answer.
    pub bit: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Counter {
    /// Above an even chance.
    lean: i16,
    uses: u8,
    /// Tells its context from others that share its slot.
    check: u8,
}

impl Counter {
    /// For a decision that is seldom `true`.
    pub const RARE: Self = Self { lean: -31_500, uses: 20, check: 0 };

    #[inline]
    fn chance(self) -> u32 {
        (i32::from(self.lean) + 32768) as u32
    }

    #[inline]
    fn learn(&mut self, bit: bool) {
        let (goal, lean) = (if bit { 32_767 } else { -32_767 }, i64::from(self.lean));
        let rate = i64::from(LEARNING[usize::from(self.uses)].0);
        self.lean = (lean + (((goal - lean) * rate) >> 16)) as i16;
        self.uses += u8::from(self.uses < MOST_USES);
    }

    /// Codes a decision by this counter alone, which is several times faster than asking the model.
    #[inline]
    pub fn code(&mut self, channel: &mut impl Channel, bit: bool) -> bool {
        let bit = channel.bit(bit, self.chance().max(24));
        self.learn(bit);
        bit
    }
}

pub struct Model<'a, C> {
    pub channel: &'a mut C,
    counters: Box<[Counter; 1 << SLOT_BITS]>,
    /// In 65,536ths.
    weights: [[i32; WEIGHTS]; QUESTIONS],
}

impl<'a, C: Channel> Model<'a, C> {
    pub fn new(channel: &'a mut C) -> Self {
        let weight = |entry: usize| i32::from(PRIOR[entry] as i8) * (65536 / WEIGHT_UNIT);
        Self {
            channel,
            counters: Box::new([Counter::default(); 1 << SLOT_BITS]),
            weights: std::array::from_fn(|number| {
                std::array::from_fn(|input| weight(number * WEIGHTS + input))
            }),
        }
    }

    /// Codes the answer to a question, and learns from it.
    #[inline(always)]
    pub fn code<const FEATURES: usize, const USED: usize>(
        &mut self,
        question: &Question<FEATURES>,
        features: [u32; FEATURES],
        contexts: [u32; USED],
        bit: bool,
    ) -> bool {
        let entries: [_; FEATURES] = std::array::from_fn(|feature| {
            debug_assert!(features[feature] <= question.masks[feature]);
            question.starts[feature] + (features[feature] & question.masks[feature]) as usize
        });
        let prior =
            entries.iter().map(|entry| i32::from(PRIOR[*entry] as i8)).sum::<i32>() * (256 / ODDS_UNIT);
        let (weights, counters) = (&mut self.weights[question.number], &mut *self.counters);
        let (mut slots, mut inputs) = ([0; USED], [(0, 0); USED]);
        let mut sum = i64::from(prior) * i64::from(weights[WEIGHTS - 1]);
        for input in 0..USED {
            let salt = (question.number * CONTEXTS + input + 1) as u64;
            let hash = (salt << 32 | u64::from(contexts[input])).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let (slot, check) = ((hash >> (64 - SLOT_BITS)) as usize, (hash >> 40) as u8);
            let counter = &mut counters[slot];
            if counter.check != check {
                *counter = Counter { lean: 0, uses: 0, check };
            }
            let weight = input * AGES + usize::from(LEARNING[usize::from(counter.uses)].1).min(AGES - 1);
            let odds = i32::from(ODDS[counter.chance() as usize >> 4]);
            (slots[input], inputs[input]) = (slot, (weight, odds));
            sum += i64::from(odds) * i64::from(weights[weight]);
        }
        let odds = (sum >> 16).clamp(-i64::from(MOST_ODDS), MOST_ODDS.into()) as i32;
        let chance = CHANCES[(odds + MOST_ODDS) as usize];
        let bit = self.channel.bit(bit, chance.into());
        let counted = inputs.map(|(weight, odds)| (question.number * WEIGHTS + weight, odds));
        self.channel.observe(Sample { features: &entries, counters: &counted, bit });

        let error = (i32::from(bit) << 16) - i32::from(chance);
        let mut adjust = |weight: usize, odds: i32| {
            weights[weight] = weights[weight].wrapping_add((odds * error + (1 << 14)) >> 15);
        };
        adjust(WEIGHTS - 1, prior);
        for (slot, (weight, odds)) in slots.into_iter().zip(inputs) {
            adjust(weight, odds);
            counters[slot].learn(bit);
        }
        bit
    }
}

/// The bits of a feature, highest first.
#[inline(always)]
pub fn bits<const N: usize>(flags: [bool; N]) -> u32 {
    flags.into_iter().fold(0, |bits, flag| bits << 1 | u32::from(flag))
}

//! A slot-level model of the three shifts, to compare instantly decodable XOR with block coding.
//!
//! `rustc -O --edition 2024 coding_model.rs && ./coding_model SHIFT BLOCK DELAY SEED`
//!
//! BLOCK is the number of pieces in a block, or 0 for XOR. Feedback reaches everybody DELAY slots late, and is free.
//! The node with the best offer sends. A fifth of the air is set aside. Every type is treated as `all`. Block coding
//! is ideal: a coded piece is always innovative for a listener whose rank is below the sender's, so relays recode.

use std::collections::{BTreeSet, VecDeque};

const NODES: usize = 8;
const PIECE_BYTES: f64 = 1400.0;
const SLOTS_A_SECOND: u64 = 62;
const SLOTS: u64 = 8 * 3600 * SLOTS_A_SECOND;
/// For each type: the seconds between records, the least and most bytes, and the weight.
const TYPES: [(f64, f64, f64, f32); 4] =
    [(120.0, 500.0, 3500.0, 100.0), (6.0, 1e3, 3e3, 4.0), (6.0, 4e3, 12e3, 2.0), (6.4, 8e3, 56e3, 1.0)];
/// The slots for which the best sender keeps the channel.
const TURN: u64 = 4;

struct Random(u64);

impl Random {
    fn unit(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (bits ^ bits >> 31) as f64 / u64::MAX as f64
    }
}

fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

/// Under XOR a block is one piece.
#[derive(Clone, Default)]
struct Block {
    size: u16,
    rank: [u16; NODES],
    /// The pieces that each node can read: all if its rank is full, else those that came uncoded before a loss.
    readable: [u16; NODES],
    /// The ranks as feedback has shown them, and the pieces on their way.
    known: [u16; NODES],
    flying: [u16; NODES],
    /// The pieces that the origin has sent uncoded.
    sent: u16,
}

impl Block {
    fn wanting(&self, sender: usize, listeners: u8) -> u8 {
        let wants = |node: &usize| self.known[*node] + self.flying[*node] < self.rank[sender];
        members(listeners).filter(wants).fold(0, |set, node| set | 1 << node)
    }

    fn having(&self) -> u8 {
        (0..NODES).filter(|node| self.known[*node] == self.size).fold(0, |set, node| set | 1 << node)
    }
}

#[derive(Default)]
struct Stream {
    origin: usize,
    kind: usize,
    blocks: Vec<Block>,
    /// For each node, the blocks that it may lack.
    open: [BTreeSet<usize>; NODES],
    pieces: usize,
    /// Where each record ends, and for each node how many records and whole blocks it has.
    ends: Vec<usize>,
    records: [usize; NODES],
    whole: [usize; NODES],
}

impl Stream {
    fn write(&mut self, pieces: usize, block_size: usize) {
        for _ in 0..pieces {
            if self.pieces % block_size == 0 {
                self.blocks.push(Block::default());
            }
            let index = self.blocks.len() - 1;
            let block = &mut self.blocks[index];
            block.size += 1;
            (block.rank[self.origin], block.known[self.origin]) = (block.size, block.size);
            (0..NODES).filter(|node| *node != self.origin).for_each(|node| drop(self.open[node].insert(index)));
            self.pieces += 1;
        }
        self.ends.push(self.pieces);
    }

    /// The pieces of the whole records that `node` can read in order.
    fn delivered(&mut self, node: usize, block_size: usize) -> usize {
        let readable = |index: usize| self.blocks.get(index).map_or(0, |block| block.readable[node].into());
        while readable(self.whole[node]) == block_size {
            self.whole[node] += 1;
        }
        let prefix = self.whole[node] * block_size + readable(self.whole[node]);
        self.records[node] = self.ends.partition_point(|end| *end <= prefix);
        self.records[node].checked_sub(1).map_or(0, |last| self.ends[last])
    }
}

#[derive(Clone, Copy)]
struct Offer {
    stream: usize,
    block: usize,
    want: u8,
    have: u8,
    weight: f32,
}

/// The best frame of `sender`, and its worth.
fn plan(streams: &[Stream], sender: usize, listeners: u8, xor: bool) -> (f32, Vec<Offer>) {
    let mut offers = Vec::new();
    for (index, stream) in streams.iter().enumerate() {
        for node in members(listeners) {
            let offer = |&block: &usize| Offer {
                stream: index,
                block,
                want: stream.blocks[block].wanting(sender, listeners),
                have: stream.blocks[block].having(),
                weight: TYPES[stream.kind].3,
            };
            let first = stream.open[node].iter().take(64).map(offer);
            offers.extend(first.filter(|offer| offer.want >> node & 1 == 1).take(2));
        }
    }
    // Bytes far beyond a listener's first hole count for less, as in the core.
    let worth = |offer: &Offer, nodes: u8| -> f32 {
        let near = |node: usize| streams[offer.stream].open[node].iter().take(16).any(|block| *block == offer.block);
        members(nodes).map(|node| if near(node) { offer.weight } else { 0.6 * offer.weight }).sum()
    };
    let best = |fits: &dyn Fn(&Offer) -> u8| {
        let scored = offers.iter().rev().filter(|offer| fits(offer) != 0).map(|offer| (worth(offer, fits(offer)), *offer));
        scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(value, offer)| (value, Offer { want: fits(&offer), ..offer }))
    };
    let mut seeds = vec![best(&|offer| offer.want)];
    if xor {
        let mixable = |offer: &Offer, node: usize| offer.want >> node & 1 == 1 && offer.have & listeners != 0;
        seeds.extend(members(listeners).take(3).map(|node| best(&|offer| if mixable(offer, node) { offer.want } else { 0 })));
    }
    let grow = |(mut value, seed): (f32, Offer)| {
        let (mut lanes, mut served, mut have) = (vec![seed], seed.want, seed.have);
        while xor && let Some((gain, lane)) = best(&|offer| if served & !offer.have == 0 { offer.want & have } else { 0 }) {
            (value, served, have) = (value + gain, served | lane.want, have & lane.have);
            lanes.push(lane);
        }
        (value, lanes)
    };
    seeds.into_iter().flatten().map(grow).max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default()
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let number = |index: usize| args[index].parse::<u64>().expect("a number");
    let (shift, xor, block_size, delay) = (&args[1][..], number(2) == 0, number(2).max(1) as usize, number(3));
    let (mut world, mut radio) = (Random(number(4)), Random(!number(4)));
    let groups: &[u8] = if shift == "tube" { &[0x0f, 0x3c, 0xf0] } else { &[0xff] };
    let stream = |index: usize| Stream { origin: 2 + index / 4, kind: index % 4, ..Stream::default() };
    let mut streams: Vec<Stream> = (0..24).map(stream).collect();
    let mut links = [(false, 0u64); NODES * NODES];
    let mut feedback: VecDeque<(u64, Offer, u8)> = VecDeque::new();
    let (mut sender, mut picture, mut delivered) = (0, 0.0, 0.0);
    for slot in 1..=SLOTS {
        let minute = slot / SLOTS_A_SECOND / 60;
        let sleeps = |node: usize| node >= 2 && minute.checked_sub(15 * node as u64 - 25).is_some_and(|since| since % 90 < 20);
        let awake = (0..NODES).filter(|node| !sleeps(*node)).fold(0u8, |set, node| set | 1 << node);
        for (up, until) in links.iter_mut().filter(|(_, until)| *until < slot) {
            *up = if slot == 1 { world.unit() < 0.4 } else { !*up };
            *until = slot + ((if *up { 60.0 } else { 90.0 }) * (0.25 + 1.5 * world.unit())) as u64 * SLOTS_A_SECOND;
        }
        for stream in &mut streams {
            let (gap, least, most, _) = TYPES[stream.kind];
            if world.unit() * gap * (SLOTS_A_SECOND as f64) < 1.0 && !sleeps(stream.origin) {
                let pieces = (least + (most - least) * world.unit()) / PIECE_BYTES + world.unit();
                stream.write((pieces as usize).max(1), block_size);
            }
        }
        while let Some((_, lane, got)) = feedback.pop_front_if(|(due, ..)| *due <= slot) {
            let stream = &mut streams[lane.stream];
            let block = &mut stream.blocks[lane.block];
            members(lane.want).for_each(|node| block.flying[node] -= 1);
            members(got).for_each(|node| block.known[node] += 1);
            for node in members(got).filter(|node| block.known[*node] == block.size) {
                stream.open[node].remove(&lane.block);
            }
        }
        let listeners = |node: usize| {
            let near = groups.iter().filter(|group| *group >> node & 1 == 1).fold(0, |set, group| set | group);
            let is_up = |other: &usize| links[if shift == "patchy" { node.min(*other) * NODES + node.max(*other) } else { 0 }].0;
            members(near & awake & !(1 << node)).filter(is_up).fold(0u8, |set, node| set | 1 << node) * (awake >> node & 1)
        };
        if slot % TURN == 0 {
            let worths = (0..NODES).map(|node| (plan(&streams, node, listeners(node), xor).0, node));
            sender = worths.max_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |(_, node)| node);
        }
        let heard = members(listeners(sender)).filter(|_| radio.unit() >= 0.1).fold(0u8, |set, node| set | 1 << node);
        for lane in plan(&streams, sender, listeners(sender), xor).1 {
            let origin = streams[lane.stream].origin;
            let block = &mut streams[lane.stream].blocks[lane.block];
            let uncoded = sender == origin && block.sent < block.size;
            block.sent += u16::from(uncoded);
            let reach = if uncoded { block.sent } else { block.rank[sender] };
            let mut got = 0;
            for node in members(if xor { lane.want & heard } else { heard }) {
                if block.rank[node] < reach {
                    block.rank[node] += 1;
                    got |= 1 << node;
                    // It has as many equations as there are pieces in them.
                    if block.rank[node] == block.sent || block.rank[node] == block.readable[sender] {
                        block.readable[node] = block.rank[node];
                    }
                }
            }
            members(lane.want).for_each(|node| block.flying[node] += 1);
            feedback.push_back((slot + delay, lane, got));
        }
        if slot % (SLOTS / 100) == 0 {
            let (mut given, mut owed) = ([0.0; 4], [0.0; 4]);
            for stream in &mut streams {
                let origin = stream.origin;
                for node in (0..NODES).filter(|node| *node != origin) {
                    given[stream.kind] += stream.delivered(node, block_size) as f64;
                    owed[stream.kind] += stream.pieces as f64;
                }
            }
            picture += (0..4).map(|kind| given[kind] / owed[kind].max(1.0)).sum::<f64>() / 400.0;
            delivered = given.iter().sum::<f64>() / owed.iter().sum::<f64>();
        }
    }
    println!("{shift} block {} delay {delay} seed {}: picture {picture:.3} delivered {delivered:.3}", args[2], args[4]);
}

//! Nodes and sets of them. A set takes room by its members, and not by the size of the largest team.
//!
//! | first byte | form |
//! | --- | --- |
//! | `0…`, `10…`, `110…`, `1110…` | A bitmap of 7, 14, 21 or 28 places, in 1 to 4 bytes, highest first |
//! | `0xf0` to `0xfe` | A list of 1 to 15 places |
//! | `0xff` | A window of the bitmap: the numbers of its first and last byte in one byte, then those bytes |

use rille_types::{NodeId, NodeSet};

use crate::codec::Take;

/// The places of the longest short bitmap.
const SHORT_PLACES: u32 = 28;
const LIST: u8 = 0xf0;
const WINDOW: u8 = 0xff;

pub fn take_node(input: &mut Take) -> Option<NodeId> {
    NodeId::at(input.byte()?)
}

/// Writes the shortest form.
pub fn put_nodes(out: &mut Vec<u8>, nodes: NodeSet) {
    let (bits, count) = (nodes.bits(), nodes.len());
    let highest = (bits | 1).ilog2();
    let short_bytes = highest as usize / 7 + 1;
    let (first, last) = (bits.trailing_zeros() as usize / 8, highest as usize / 8);
    if highest < SHORT_PLACES && short_bytes <= 1 + count {
        let start = out.len();
        out.extend(&(bits as u32).to_be_bytes()[4 - short_bytes..]);
        out[start] |= !(u8::MAX >> (short_bytes - 1));
    } else if count <= last - first + 1 && count <= usize::from(WINDOW - LIST) {
        out.push(LIST + (count - 1) as u8);
        out.extend(nodes.iter().map(|node| node.0));
    } else {
        out.extend([WINDOW, (first << 4 | last) as u8]);
        out.extend(&bits.to_le_bytes()[first..=last]);
    }
}

pub fn take_nodes(input: &mut Take) -> Option<NodeSet> {
    match input.byte()? {
        WINDOW => {
            let ends = usize::from(input.byte()?);
            let (first, last) = (ends >> 4, ends & 15);
            Some(NodeSet::from_bits(take_bitmap(input, last.checked_sub(first)? + 1)? << (first * 8)))
        }
        first @ LIST.. => (LIST..=first).map(|_| take_node(input)).collect(),
        first => {
            let more = first.leading_ones();
            let top = u128::from(first & u8::MAX >> more);
            let bytes = input.bytes(more as usize)?;
            Some(NodeSet::from_bits(bytes.iter().fold(top, |bits, byte| bits << 8 | u128::from(*byte))))
        }
    }
}

fn take_bitmap(input: &mut Take, bytes: usize) -> Option<u128> {
    Some(input.bytes(bytes)?.iter().rfold(0, |bits, byte| bits << 8 | u128::from(*byte)))
}

/// How many bytes a set can take in a team of this size, beyond the five that fixed reserves allow for.
pub fn extra_set_bytes(team_size: usize) -> usize {
    (2 + team_size.div_ceil(8)).saturating_sub(5)
}

/// The form of a set of heard nodes, for which three bits are to spare ahead of it. Most frames have such sets, and this
/// saves a byte in a team of eight. From 0 to 6 it is a plain bitmap of one byte more, and 7 is any other set.
#[derive(Clone, Copy)]
pub struct HearsForm(pub u8);

impl HearsForm {
    pub const ANY: u8 = 7;

    /// The form for subsets of `nodes`.
    pub fn of(nodes: NodeSet) -> Self {
        Self(((nodes.bits() | 1).ilog2() as u8 / 8).min(Self::ANY))
    }

    pub fn put(self, out: &mut Vec<u8>, nodes: NodeSet) {
        match self.0 {
            Self::ANY => put_nodes(out, nodes),
            last => out.extend(&nodes.bits().to_le_bytes()[..=last.into()]),
        }
    }

    pub fn take(self, input: &mut Take) -> Option<NodeSet> {
        match self.0 {
            Self::ANY => take_nodes(input),
            last => take_bitmap(input, usize::from(last) + 1).map(NodeSet::from_bits),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64;

    use super::*;
    use crate::codec::varint_len;

    fn size(nodes: NodeSet) -> usize {
        let mut out = Vec::new();
        put_nodes(&mut out, nodes);
        assert_eq!(take_nodes(&mut Take(&out)), Some(nodes));
        assert!((0..out.len()).all(|len| take_nodes(&mut Take(&out[..len])).is_none()));
        out.len()
    }

    #[test]
    fn any_set_is_read_as_it_was_written_and_keeps_to_its_teams_size() {
        let mut rng = Pcg64::seed_from_u64(1);
        for team_size in 0..=NodeId::PLACES {
            for share in [0.02, 0.1, 0.5, 1.0].repeat(20) {
                let nodes: NodeSet =
                    NodeSet::all(team_size).iter().filter(|_| rng.random_bool(share)).collect();
                assert!(size(nodes) <= 5 + extra_set_bytes(team_size), "{nodes:?}");
                assert!(team_size > 28 || size(nodes) <= varint_len(nodes.bits() as u64), "{nodes:?}");

                let (form, mut out) = (HearsForm::of(nodes), Vec::new());
                form.put(&mut out, nodes);
                assert_eq!(form.take(&mut Take(&out)), Some(nodes));
            }
        }
    }

    #[test]
    fn a_few_or_neighbouring_places_are_short_in_the_largest_team() {
        let far_apart = [0, 127].map(NodeId).into_iter().collect();
        assert_eq!([far_apart, NodeSet::all(112) - NodeSet::all(96), NodeSet::ANYBODY].map(size), [3, 4, 18]);
    }
}

//! What a node sends to the emulated radio, over loopback UDP.
//!
//! | bytes | meaning |
//! | --- | --- |
//! | 1 | the format's version, 1, plus 16 times the radio's place among the team's |
//! | 1 | the sender's place in the team |
//! | 1 | the addressee's, or 255 for a broadcast |
//! | 4 × 2 | the [`Usage`], little-endian |
//! | the rest | the frame |
//!
//! The radio delivers to the address that a node last sent from on that radio. A datagram with an empty frame only tells it
//! that address. The radio sends nothing but bare frames, so a node learns nothing of its state.

use rille_types::NodeId;

use crate::Frame;

const VERSION: u8 = 1;
const BROADCAST: u8 = u8::MAX;
/// The bytes before the frame.
pub const HEADER_BYTES: usize = 11;

/// What the bytes of a frame are for. The radio cannot read frames, and the report needs to know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The frame's header and tag, and the labels of bulk bytes.
    pub header: u16,
    /// Acknowledgements, summaries and greetings.
    pub control: u16,
    /// Time-sensitive records.
    pub urgent: u16,
    /// All other records, and claim messages.
    pub bulk: u16,
}

/// Why a datagram could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// It is shorter than the header.
    #[error("the datagram is shorter than its header")]
    Short,
    /// It is of another version, or not meant for the emulated radio.
    #[error("the datagram has version {0}, and this radio reads version {VERSION}")]
    Version(u8),
    /// It names a node that the team does not have.
    #[error("the datagram names node {0}, which is not in the team")]
    Node(u8),
}

/// The datagram that carries `frame` to the radio.
pub fn encode(radio: usize, from: NodeId, to: Option<NodeId>, usage: Usage, frame: &[u8]) -> Vec<u8> {
    let mut datagram = Vec::with_capacity(HEADER_BYTES + frame.len());
    datagram.extend([VERSION | (radio as u8) << 4, from.0, to.map_or(BROADCAST, |to| to.0)]);
    for count in [usage.header, usage.control, usage.urgent, usage.bulk] {
        datagram.extend(count.to_le_bytes());
    }
    datagram.extend(frame);
    datagram
}

/// Reads a datagram from a node of a team of `team_size`. Returns its radio too.
pub fn decode(datagram: &[u8], team_size: usize) -> Result<(usize, Frame<Usage>), Malformed> {
    let (header, payload) = datagram.split_first_chunk::<HEADER_BYTES>().ok_or(Malformed::Short)?;
    let [version, from, to, counts @ ..] = *header;
    if version & 15 != VERSION {
        return Err(Malformed::Version(version));
    }
    let node =
        |place: u8| NodeId::at(place).filter(|node| node.index() < team_size).ok_or(Malformed::Node(place));
    let count = |index: usize| u16::from_le_bytes([counts[2 * index], counts[2 * index + 1]]);
    let frame = Frame {
        from: node(from)?,
        to: (to != BROADCAST).then(|| node(to)).transpose()?,
        payload: payload.to_vec(),
        tag: Usage { header: count(0), control: count(1), urgent: count(2), bulk: count(3) },
    };
    Ok((usize::from(version >> 4), frame))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_reads_back() {
        let tag = Usage { header: 24, control: 300, urgent: 0, bulk: 1100 };
        for to in [None, Some(NodeId(7))] {
            let datagram = encode(3, NodeId(3), to, tag, b"frame");
            assert_eq!(
                decode(&datagram, 8),
                Ok((3, Frame { from: NodeId(3), to, payload: b"frame".into(), tag }))
            );
        }
    }

    #[test]
    fn bad_datagrams_are_named() {
        let good = encode(3, NodeId(1), Some(NodeId(4)), Usage::default(), b"");
        assert_eq!(decode(&good[..HEADER_BYTES - 1], 8), Err(Malformed::Short));
        assert_eq!(decode(&good, 4), Err(Malformed::Node(4)));
        assert_eq!(decode(&[9; 40], 8), Err(Malformed::Version(9)));
    }
}

//! How far a subscriber has read.

use std::collections::BTreeMap;

use crate::{Result, proto, saved};

/// How far a subscriber has read. It holds on any node's disk, old or empty. After a disk fault, or on another node,
/// the current values of `latest` types that are not time-sensitive come once more.
///
/// Store it in the same transaction as the results of the records that it has passed, and each record is
/// processed exactly once, whoever crashes. The default token is the beginning.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Token {
    /// By type, origin and boot. Nested, so that an event's names are looked up without copying them.
    marks: BTreeMap<String, BTreeMap<String, BTreeMap<u64, Mark>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Mark {
    seq: u64,
    version: u64,
}

impl Token {
    /// The token as bytes to store.
    pub fn to_bytes(&self) -> Vec<u8> {
        saved::TOKEN.encode(&proto::Token::from(self))
    }

    /// The inverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        saved::TOKEN.decode::<proto::Token>(bytes).map(Self::from)
    }

    /// Moves past an event, by the rule in the `.proto`.
    pub(crate) fn advance(&mut self, place: &proto::RecordId, replaces: &[u64], version: u64) {
        let boots = entry(entry(&mut self.marks, &place.kind), &place.origin);
        for boot in replaces {
            boots.remove(boot);
        }
        let mark = boots.entry(place.boot).or_default();
        *mark = Mark { seq: place.seq, version: version.max(mark.version) };
    }
}

/// `map.entry(name).or_default()`, which copies the name only when it is new.
pub(crate) fn entry<'a, V: Default>(map: &'a mut BTreeMap<String, V>, name: &str) -> &'a mut V {
    if !map.contains_key(name) {
        map.insert(name.to_owned(), V::default());
    }
    map.get_mut(name).expect("it was there, or has just been inserted")
}

impl From<proto::Token> for Token {
    fn from(token: proto::Token) -> Self {
        let mut this = Self::default();
        for proto::Mark { kind, origin, boot, seq, version } in token.marks {
            this.advance(&proto::RecordId { kind, origin, boot, seq }, &[], version);
        }
        this
    }
}

impl From<&Token> for proto::Token {
    fn from(token: &Token) -> Self {
        let mut marks = Vec::new();
        for (kind, origins) in &token.marks {
            for (origin, boots) in origins {
                marks.extend(boots.iter().map(|(&boot, &Mark { seq, version })| proto::Mark {
                    kind: kind.clone(),
                    origin: origin.clone(),
                    boot,
                    seq,
                    version,
                }));
            }
        }
        Self { marks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(origin: &str, boot: u64, seq: u64) -> proto::RecordId {
        proto::RecordId { kind: "tile".into(), origin: origin.into(), boot, seq }
    }

    fn marks(token: &Token) -> Vec<(String, u64, u64, u64)> {
        let marks = proto::Token::from(token).marks.into_iter();
        marks.map(|mark| (mark.origin, mark.boot, mark.seq, mark.version)).collect()
    }

    #[test]
    fn a_boot_replaces_earlier_boots_of_its_own_stream_only() {
        let mut token = Token::default();
        token.advance(&place("a", 1, 10), &[], 0);
        token.advance(&place("b", 1, 20), &[], 0);
        token.advance(&place("a", 2, 5), &[1], 0);
        assert_eq!(marks(&token), [("a".into(), 2, 5, 0), ("b".into(), 1, 20, 0)]);
    }

    #[test]
    fn a_gap_keeps_the_version() {
        let mut token = Token::default();
        token.advance(&place("a", 1, 10), &[], 77);
        token.advance(&place("a", 1, 30), &[], 0);
        assert_eq!(marks(&token), [("a".into(), 1, 30, 77)]);
    }

    #[test]
    fn it_survives_storage_and_other_bytes_are_refused() {
        let mut token = Token::default();
        token.advance(&place("rover é", 1 << 47, 10), &[], 77);
        let bytes = token.to_bytes();
        assert_eq!(Token::from_bytes(&bytes), Ok(token));
        for wrong in [&b""[..], b"RF1", b"RT2", &bytes[..bytes.len() - 1]] {
            assert!(Token::from_bytes(wrong).is_err(), "{wrong:?}");
        }
    }
}

//! Integers and byte strings, as frames and records hold them.

use rille_types::BootId;

/// Appends to a buffer.
pub trait Put {
    fn put_varint(&mut self, value: u64);
    /// A length, then the bytes.
    fn put_sized(&mut self, bytes: &[u8]);
}

impl Put for Vec<u8> {
    fn put_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    fn put_sized(&mut self, bytes: &[u8]) {
        self.put_varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

pub fn varint_len(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Takes values off the front of a slice. Every method gives `None` if the bytes do not hold one.
#[derive(Clone, Copy)]
pub struct Take<'a>(pub &'a [u8]);

impl<'a> Take<'a> {
    pub fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_le_bytes)
    }

    pub fn boot(&mut self) -> Option<BootId> {
        self.array().map(BootId)
    }

    /// At most 56 bits, so that sums of a frame's values cannot overflow.
    pub fn varint(&mut self) -> Option<u64> {
        self.varint_of(56)
    }

    /// At most 63 bits, for a version.
    pub fn wide_varint(&mut self) -> Option<u64> {
        self.varint_of(63)
    }

    /// One of as many bytes as hold `bits`.
    pub fn varint_of(&mut self, bits: u32) -> Option<u64> {
        let mut value = 0;
        for shift in (0..bits).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let count = self.varint()?;
        self.bytes(count.try_into().ok()?)
    }

    pub fn text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.sized()?).ok()
    }
}

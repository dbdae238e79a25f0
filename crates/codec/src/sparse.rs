//! The bytes in which a message differs from a base. It suits the fixed layouts of robots' messages, and takes microseconds.
//!
//! The form is the message's length, and then its XOR with the base, which is cut or filled with zeros to that length. The XOR
//! is written as the bytes that are not zero, after a bitmap of them, which is itself written that way.

use crate::{put_varint, take_varint};

/// With an empty base, this leaves out a message's zeros.
pub fn encode(message: &[u8], base: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(message.len());
    put_varint(&mut out, message.len());
    put(&xor(message.to_vec(), base), &mut out);
    out
}

/// The message, if `form` is sound and it has at most `limit` bytes.
pub fn decode(mut form: &[u8], base: &[u8], limit: usize) -> Option<Vec<u8>> {
    let len = take_varint(&mut form).ok().filter(|len| *len <= limit)?;
    let difference = take(&mut form, len).filter(|_| form.is_empty())?;
    Some(xor(difference, base))
}

fn xor(mut bytes: Vec<u8>, base: &[u8]) -> Vec<u8> {
    bytes.iter_mut().zip(base).for_each(|(byte, base)| *byte ^= base);
    bytes
}

fn put(bytes: &[u8], out: &mut Vec<u8>) {
    if bytes.len() <= 1 {
        return out.extend(bytes);
    }
    let bits = |group: &[u8]| group.iter().rev().fold(0, |bits, byte| bits << 1 | u8::from(*byte != 0));
    put(&bytes.chunks(8).map(bits).collect::<Vec<_>>(), out);
    out.extend(bytes.iter().filter(|byte| **byte != 0));
}

fn take(input: &mut &[u8], len: usize) -> Option<Vec<u8>> {
    if len <= 1 {
        return input.split_off(..len).map(<[u8]>::to_vec);
    }
    let bitmap = take(input, len.div_ceil(8))?;
    let byte = |at: usize| {
        if bitmap[at / 8] >> (at % 8) & 1 == 1 { input.split_off_first().copied() } else { Some(0) }
    };
    (0..len).map(byte).collect()
}

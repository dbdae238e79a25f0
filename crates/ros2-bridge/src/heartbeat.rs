//! Sends heartbeats in the name of the bridge's writers.
//!
//! A volatile subscriber on Cyclone DDS skips whatever it lacks at the first heartbeat that it hears of a writer. RustDDS sends an
//! empty writer's only one before the subscriber knows that writer, and has no call for another.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use ros2_client::dds::rustdds::GUID;
use ros2_client::dds::rustdds::discovery::ReaderProxy;

/// The protocol's name and version, and RustDDS's number as a vendor.
const HEADER: &[u8] = b"RTPS\x02\x04\x01\x12";
/// A submessage begins with its kind, its flags and its length. Flag 1 is for little-endian.
const INFO_DST: &[u8] = &[0x0e, 1, 12, 0];
const HEARTBEAT: &[u8] = &[0x07, 1, 28, 0];
const ANY_READER: &[u8] = &[0; 4];
/// The part of a GUID that names the participant.
const PREFIX_BYTES: usize = 12;

/// Says that a writer has the messages from the first to `last`, and asks for an acknowledgement.
pub struct Heartbeat {
    pub writer: GUID,
    pub last: u64,
    /// A subscriber does not answer unless this has risen.
    pub count: u32,
}

impl Heartbeat {
    /// The one that RustDDS began with, so this counts as a late copy.
    pub fn first(writer: GUID) -> Self {
        Self { writer, last: 0, count: 1 }
    }
}

/// Sends heartbeats of one participant's writers in one datagram, to each address of the subscribers. It may be lost.
pub fn send(heartbeats: &[Heartbeat], subscribers: &[ReaderProxy]) {
    for subscriber in subscribers {
        let datagram = datagram(heartbeats, subscriber.remote_reader_guid);
        for &locator in subscriber.unicast_locator_list.iter().filter(|locator| locator.is_udp()) {
            if let Err(cause) = send_to(&datagram, locator.into()) {
                tracing::debug!("cannot send a heartbeat to {locator:?}: {cause}");
            }
        }
    }
}

fn send_to(datagram: &[u8], address: SocketAddr) -> io::Result<usize> {
    let socket = match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    socket.set_nonblocking(true)?;
    socket.send_to(datagram, address)
}

/// RTPS 2.5, section 9.4.
fn datagram(heartbeats: &[Heartbeat], reader: GUID) -> Vec<u8> {
    let (from, to) = (heartbeats[0].writer.to_bytes(), reader.to_bytes());
    let mut datagram = [HEADER, &from[..PREFIX_BYTES], INFO_DST, &to[..PREFIX_BYTES]].concat();
    for &Heartbeat { writer, last, count } in heartbeats {
        datagram.extend([HEARTBEAT, ANY_READER, &writer.to_bytes()[PREFIX_BYTES..]].concat());
        // A sequence number has its upper half first.
        let [first, last] = [1, last].map(|number| number.rotate_left(32).to_le_bytes());
        datagram.extend([&first[..], &last, &count.to_le_bytes()].concat());
    }
    datagram
}

//! The datagrams of DDS that RustDDS has no call for. Their format is in RTPS 2.5, section 9.4. Any of them may be lost.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use ros2_client::dds::rustdds::GUID;
use ros2_client::dds::rustdds::discovery::ReaderProxy;

const PROTOCOL: &[u8] = b"RTPS";
/// Its version, and RustDDS's number as a vendor.
const VERSION: &[u8] = &[2, 4, 0x01, 0x12];
/// A submessage begins with its kind, its flags and its length. Flag 1 is for little-endian.
const INFO_SRC: &[u8] = &[0x0c, 1, 20, 0];
const INFO_DST: &[u8] = &[0x0e, 1, 12, 0];
const HEARTBEAT: &[u8] = &[0x07, 1, 28, 0];
const ACKNACK: &[u8] = &[0x06, 1, 24, 0];
const GAP: &[u8] = &[0x08, 1, 28, 0];
/// So many fit in a frame of Ethernet.
const GAPS_PER_DATAGRAM: usize = 40;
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
    /// A copy of the only one that RustDDS sends for an empty writer, which is before a subscriber knows that writer.
    ///
    /// A volatile subscriber on Cyclone DDS skips whatever it lacks at the first heartbeat that it hears.
    pub fn first(writer: GUID) -> Self {
        Self { writer, last: 0, count: 1 }
    }
}

/// Sends heartbeats of one participant's writers in one datagram, to each address of the subscribers.
pub fn beat(heartbeats: &[Heartbeat], subscribers: &[ReaderProxy]) {
    for subscriber in subscribers {
        let (from, to) = (heartbeats[0].writer.to_bytes(), subscriber.remote_reader_guid.to_bytes());
        let mut datagram = [PROTOCOL, VERSION, &from[..PREFIX_BYTES], INFO_DST, &to[..PREFIX_BYTES]].concat();
        for &Heartbeat { writer, last, count } in heartbeats {
            datagram.extend([HEARTBEAT, ANY_READER, &writer.to_bytes()[PREFIX_BYTES..]].concat());
            datagram.extend([&number(1)[..], &number(last), &count.to_le_bytes()].concat());
        }
        send_to(subscriber, &datagram);
    }
}

/// Tells a subscriber not to wait for the writer's messages with these numbers.
pub fn skip(writer: GUID, gaps: &[Range<u64>], subscriber: &ReaderProxy) {
    let (writer, reader) = (writer.to_bytes(), subscriber.remote_reader_guid.to_bytes());
    let ((own, writer), (other, reader)) = (writer.split_at(PREFIX_BYTES), reader.split_at(PREFIX_BYTES));
    for gaps in gaps.chunks(GAPS_PER_DATAGRAM) {
        let mut datagram = [PROTOCOL, VERSION, own, INFO_DST, other].concat();
        for gap in gaps {
            datagram.extend([GAP, reader, writer, &number(gap.start), &number(gap.end), &[0; 4]].concat());
        }
        send_to(subscriber, &datagram);
    }
}

/// Acknowledges the messages up to `last` in the name of `reader`, to the bridge's own writer at `port`.
pub fn acknowledge(writer: GUID, last: u64, reader: GUID, port: u16) {
    let (writer, reader) = (writer.to_bytes(), reader.to_bytes());
    let ((own, writer), (other, reader)) = (writer.split_at(PREFIX_BYTES), reader.split_at(PREFIX_BYTES));
    // With the other's name in the header, RustDDS would take it for a program on this host.
    let head = [PROTOCOL, VERSION, own, INFO_SRC, &[0; 4], VERSION, other].concat();
    let (missing, count) = (0u32.to_le_bytes(), (last as u32).to_le_bytes());
    let datagram = [&head, ACKNACK, reader, writer, &number(last + 1), &missing, &count].concat();
    send(&datagram, (Ipv4Addr::LOCALHOST, port).into());
}

/// A sequence number has its upper half first.
fn number(number: u64) -> [u8; 8] {
    number.rotate_left(32).to_le_bytes()
}

fn send_to(subscriber: &ReaderProxy, datagram: &[u8]) {
    for &locator in subscriber.unicast_locator_list.iter().filter(|locator| locator.is_udp()) {
        send(datagram, locator.into());
    }
}

fn send(datagram: &[u8], address: SocketAddr) {
    let socket = match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    };
    let sent = socket.and_then(|it| it.set_nonblocking(true).and_then(|()| it.send_to(datagram, address)));
    if let Err(cause) = sent {
        tracing::debug!("cannot send to {address}: {cause}");
    }
}

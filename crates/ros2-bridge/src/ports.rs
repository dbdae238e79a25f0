//! Makes a participant that can hear its subscribers' acknowledgements.
//!
//! A participant's number gives it two ports. If another program has the second, RustDDS listens elsewhere, but its writers
//! still announce that one. Fast DDS can take it when the two start at once.

#![allow(unsafe_code)]

use std::fs;
use std::net::SocketAddrV4;
use std::os::fd::{BorrowedFd, RawFd};

use anyhow::Result;
use ros2_client::dds::rustdds::DomainParticipant;
use rustix::net::getsockname;

pub fn participant(domain: u16) -> Result<DomainParticipant> {
    // They keep their numbers from being taken again. DDS fails when none is left.
    let mut deaf = Vec::new();
    loop {
        let participant = DomainParticipant::new(domain)?;
        if is_own(of_writers(&participant))? {
            return Ok(participant);
        }
        deaf.push(participant);
    }
}

/// Where a participant's writers take acknowledgements, by RTPS 2.5, section 9.6.2.3.
pub fn of_writers(participant: &DomainParticipant) -> u16 {
    7411 + 250 * participant.domain_id() + 2 * participant.participant_id()
}

fn is_own(port: u16) -> Result<bool> {
    let mut files =
        fs::read_dir("/proc/self/fd")?.filter_map(|file| file.ok()?.file_name().to_str()?.parse().ok());
    // SAFETY: Asking changes nothing, so it does no harm if the file has just been closed.
    let address =
        |file: RawFd| SocketAddrV4::try_from(getsockname(unsafe { BorrowedFd::borrow_raw(file) }).ok()?).ok();
    Ok(files.any(|file| address(file).is_some_and(|address| address.port() == port)))
}

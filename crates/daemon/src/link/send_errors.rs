//! Turns the errors of single datagrams into problems that last as long as their cause.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rille_radio::IP_UDP_HEADER_BYTES;
use rille_types::{IPV6_EXTRA_BYTES, Time};
use rustix::io::Errno;

use super::route::Path;

/// A success ends an episode only this long after its last failure, so a full queue is one episode.
const SETTLING: Duration = Duration::from_secs(1);
/// An episode whose destination is no longer sent to ends after this.
const FORGOTTEN: Duration = Duration::from_secs(120);

/// At most one episode for each destination.
#[derive(Default)]
pub struct SendErrors(BTreeMap<Path, Episode>);

struct Episode {
    problem: String,
    error: Option<Errno>,
    /// Only a datagram of this length shows that the episode is over.
    proof_bytes: usize,
    last_failure: Time,
    /// Whether such a datagram has been sent since.
    mended: bool,
}

impl SendErrors {
    /// Takes the outcome of sending `length` bytes. Returns whether the problems have changed.
    pub fn note(
        &mut self,
        now: Time,
        destination: Path,
        length: usize,
        outcome: io::Result<()>,
        path_mtu: impl FnOnce() -> io::Result<u32>,
    ) -> bool {
        let Err(error) = outcome else {
            let before = self.0.len();
            self.0.retain(|address, episode| {
                episode.mended |= *address == destination && length >= episode.proof_bytes;
                now - episode.last_failure < if episode.mended { SETTLING } else { FORGOTTEN }
            });
            return self.0.len() != before;
        };
        let code = Errno::from_io_error(&error);
        let proof_bytes = if code == Some(Errno::MSGSIZE) { length } else { 0 };
        if let Some(episode) = self.0.get_mut(&destination).filter(|episode| episode.error == code) {
            episode.proof_bytes = episode.proof_bytes.min(proof_bytes);
            (episode.last_failure, episode.mended) = (now, false);
            return false;
        }
        let problem = explain(destination.address, length, &error, path_mtu);
        self.0.insert(
            destination,
            Episode { problem, error: code, proof_bytes, last_failure: now, mended: false },
        );
        true
    }

    pub fn problems(&self) -> impl Iterator<Item = &String> {
        self.0.values().map(|episode| &episode.problem)
    }
}

fn explain(
    destination: SocketAddr,
    length: usize,
    error: &io::Error,
    path_mtu: impl FnOnce() -> io::Result<u32>,
) -> String {
    match Errno::from_io_error(error) {
        Some(Errno::MSGSIZE) => {
            let packet =
                length + IP_UDP_HEADER_BYTES + if destination.is_ipv6() { IPV6_EXTRA_BYTES } else { 0 };
            let most = path_mtu().map_or("less".to_owned(), |mtu| format!("{mtu} or less"));
            format!(
                "The MTU is set too high: the host refuses packets of {packet} bytes to {destination}. \
                 Set `mtu` to {most} in every node's team file."
            )
        }
        Some(Errno::AGAIN | Errno::NOBUFS) => format!(
            "The host's queue to {destination} is full. Check that `rate_bps` is not above the radio's real rate."
        ),
        Some(Errno::PERM | Errno::ACCESS) => {
            format!("The host forbids datagrams to {destination}. Check its firewall and routing rules.")
        }
        _ => format!("Cannot send to {destination}: {error}. Check the host's addresses and routes."),
    }
}

//! Asks the host about the radio's network interface.

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::{InterfaceFlags, if_nametoindex};

/// The index of the interface `name`, or why it cannot carry frames.
pub fn index_if_usable(name: &str) -> Result<u32, String> {
    let all: Vec<InterfaceAddress> =
        getifaddrs().map_err(|error| format!("Cannot list the network interfaces: {error}."))?.collect();
    // An address with a label is listed under a name such as "wlan0:1".
    let entries: Vec<_> =
        all.iter().filter(|entry| entry.interface_name.split(':').next() == Some(name)).collect();
    let has_flag = |flag| entries.iter().any(|entry| entry.flags.contains(flag));
    let has_address =
        entries.iter().filter_map(|entry| entry.address).any(|address| address.as_sockaddr_in().is_some());

    let (state, fix) = match if_nametoindex(name) {
        Err(_) => ("does not exist", "Attach the radio, or correct `interface` in the team file"),
        Ok(_) if !has_flag(InterfaceFlags::IFF_UP) => ("is down", "Bring it up"),
        Ok(_) if !has_flag(InterfaceFlags::IFF_LOWER_UP) => {
            ("has no carrier", "Check the radio and its cable")
        }
        Ok(_) if !has_address => ("has no IPv4 address", "Give it one"),
        Ok(index) => return Ok(index),
    };
    Err(format!("The network interface {name} {state}. {fix}; the node then resumes by itself."))
}

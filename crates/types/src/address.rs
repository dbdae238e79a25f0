//! Where a node listens: an IPv4 address, an IPv6 address or a host name, and a port.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::DEFAULT_PORT;

/// With a node's name, a longer one would not fit the smallest frame.
const MAX_HOST_BYTES: usize = 80;

/// Where a node listens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Address {
    /// Its host.
    pub host: Host,
    /// Its UDP port.
    pub port: u16,
}

/// One host.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Host {
    /// An IPv4 address never has its IPv6 form here.
    Ip(IpAddr),
    /// In lower case.
    Name(String),
}

impl Address {
    /// Reads a host, with a port if that is not `usual_port`. The error says what is wrong with it.
    pub fn parse(text: &str, usual_port: u16) -> Result<Self, String> {
        let split = text.rsplit_once(':').filter(|(host, _)| host.ends_with(']') || !host.contains(':'));
        let Some((host, port)) = split else { return Ok(Self { host: text.parse()?, port: usual_port }) };
        let port = port.parse::<NonZeroU16>().map_err(|_| "has no port from 1 to 65535 after its colon")?;
        Ok(Self { host: host.parse()?, port: port.into() })
    }

    /// The address itself, unless it has a name that must be looked up.
    pub fn literal(&self) -> Option<SocketAddr> {
        let Host::Ip(ip) = self.host else { return None };
        Some((ip, self.port).into())
    }
}

/// Whether a datagram to `ip` is for one host.
pub fn is_one_host(ip: IpAddr) -> bool {
    !ip.is_multicast() && !ip.is_unspecified() && ip != Ipv4Addr::BROADCAST
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bracketed = || text.strip_prefix('[')?.strip_suffix(']')?.parse::<Ipv6Addr>().ok();
        match text.parse().ok().or_else(|| bracketed().map(IpAddr::V6)).map(|ip| ip.to_canonical()) {
            Some(ip) if is_one_host(ip) => Ok(Self::Ip(ip)),
            Some(_) => Err("is not that of one host".into()),
            None if text.contains('%') => Err("has a zone, which belongs in `interface`".into()),
            None if !is_host_name(text) => Err("is neither an IP address nor a host name".into()),
            None if text.len() > MAX_HOST_BYTES => Err(format!("is longer than {MAX_HOST_BYTES} bytes")),
            None => Ok(Self::Name(text.to_ascii_lowercase())),
        }
    }
}

/// No name ends in a number (RFC 1123, section 2.1), so a mistyped IPv4 address is not taken for one.
fn is_host_name(text: &str) -> bool {
    let mut labels = text.strip_suffix('.').unwrap_or(text).split('.');
    let is_allowed = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
    labels.clone().all(|label| !label.is_empty() && label.chars().all(is_allowed))
        && labels.next_back().is_some_and(|last| !last.chars().all(|c| c.is_ascii_digit()))
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse(text, DEFAULT_PORT)
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self { host: Host::Ip(address.ip().to_canonical()), port: address.port() }
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Ip(IpAddr::V4(ip)) => ip.fmt(f),
            Self::Ip(IpAddr::V6(ip)) => write!(f, "[{ip}]"),
            Self::Name(name) => name.fmt(f),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_has_one_spelling_which_reads_back() {
        for (text, spelling) in [
            ("192.0.2.1", "192.0.2.1:9"),
            ("::ffff:192.0.2.1", "192.0.2.1:9"),
            ("2001:DB8:0::1", "[2001:db8::1]:9"),
            ("[2001:db8::1]", "[2001:db8::1]:9"),
            ("[2001:db8::1]:10", "[2001:db8::1]:10"),
            ("Rover-1.example.:10", "rover-1.example.:10"),
        ] {
            let address = Address::parse(text, 9).unwrap();
            assert_eq!((address.to_string(), spelling.parse()), (spelling.into(), Ok(address)));
        }
    }

    #[test]
    fn a_mistake_is_named() {
        for (texts, cause) in [
            (
                &["", "192.0.2", "192.0.2.300", "a b", "a..b", "2001:db8:::1", "[rover]", "::1/64"][..],
                "neither",
            ),
            (&["rover:", "rover:0", "[::1]:65536"], "port"),
            (&["::", "ff02::1", "255.255.255.255", "::ffff:224.0.0.1"], "one host"),
            (&["fe80::1%eth0", "[fe80::1%2]:9"], "`interface`"),
            (&[&"a".repeat(MAX_HOST_BYTES + 1)], "longer"),
        ] {
            for text in texts {
                assert!(Address::parse(text, 9).is_err_and(|error| error.contains(cause)), "{text}");
            }
        }
    }
}

//! Hosts on one switch, each a network namespace. Nothing sent here can leave them.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::harness::{Node, Team, skip, system};

pub struct Hosts {
    prefix: String,
    made: Vec<String>,
}

impl Hosts {
    /// Hosts named `a`, `b` and `c`, with no radio yet. Says why if they cannot be made.
    pub fn new() -> Option<Self> {
        static NETWORKS: AtomicUsize = AtomicUsize::new(0);
        let prefix =
            format!("rille-test-{}-{}", std::process::id(), NETWORKS.fetch_add(1, Ordering::Relaxed));
        let mut hosts = Self { prefix, made: Vec::new() };
        for host in ["switch", "a", "b", "c"] {
            let namespace = hosts.namespace(host);
            if let Err(reason) = system(&["ip", "netns", "add", &namespace]) {
                skip("network namespaces", &reason);
                return None;
            }
            hosts.made.push(namespace);
        }
        hosts.ip("switch", "link add air up type bridge mcast_snooping 0");
        Some(hosts)
    }

    /// The same, with every radio plugged in.
    pub fn connected() -> Option<Self> {
        let hosts = Self::new()?;
        for (host, address) in [("a", "192.0.2.1/24"), ("b", "192.0.2.2/24"), ("c", "192.0.2.3/24")] {
            hosts.plug_in(host, address);
        }
        Some(hosts)
    }

    /// Gives `host` an interface `radio0`. Its port on the switch is `to-HOST`.
    pub fn plug_in(&self, host: &str, address: &str) {
        self.ip(
            "switch",
            &format!("link add to-{host} type veth peer radio0 netns {}", self.namespace(host)),
        );
        self.ip("switch", &format!("link set to-{host} master air up"));
        self.ip(host, &format!("address add {address} dev radio0"));
        self.ip(host, "link set radio0 up");
    }

    /// Moves a `radio0` to another host, where it is down and has no address.
    pub fn move_radio(&self, from: &str, to: &str) {
        self.ip(from, &format!("link set radio0 netns {}", self.namespace(to)));
    }

    /// Joins two hosts by a cable of their own, whose ends are both `cable0`.
    pub fn lay_cable(&self, ends: [(&str, &str); 2]) {
        let far = self.namespace(ends[1].0);
        self.ip(ends[0].0, &format!("link add cable0 type veth peer cable0 netns {far}"));
        for (host, address) in ends {
            self.ip(host, &format!("address add {address} dev cable0"));
            self.ip(host, "link set cable0 up");
        }
    }

    /// Has `host` route for others, and hide them behind its radio's address and ports of its choosing.
    pub fn masquerade(&self, host: &str) {
        let script = "echo 1 > /proc/sys/net/ipv4/ip_forward && nft 'add table nat; \
                      add chain nat out { type nat hook postrouting priority 100; }; \
                      add rule nat out oifname radio0 masquerade random'";
        system(&["ip", "netns", "exec", &self.namespace(host), "sh", "-c", script]).unwrap();
    }

    pub fn ip(&self, host: &str, command: &str) {
        let namespace = self.namespace(host);
        let words: Vec<_> = ["ip", "-n", &namespace].into_iter().chain(command.split(' ')).collect();
        system(&words).unwrap_or_else(|error| panic!("ip {command}: {error}"));
    }

    /// Runs a node on a host.
    pub async fn start_on(&self, host: &str, team: &Team, node: &str) -> Node {
        self.start_under(host, team, node, &[]).await
    }

    /// The same under `wrapper`, whose mounts are its own.
    pub async fn start_under(&self, host: &str, team: &Team, node: &str, wrapper: &[&str]) -> Node {
        team.start_with(node, &[&["ip", "netns", "exec", &self.namespace(host)], wrapper].concat(), &[]).await
    }

    /// Runs a node on the host of the same name.
    pub async fn start(&self, team: &Team, node: &str) -> Node {
        self.start_on(node, team, node).await
    }

    fn namespace(&self, host: &str) -> String {
        format!("{}-{host}", self.prefix)
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        for namespace in &self.made {
            let _ = system(&["ip", "netns", "delete", namespace]);
        }
    }
}

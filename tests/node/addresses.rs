//! IPv6 addresses and host names, wherever the team file takes an address.

use std::fs;

use crate::harness::{Node, Team, arrives, carry, eventually, random_bytes, rille};
use crate::hosts::Hosts;

/// Hosts `a`, `b` and `c`, whose addresses are `prefix` and 1, 2 and 3. None has one of IPv4.
fn ipv6_hosts(prefix: &str) -> Option<Hosts> {
    let hosts = Hosts::new()?;
    for (host, number) in [("a", 1), ("b", 2), ("c", 3)] {
        hosts.plug_in(host, &format!("{prefix}{number}/64 nodad"));
    }
    Some(hosts)
}

/// Records of several full frames pass both ways, so the MTU allows for the longer header.
async fn talk(a: &Node, b: &Node, key: &str) {
    carry(a, b, &format!("{key}, there")).await;
    carry(b, a, &format!("{key}, and back")).await;
    a.healthy().await;
    b.healthy().await;
}

#[tokio::test]
async fn unicast_by_ipv6() {
    let Some(hosts) = ipv6_hosts("2001:db8::") else { return };
    let team = Team::init(&["--nodes", "a,b", "--addresses", "2001:db8::1,[2001:db8::2]:7456"]);
    talk(&hosts.start(&team, "a").await, &hosts.start(&team, "b").await, "global").await;
}

#[tokio::test]
async fn link_local_addresses_work_on_the_named_interface() {
    let Some(hosts) = ipv6_hosts("fe80::") else { return };
    let options = ["--nodes", "a,b", "--addresses", "fe80::1,fe80::2"];
    let team = Team::init(&[&options[..], &["--interface", "radio0"]].concat());
    talk(&hosts.start(&team, "a").await, &hosts.start(&team, "b").await, "link-local").await;

    let refused = rille(team.path(), &[&["init", "other"], &options[..]].concat());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("link-local"), "{refused:?}");
}

#[tokio::test]
async fn an_ipv6_group_outlasts_its_interface() {
    let Some(hosts) = Hosts::new() else { return };
    let team = Team::init(&["--nodes", "a,b", "--interface", "radio0"]);
    for (node, address) in [("a", "fe80::1/64 nodad"), ("b", "fe80::2/64 nodad")] {
        hosts.plug_in(node, address);
        team.edit(node, |text| text.replace("[transport]\n", "[transport]\ngroup = \"ff12::7455\"\n"));
    }
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    talk(&a, &b, "at first").await;

    // It keeps its index, but has left its groups.
    hosts.move_radio("a", "c");
    hosts.move_radio("c", "a");
    hosts.ip("a", "address add fe80::1/64 dev radio0 nodad");
    hosts.ip("a", "link set radio0 up");
    carry(&b, &a, "back again").await;
}

#[tokio::test]
async fn one_team_has_both_families() {
    let Some(hosts) = ipv6_hosts("2001:db8::") else { return };
    hosts.ip("a", "address add 192.0.2.1/24 dev radio0");
    hosts.ip("b", "address add 192.0.2.2/24 dev radio0");
    let team =
        Team::init(&["--nodes", "a,b", "--addresses", "2001:db8::1,192.0.2.2", "--interface", "radio0"]);
    talk(&hosts.start(&team, "a").await, &hosts.start(&team, "b").await, "mixed").await;
}

#[tokio::test]
async fn a_low_mtu_is_named_with_the_header_of_ipv6() {
    let Some(hosts) = ipv6_hosts("2001:db8::") else { return };
    hosts.ip("a", "link set radio0 mtu 1300");
    let team = Team::init(&["--nodes", "a,b", "--addresses", "2001:db8::1,2001:db8::2"]);
    let (a, _b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    a.client.write("finding", "large", random_bytes(5000)).await.unwrap();
    assert!(a.problem("MTU is set too high").await.contains("1300 or less"));
}

/// Runs a node whose only resolver is the file `hosts` in the team's directory.
async fn start_with_names(hosts: &Hosts, host: &str, team: &Team, node: &str) -> Node {
    fs::write(team.path().join("nsswitch.conf"), "hosts: files\n").unwrap();
    let script =
        "for file in hosts nsswitch.conf; do mount --bind \"$0/$file\" /etc/$file || exit; done; exec \"$@\"";
    hosts.start_under(host, team, node, &["sh", "-c", script, team.path().to_str().unwrap()]).await
}

#[tokio::test]
async fn a_name_may_resolve_late_and_may_change() {
    let Some(hosts) = Hosts::connected() else { return };
    hosts.ip("a", "address add 2001:db8::1/64 dev radio0 nodad");
    hosts.ip("c", "address add 2001:db8::3/64 dev radio0 nodad");
    // The name of `a` never resolves, so only `a` can find the other.
    let team = Team::init(&["--nodes", "a,b", "--addresses", "a.test,B.test:7456"]);
    let resolve = |text: &str| fs::write(team.path().join("hosts"), text).unwrap();
    resolve("");
    let (a, b) =
        (start_with_names(&hosts, "a", &team, "a").await, start_with_names(&hosts, "b", &team, "b").await);
    a.problem("Cannot resolve the host name b.test").await;
    a.client.write("finding", "early", random_bytes(5000)).await.unwrap();

    resolve("192.0.2.2 b.test\n");
    arrives(&b, "early").await;
    talk(&a, &b, "resolved").await;

    drop(b);
    resolve("2001:db8::3 b.test\n");
    let b = start_with_names(&hosts, "c", &team, "b").await;
    talk(&a, &b, "moved").await;
}

#[tokio::test]
async fn the_name_of_a_retired_node_is_no_problem() {
    let Some(hosts) = Hosts::connected() else { return };
    let team = Team::init(&["--nodes", "a,b,c", "--addresses", "192.0.2.1,192.0.2.2,c.test"]);
    fs::write(team.path().join("hosts"), "").unwrap();
    let (a, b) =
        (start_with_names(&hosts, "a", &team, "a").await, start_with_names(&hosts, "b", &team, "b").await);
    let c = start_with_names(&hosts, "c", &team, "c").await;
    talk(&a, &c, "before").await;
    drop(c);
    a.problem("Cannot resolve the host name c.test").await;
    let retired = rille(team.path(), &["retire", "c", "--node", "a", "--yes"]);
    assert!(retired.status.success(), "{retired:?}");
    let look = async || {
        let problems = a.client.status().await.unwrap().problems;
        if problems.iter().any(|it| it.contains("c.test")) { Err(problems) } else { Ok(()) }
    };
    eventually("a status without the name", look).await;
    carry(&a, &b, "after").await;
}

#[tokio::test]
async fn a_newcomer_may_have_an_ipv6_address_in_a_team_of_ipv4() {
    let Some(hosts) = Hosts::connected() else { return };
    for (host, number) in [("a", 1), ("b", 2), ("c", 3)] {
        hosts.ip(host, &format!("address add 2001:db8::{number}/64 dev radio0 nodad"));
    }
    let team = Team::init(&["--nodes", "a,b", "--addresses", "192.0.2.1,192.0.2.2"]);
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    talk(&a, &b, "founders").await;
    let added = rille(team.path(), &["team", "change", "--node", "a", "--add", "c=2001:db8::3"]);
    assert!(added.status.success(), "{added:?}");
    let c = hosts.start(&team, "c").await;
    arrives(&c, "founders, there").await;
    carry(&c, &b, "from the newcomer").await;
    c.healthy().await;
}

async fn robots_go_on_without_the_only_listed_node(hosts: Option<Hosts>, addresses: &str) {
    let Some(hosts) = hosts else { return };
    let team = Team::init(&["--nodes", "a,b,c", "--addresses", addresses]);
    let (base, b, c) =
        (hosts.start(&team, "a").await, hosts.start(&team, "b").await, hosts.start(&team, "c").await);
    talk(&b, &c, "with the base").await;
    drop(base);
    carry(&b, &c, "without the base").await;
    carry(&c, &b, "and back").await;
}

#[tokio::test]
async fn one_listed_address_is_enough() {
    robots_go_on_without_the_only_listed_node(Hosts::connected(), "192.0.2.1,,").await;
}

#[tokio::test]
async fn one_listed_ipv6_address_is_enough() {
    robots_go_on_without_the_only_listed_node(ipv6_hosts("2001:db8::"), "2001:db8::1,,").await;
}

#[tokio::test]
async fn robots_at_wrongly_listed_addresses_find_each_other() {
    robots_go_on_without_the_only_listed_node(Hosts::connected(), "192.0.2.1,192.0.2.8,192.0.2.9").await;
}

#[tokio::test]
async fn a_newcomer_needs_no_address() {
    let Some(hosts) = Hosts::connected() else { return };
    let team = Team::init(&["--nodes", "a,b", "--addresses", "192.0.2.1,"]);
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    talk(&a, &b, "founders").await;
    let added = rille(team.path(), &["team", "change", "--node", "a", "--add", "c"]);
    assert!(added.status.success(), "{added:?}");
    let c = hosts.start(&team, "c").await;
    // A node reopens its log when it learns of a newcomer, which would cut a write off.
    let look = async || {
        let peers = b.client.status().await.unwrap().peers;
        if peers.iter().any(|peer| peer.node == "c") { Ok(()) } else { Err(peers) }
    };
    eventually("the newcomer in b's team", look).await;
    talk(&b, &c, "newcomer").await;
}

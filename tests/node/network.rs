//! The real transports, and what networks do to them.

use rille_client::Outcome;

use crate::harness::{Node, Team, arrives, carry, in_time, random_bytes};
use crate::hosts::Hosts;

const MULTICAST: [&str; 2] = ["--interface", "radio0"];

fn pair(transport: &[&str]) -> Team {
    Team::init(&[&["--nodes", "a,b"], transport].concat())
}

async fn three_nodes_share_records_and_claims(transport: &[&str]) {
    let Some(hosts) = Hosts::connected() else { return };
    let team = Team::init(&[&["--nodes", "a,b,c"], transport].concat());
    let (a, b, c) =
        (hosts.start(&team, "a").await, hosts.start(&team, "b").await, hosts.start(&team, "c").await);
    carry(&a, &b, "from a").await;
    arrives(&c, "from a").await;
    carry(&c, &a, "from c").await;
    assert!(matches!(in_time("a grant", b.client.claim("ridge")).await, Ok(Outcome::Granted { .. })));
    assert_eq!(
        in_time("a refusal", c.client.claim("ridge")).await,
        Ok(Outcome::Refused { holder: "b".into() })
    );
    for node in [&a, &b, &c] {
        node.healthy().await;
        let counters = node.client.status().await.unwrap().counters.unwrap();
        assert_eq!(
            (counters.frames_rejected, counters.frames_replayed),
            (0, 0),
            "own frames are not counted"
        );
    }
}

#[tokio::test]
async fn multicast() {
    three_nodes_share_records_and_claims(&MULTICAST).await;
}

#[tokio::test]
async fn broadcast() {
    three_nodes_share_records_and_claims(&["--interface", "radio0", "--broadcast"]).await;
}

#[tokio::test]
async fn unicast() {
    three_nodes_share_records_and_claims(&["--addresses", "192.0.2.1,192.0.2.2,192.0.2.3"]).await;
}

#[tokio::test]
async fn two_nodes_can_share_a_host() {
    let Some(hosts) = Hosts::connected() else { return };
    let team = pair(&MULTICAST);
    carry(&hosts.start_on("a", &team, "a").await, &hosts.start_on("a", &team, "b").await, "near").await;
}

/// Sees `a` name its trouble and work locally, then mends it and sees records pass both ways.
async fn outlasts(a: &Node, b: &Node, trouble: &str, mend: impl FnOnce()) {
    a.problem(trouble).await;
    a.client.write("finding", trouble, random_bytes(5000)).await.unwrap();
    arrives(a, trouble).await;
    mend();
    arrives(b, trouble).await;
    carry(b, a, &format!("after it {trouble}")).await;
    a.healthy().await;
}

async fn the_interface_comes_and_goes(transport: &[&str]) {
    let Some(hosts) = Hosts::new() else { return };
    hosts.plug_in("b", "192.0.2.2/24");
    let team = pair(transport);
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    outlasts(&a, &b, "radio0 does not exist", || hosts.plug_in("a", "192.0.2.1/24")).await;

    hosts.ip("a", "link set radio0 down");
    outlasts(&a, &b, "radio0 is down", || hosts.ip("a", "link set radio0 up")).await;

    hosts.ip("a", "address flush dev radio0");
    outlasts(&a, &b, "radio0 has no IPv4 address", || hosts.ip("a", "address add 192.0.2.77/24 dev radio0"))
        .await;

    // Lent to another host, for long or between two looks. It keeps its index, but has left its groups.
    for is_brief in [false, true] {
        hosts.move_radio("a", "c");
        if !is_brief {
            a.problem("radio0 does not exist").await;
        }
        hosts.move_radio("c", "a");
        hosts.ip("a", "address add 192.0.2.1/24 dev radio0");
        hosts.ip("a", "link set radio0 up");
        carry(&b, &a, &format!("back again, {is_brief}")).await;
    }

    // Made anew between two looks, so that only its index tells.
    hosts.ip("a", "link delete radio0");
    hosts.plug_in("a", "192.0.2.88/24");
    carry(&b, &a, "to the new interface").await;
    carry(&a, &b, "from the new interface").await;
}

#[tokio::test]
async fn multicast_outlasts_its_interface() {
    the_interface_comes_and_goes(&MULTICAST).await;
}

#[tokio::test]
async fn unicast_outlasts_its_interface() {
    the_interface_comes_and_goes(&["--interface", "radio0", "--addresses", "192.0.2.1,192.0.2.2"]).await;
}

#[tokio::test]
async fn unicast_outlasts_a_missing_route() {
    let Some(hosts) = Hosts::new() else { return };
    hosts.plug_in("b", "192.0.2.2/24");
    let team = pair(&["--addresses", "192.0.2.1,192.0.2.2"]);
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    outlasts(&a, &b, "Cannot send to 192.0.2.2:7455", || hosts.plug_in("a", "192.0.2.1/24")).await;
}

#[tokio::test]
async fn unicast_finds_a_node_that_boots_at_an_unlisted_address() {
    let Some(hosts) = Hosts::connected() else { return };
    let team = pair(&["--addresses", "192.0.2.1,192.0.2.2"]);
    let a = hosts.start(&team, "a").await;
    for host in ["b", "c", "b"] {
        let b = hosts.start_on(host, &team, "b").await;
        let boot = b.client.status().await.unwrap().boot;
        carry(&a, &b, &format!("to {boot}")).await;
        carry(&b, &a, &format!("from {boot}")).await;
    }
}

#[tokio::test]
async fn unicast_finds_a_node_behind_nat_also_after_its_peer_restarts() {
    let Some(hosts) = Hosts::new() else { return };
    hosts.plug_in("a", "192.0.2.1/24");
    hosts.plug_in("c", "192.0.2.3/24");
    hosts.lay_cable([("b", "198.51.100.2/24"), ("c", "198.51.100.3/24")]);
    hosts.ip("b", "route add default via 198.51.100.3");
    hosts.masquerade("c");
    let team = pair(&["--addresses", "192.0.2.1,198.51.100.2"]);
    let b = hosts.start(&team, "b").await;
    for boot in ["first", "second"] {
        let a = hosts.start(&team, "a").await;
        carry(&a, &b, &format!("from the {boot}")).await;
        carry(&b, &a, &format!("to the {boot}")).await;
    }
}

/// `b` has the radio, which reaches `a`, and a cable to `c`. Nobody has a route to the other side.
async fn a_lander_relays_between_its_radio_and_a_cable(transport: &[&str]) {
    let Some(hosts) = Hosts::new() else { return };
    hosts.plug_in("a", "192.0.2.1/24");
    hosts.plug_in("b", "192.0.2.2/24");
    hosts.lay_cable([("b", "198.51.100.2/24"), ("c", "198.51.100.3/24")]);
    let team = Team::init(&[&["--nodes", "a,b,c", "--interface", "radio0"], transport].concat());
    for (node, interfaces) in [("b", "['radio0', 'cable0']"), ("c", "'cable0'")] {
        let name = format!("name = \"{node}\"");
        team.edit(node, |text| text.replace(&name, &format!("{name}\ninterface = {interfaces}")));
    }
    let (a, b, c) =
        (hosts.start(&team, "a").await, hosts.start(&team, "b").await, hosts.start(&team, "c").await);
    carry(&a, &c, "from the radio").await;
    carry(&c, &a, "from the cable").await;
    b.healthy().await;

    hosts.ip("b", "link set cable0 down");
    b.problem("cable0 is down").await;
    carry(&b, &a, "without the cable").await;
    hosts.ip("b", "link set cable0 up");
    arrives(&c, "without the cable").await;
}

#[tokio::test]
async fn multicast_relays_between_interfaces() {
    a_lander_relays_between_its_radio_and_a_cable(&[]).await;
}

#[tokio::test]
async fn broadcast_relays_between_interfaces() {
    a_lander_relays_between_its_radio_and_a_cable(&["--broadcast"]).await;
}

#[tokio::test]
async fn unicast_relays_between_interfaces() {
    a_lander_relays_between_its_radio_and_a_cable(&["--addresses", "192.0.2.1,192.0.2.2,198.51.100.3"]).await;
}

#[tokio::test]
async fn two_interfaces_on_one_network_are_used_as_one() {
    let Some(hosts) = Hosts::new() else { return };
    hosts.plug_in("a", "192.0.2.1/24");
    hosts.plug_in("b", "192.0.2.2/24");
    hosts.lay_cable([("b", "192.0.2.3/24"), ("switch", "198.51.100.1/24")]);
    hosts.ip("switch", "link set cable0 master air");
    let team = pair(&MULTICAST);
    team.edit("b", |text| text.replace("name = \"b\"", "name = \"b\"\ninterface = ['radio0', 'cable0']"));
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    carry(&a, &b, "to both").await;
    carry(&b, &a, "from both").await;
    a.healthy().await;
    b.healthy().await;
    b.logged("two interfaces are on one network").await;
}

#[tokio::test]
async fn an_mtu_above_the_interfaces_is_named_and_logged_once() {
    let Some(hosts) = Hosts::connected() else { return };
    hosts.ip("a", "link set radio0 mtu 900");
    let team = pair(&MULTICAST);
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    a.client.write("finding", "large", random_bytes(5000)).await.unwrap();
    assert!(a.problem("MTU is set too high").await.contains("900 or less"));
    a.logged("900 or less").await;

    hosts.ip("a", "link set radio0 mtu 1500");
    arrives(&b, "large").await;
    a.logged("no longer: The MTU").await;
    assert_eq!(a.logged("900 or less").await.len(), 2, "one line as it begins, and one as it ends");
}

#[tokio::test]
async fn an_mtu_above_what_the_radio_silently_drops_is_named() {
    let Some(hosts) = Hosts::connected() else { return };
    hosts.ip("switch", "link set to-b mtu 900");
    let team = pair(&MULTICAST);
    let (a, _b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    a.client.write("image", "tile", random_bytes(200_000)).await.unwrap();
    a.problem("mtu").await;
}

#[tokio::test]
async fn silently_blocked_multicast_is_named() {
    let Some(hosts) = Hosts::connected() else { return };
    let flood = |state| {
        for port in ["to-a", "to-b"] {
            hosts.ip("switch", &format!("link set {port} type bridge_slave mcast_flood {state}"));
        }
    };
    flood("off");
    let team = pair(&MULTICAST);
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    outlasts(&a, &b, "broadcast", || flood("on")).await;
}

#[tokio::test]
async fn another_teams_frames_change_nothing() {
    let Some(hosts) = Hosts::connected() else { return };
    let (ours, theirs) = (pair(&MULTICAST), pair(&MULTICAST));
    let stranger = hosts.start_on("c", &theirs, "b").await;
    stranger.client.write("finding", "foreign", "x").await.unwrap();
    let (a, b) = (hosts.start(&ours, "a").await, hosts.start(&ours, "b").await);
    let rejected =
        async || a.client.status().await.unwrap().counters.filter(|all| all.frames_rejected > 0).ok_or(0);
    crate::harness::eventually("a rejected frame", rejected).await;
    carry(&b, &a, "ours").await;
    assert_eq!(crate::harness::next_record(&mut a.follow("finding").await).await.key, "ours");
}

#[tokio::test]
async fn a_robot_with_another_key_is_named_by_nodes_that_hear_each_other() {
    let Some(hosts) = Hosts::connected() else { return };
    let team = Team::init(&["--nodes", "a,b,c", "--interface", "radio0"]);
    std::fs::write(team.dir("c").key_file(), "5e".repeat(32)).unwrap();
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    carry(&b, &a, "between the two").await;
    let _c = hosts.start(&team, "c").await;
    a.problem("Frames from 192.0.2.3 are rejected").await;
}

/// Each robot has its maker's fallback address first, in another subnet than its own address or in the same.
async fn a_common_first_address_silences_nobody(transport: &[&str]) {
    for fallback in ["198.51.100.1/24", "192.0.2.99/24"] {
        let Some(hosts) = Hosts::new() else { return };
        for (host, own) in [("a", "192.0.2.1/24"), ("b", "192.0.2.2/24")] {
            hosts.plug_in(host, fallback);
            hosts.ip(host, &format!("address add {own} dev radio0"));
        }
        let team = pair(transport);
        let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
        carry(&a, &b, "there").await;
        b.stop().await;
        let b = hosts.start(&team, "b").await;
        carry(&b, &a, "back").await;
        for node in [&a, &b] {
            node.healthy().await;
            assert_eq!(node.client.status().await.unwrap().counters.unwrap().frames_rejected, 0);
        }
    }
}

#[tokio::test]
async fn multicast_leaves_from_an_address_that_no_teammate_has() {
    a_common_first_address_silences_nobody(&MULTICAST).await;
}

#[tokio::test]
async fn broadcast_leaves_from_an_address_that_no_teammate_has() {
    a_common_first_address_silences_nobody(&["--interface", "radio0", "--broadcast"]).await;
}

#[tokio::test]
async fn unicast_leaves_from_the_listed_address() {
    a_common_first_address_silences_nobody(&["--interface", "radio0", "--addresses", "192.0.2.1,192.0.2.2"])
        .await;
}

#[tokio::test]
async fn an_interface_works_by_its_alternative_name() {
    let Some(hosts) = Hosts::connected() else { return };
    ["a", "b"].into_iter().for_each(|host| hosts.ip(host, "link property add dev radio0 altname mesh"));
    let team = pair(&["--interface", "mesh"]);
    let (a, b) = (hosts.start(&team, "a").await, hosts.start(&team, "b").await);
    carry(&a, &b, "there").await;
    a.healthy().await;
}

#[tokio::test]
async fn status_names_the_bridge_of_which_the_interface_is_a_port() {
    let Some(hosts) = Hosts::connected() else { return };
    hosts.ip("a", "link add br0 up type bridge");
    hosts.ip("a", "link set radio0 master br0");
    let team = pair(&MULTICAST);
    hosts.start(&team, "a").await.problem("Name br0 as `interface`").await;
}

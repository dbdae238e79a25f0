//! Starting, stopping and crashing, and teammates that differ.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use rille_client::{Client, Error};
use rille_types::NodeDir;

use crate::harness::{Node, Team, arrives, carry, eventually, next_record, random_bytes, refusal};

#[tokio::test]
async fn a_saved_write_outlasts_a_crash_and_its_stale_socket() {
    let team = Team::pair();
    let a = team.start("a").await;
    a.client.write("finding", "kept", random_bytes(5000)).await.unwrap();
    drop(a);
    assert!(team.dir("a").socket().exists());
    arrives(&team.start("a").await, "kept").await;
}

#[tokio::test]
async fn sigterm_stops_a_node_that_has_open_calls() {
    let team = Team::pair();
    let a = team.start("a").await;
    let (_subscription, client) =
        (a.follow("finding").await, a.client.clone().with_patience(Default::default()));
    let claim = tokio::spawn(async move { client.claim("ridge").await });
    let pending = async || a.client.status().await.unwrap().pending_claims.pop().ok_or(());
    assert_eq!(eventually("a pending claim", pending).await.subject, "ridge");

    assert!(a.stop().await.success());
    assert!(matches!(claim.await.unwrap(), Err(Error::OutcomeUnknown(cause)) if cause.contains("stopping")));
    assert!(!team.dir("a").socket().exists());
}

#[tokio::test]
async fn a_second_process_is_refused_and_harms_nothing() {
    let team = Team::pair();
    let a = team.start("a").await;
    assert!(refusal(team.path(), &["node", "a"]).contains("another process is already running"));
    Client::new(&a.socket).write("finding", "still", "here").await.unwrap();
}

#[tokio::test]
async fn the_socket_is_for_owner_and_group_whatever_the_umask() {
    let team = Team::pair();
    for umask in ["000", "077"] {
        let a = team.start_with("a", &["sh", "-c", &format!("umask {umask}; exec \"$@\""), "sh"], &[]).await;
        assert_eq!(fs::metadata(&a.socket).unwrap().permissions().mode() & 0o777, 0o660);
    }
}

#[tokio::test]
async fn a_second_socket_has_a_directory_to_itself_and_outlasts_a_crash() {
    let team = Team::pair();
    let api = NodeDir::new(team.path().join("api"));
    fs::create_dir(api.path()).unwrap();
    let application = Client::new(api.socket());
    for option in [api.path(), &api.socket()] {
        let _a = team.start_with("a", &[], &["--socket", option.to_str().unwrap()]).await;
        application.status().await.unwrap();
        application.write("finding", "k", "x").await.unwrap();
        assert_eq!(fs::read_dir(api.path()).unwrap().count(), 1);
    }
}

#[tokio::test]
async fn a_second_socket_replaces_neither_a_file_nor_another_nodes_socket() {
    let team = Team::pair();
    let b = team.start("b").await;
    let refused = |path| refusal(team.path(), &["node", "a", "--socket", path]);
    assert!(refused("a/team.key").contains("not a socket"));
    assert!(refused("b").contains("another process listens"));
    assert!(refused("missing/rille.sock").contains("cannot listen at missing/rille.sock"));
    assert_eq!(Client::new(&b.socket).status().await.unwrap().node, "b");
    team.start("a").await;
}

#[tokio::test]
async fn a_directory_too_deep_for_a_socket_address_works() {
    let team = Team::pair();
    let deep = team.path().join("d".repeat(150));
    fs::rename(team.dir("a").path(), &deep).unwrap();
    symlink(&deep, team.dir("a").path()).unwrap();
    let a = Node::spawn(&NodeDir::new(deep), &[], &[]);
    a.logged("is serving").await;
    Client::new(team.dir("a").socket()).write("finding", "deep", "down").await.unwrap();
}

#[tokio::test]
async fn without_a_transport_a_node_works_alone_and_says_so() {
    let team = Team::init(&[]);
    let lander = team.start("lander").await;
    carry(&lander, &lander, "alone").await;
    lander.problem("no [transport]").await;
}

#[tokio::test]
async fn a_port_in_use_is_named_and_taken_once_it_is_free() {
    let team = Team::pair();
    let Some(rille_types::Transport::Unicast { addresses, .. }) =
        rille_daemon::Identity::read(&team.dir("a")).unwrap().transports.remove(0)
    else {
        panic!("a pair uses unicast")
    };
    let squatter = std::net::UdpSocket::bind(addresses[&rille_types::NodeId(0)].to_string()).unwrap();
    let (a, b) = (team.start("a").await, team.start("b").await);
    a.problem("Cannot listen").await;
    drop(squatter);
    carry(&b, &a, "at last").await;
}

#[tokio::test]
async fn a_type_that_one_node_lacks_is_named_while_the_others_flow() {
    let team = Team::pair();
    let add = |text: String| {
        text.replacen("[[type]]", "[[type]]\nname = 'spectrum'\npolicy = 'all'\nurgency = 'key'\n[[type]]", 1)
    };
    team.edit("a", add);
    let (a, b) = (team.start("a").await, team.start("b").await);
    a.client.write("spectrum", "early", "lines").await.unwrap();
    carry(&a, &b, "there").await;
    carry(&b, &a, "back").await;
    a.problem("spectrum").await;
    b.problem("spectrum").await;

    b.stop().await;
    team.edit("b", add);
    let b = team.start("b").await;
    assert_eq!(next_record(&mut b.follow("spectrum").await).await.key, "early");
    arrives(&b, "there").await;
    a.healthy().await;
}

#[tokio::test]
async fn fresh_poses_pass_between_clocks_that_disagree() {
    let team = Team::pair();
    let a = team.start_with("a", &[], &["--clock-offset", "-100years", "--clock-drift-ppm", "-80"]).await;
    let b = team.start_with("b", &[], &["--clock-offset", "19days", "--clock-drift-ppm", "80"]).await;
    for (from, to, key) in [(&a, &b, "a"), (&b, &a, "b")] {
        let look = async || {
            from.client.write("pose", key, "here").await.unwrap();
            to.client.get("pose", key).await.unwrap().record.ok_or("no pose")
        };
        let left =
            eventually("a pose", look).await.expires.unwrap().saturating_sub(rille_client::clock::now());
        assert!(left.as_millis() <= 2001, "{left:?} is more than the type's expiry");
    }
}

#[tokio::test]
async fn a_variable_that_is_left_empty_does_not_keep_the_node_from_starting() {
    let team = Team::pair();
    let node = team.start_with("a", &["env", "RILLE_METRICS=", "RILLE_LOG="], &[]).await;
    assert!(node.stop().await.success());
}

//! `rille init`, and directories that are wrong.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use rille_daemon::Identity;

use crate::harness::{Team, refusal, rille};

fn mode(path: PathBuf) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn a_new_team_has_one_private_key_and_names_nowhere_to_send() {
    let team = Team::init(&["--nodes", "Rôver \"1\", lander", "--name", "Équipe {x}"]);
    let [rover, lander] = ["Rôver \"1\"", "lander"].map(|name| Identity::read(&team.dir(name)).unwrap());
    assert_eq!((rover.name(), lander.name(), &*rover.team.name), ("Rôver \"1\"", "lander", "Équipe {x}"));
    assert!(
        rover.keys() == lander.keys()
            && rover.keys() != Identity::read(&Team::init(&[]).dir("lander")).unwrap().keys()
    );
    assert_eq!(rover.transports, [None]);
    assert_eq!((mode(team.path().join("team.key")), mode(team.dir("lander").key_file())), (0o600, 0o600));
}

#[test]
fn running_it_again_refreshes_team_files_and_never_makes_a_second_new_disk() {
    let team = Team::init(&["--nodes", "a,b"]);
    let key = Identity::read(&team.dir("b")).unwrap().keys();
    fs::remove_dir_all(team.dir("b").path()).unwrap();
    team.edit(".", |text| text.replace("mtu = 1500", "mtu = 1200"));
    assert!(rille(team.path(), &["init", "."]).status.success());

    let [a, b] = ["a", "b"].map(|name| Identity::read(&team.dir(name)).unwrap());
    assert_eq!((a.team.radio.mtu, b.team.radio.mtu), (1200, 1200));
    assert!(a.keys() == key && b.keys() == key);
    assert!(team.dir("a").log().exists() && !team.dir("b").log().exists());

    assert!(refusal(team.path(), &["init", "a"]).contains("a node's directory"));
    assert!(refusal(team.path(), &["init", ".", "--mtu", "600"]).contains("exists already"));
    team.edit(".", |text| text + "[[node]]\nname = 'c'\n");
    assert!(refusal(team.path(), &["init", "."]).contains("nodes cannot change"));
}

#[tokio::test]
async fn running_it_again_refuses_an_edit_that_a_log_would() {
    let team = Team::init(&["--nodes", "a,b"]);
    let original = fs::read_to_string(team.path().join("team.toml")).unwrap();
    let edit = |from: &str, to: &str| {
        assert!(original.contains(from));
        team.edit(".", |_| original.replace(from, to));
    };
    let node = team.start("a").await;
    assert!(rille(team.path(), &["put", "finding", "site-7", "basalt", "-n", "a"]).status.success());
    edit("\"finding\"\npolicy = \"all\"", "\"finding\"\npolicy = \"latest\"");
    assert!(refusal(team.path(), &["init", "."]).contains("cannot tell whether"));
    node.stop().await;
    assert!(refusal(team.path(), &["init", "."]).contains("holds records of type \"finding\""));
    edit("name = \"b\"", "name = \"b\"\nrole = \"member\"");
    assert!(refusal(team.path(), &["init", "."]).contains("began with the role voter"));
    for node in ["a", "b"] {
        assert_eq!(fs::read_to_string(team.dir(node).team_file()).unwrap(), original);
    }

    // No log has a record of this type.
    edit("\"map.coarse\"\npolicy = \"latest\"", "\"map.coarse\"\npolicy = \"all\"");
    let output = rille(team.path(), &["init", "."]);
    assert!(
        output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains("\"map.coarse\" has changed")
    );
    let _node = team.start("a").await;
    edit("mtu = 1500", "mtu = 1200");
    team.edit(".", |text| {
        text.replace("\"map.coarse\"\npolicy = \"latest\"", "\"map.coarse\"\npolicy = \"all\"")
    });
    assert!(rille(team.path(), &["init", "."]).status.success());
}

#[test]
fn running_it_again_puts_no_old_key_back() {
    let team = Team::init(&["--nodes", "a,b"]);
    let keys = || Identity::read(&team.dir("a")).unwrap().keys();
    for step in ["change", "end"] {
        assert!(rille(team.path(), &["key", step, "a"]).status.success());
        let changed = keys();
        let said = refusal(team.path(), &["init", "."]);
        assert!(keys() == changed);
        assert!(said.contains("/a has another key"), "{said}");
    }
}

#[test]
fn wrong_options_make_nothing() {
    let root = tempfile::tempdir().unwrap();
    let cases: [(&[&str], &str); 5] = [
        (&["--nodes", "solo"], "2 to 128"),
        (&["--nodes", "a,team.key"], "in the way"),
        (&["--mtu", "9000"], "250 to 1500"),
        (&["--addresses", "192.0.2.1"], "3 nodes and 1 addresses"),
        (&["--from", "missing.toml"], "missing.toml"),
    ];
    for (options, words) in cases {
        let said = refusal(root.path(), &[&["init", "team"], options].concat());
        assert!(said.contains(words), "{said}");
        assert!(!root.path().join("team").exists());
    }
}

#[test]
fn a_node_says_what_is_wrong_with_its_directory() {
    let team = Team::init(&["--nodes", "a,b,c,d"]);
    let says = |dir, words: &[&str]| {
        let said = refusal(team.path(), &["node", dir]);
        assert!(words.iter().all(|word| said.contains(word)), "{said}");
    };
    says(".", &["not a node's directory", "rille init"]);
    says("a/team.toml", &["is not a directory", "not its socket"]);
    team.edit("a", |text| format!("\n\ndisk_fault = 1\n{text}"));
    says("a", &["a/team.toml: line 3", "unknown field `disk_fault`", "fix: "]);
    fs::write(team.dir("b").key_file(), "secret").unwrap();
    says("b", &["b/team.key", "64 hexadecimal digits"]);
    fs::write(team.dir("c").name_file(), "\u{feff}z\r\n").unwrap();
    says("c", &["names \"z\"", "a, b, c, d"]);
    fs::write(team.dir("d").name_file(), "a\n").unwrap();
    says("d", &["cannot open d/log"]);
}

#[test]
fn running_it_again_knows_the_nodes_that_were_added() {
    let team = Team::init(&["--nodes", "a,b"]);
    fs::remove_dir_all(team.dir("b").path()).unwrap();
    let order = "[[type]]\nname = 'order'\npolicy = 'all'\nurgency = 'key'\nto = ['c']\n";
    team.edit(".", |text| text + order);
    assert!(refusal(team.path(), &["init", "."]).contains("newcomers.toml"));
    fs::write(team.dir("a").newcomer_file(), "[[node]]\nname = 'c'\n").unwrap();
    for table in ["", "[[node]]\nname = 'c'\n"] {
        team.edit(".", |text| text + table);
        assert!(rille(team.path(), &["init", "."]).status.success());
        let remade = Identity::read(&team.dir("b")).unwrap().team;
        assert_eq!((remade.founders().len(), remade.nodes.len()), (2, 3));
    }
}

#[test]
fn only_a_new_team_of_over_32_has_a_limit_for_poses_written_into_its_file() {
    for (size, hops) in [(32, None), (33, Some(2))] {
        let names: Vec<_> = (0..size).map(|node| format!("n{node}")).collect();
        let team = Team::init(&["--nodes", &names.join(","), "--roles", "n1=relay"]);
        let types = Identity::read(&team.dir("n0")).unwrap().team.types.clone();
        let limited = types.iter().filter_map(|def| Some((def.name.as_str(), def.limits?.hops?)));
        assert_eq!(Vec::from_iter(limited), Vec::from_iter(hops.map(|hops| ("pose", hops))));
    }
}

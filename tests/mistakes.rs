//! Command lines that users get wrong are refused or warned of at once, with the cause.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

#[track_caller]
fn refusal(directory: &Path, arguments: &[&str]) -> String {
    let mut rille = Command::new(env!("CARGO_BIN_EXE_rille"));
    let output = rille.args(arguments).current_dir(directory).env_remove("RILLE_NODE").output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_file_of_another_kind_is_not_read_whole() {
    let root = tempfile::tempdir().unwrap();
    File::create(root.path().join("shift.mcap")).unwrap().set_len(1 << 36).unwrap();
    fs::write(root.path().join("latin.toml"), b"name = \"\xc9quipe\"").unwrap();
    for command in [&["sim"][..], &["merge"], &["init", "team", "--from"]] {
        for (file, cause) in [("shift.mcap", "larger than"), ("latin.toml", "UTF-8")] {
            let said = refusal(root.path(), &[command, &[file]].concat());
            assert!(said.contains(file) && said.contains(cause) && !said.contains("kestrel"), "{said}");
        }
    }
}

#[test]
fn a_misspelt_log_level_does_not_silence_the_log() {
    let root = tempfile::tempdir().unwrap();
    for arguments in
        [["node", "a", "--log", "warning"], ["sim", "demo", "--trace", "rille_sim=debug, verbose"]]
    {
        assert!(refusal(root.path(), &arguments).contains("the levels are"));
    }
}

#[test]
fn a_page_that_cannot_be_written_is_refused_before_the_run() {
    let root = tempfile::tempdir().unwrap();
    assert!(
        refusal(root.path(), &["sim", "kestrel", "--html", "missing/page.html"]).contains("cannot write")
    );
}

#[test]
fn a_team_in_place_of_a_node_lists_its_nodes() {
    let root = tempfile::tempdir().unwrap();
    let mut init = Command::new(env!("CARGO_BIN_EXE_rille"));
    assert!(
        init.args(["init", "team", "--nodes", "a,b"]).current_dir(&root).output().unwrap().status.success()
    );
    assert!(refusal(root.path(), &["status", "--node", "team"]).contains("team/a, team/b"));
}

#[test]
fn a_user_outside_the_nodes_group_is_told_to_join_it() {
    let node = tempfile::tempdir().unwrap();
    fs::set_permissions(&node, Permissions::from_mode(0o400)).unwrap();
    // Root would be let in anywhere.
    let as_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"];
    let wrapper = if rustix::process::geteuid().is_root() { &as_user[..] } else { &[] };
    let words = [wrapper, &[env!("CARGO_BIN_EXE_rille"), "status", "--node"]].concat();
    let output = Command::new(words[0]).args(&words[1..]).arg(node.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("Join the group"), "{output:?}");
}

#[test]
fn a_team_is_made_whole_even_if_nobody_reads_the_output() {
    let root = tempfile::tempdir().unwrap();
    let (_, unread) = std::io::pipe().unwrap();
    let mut init = Command::new(env!("CARGO_BIN_EXE_rille"));
    let output =
        init.args(["init", "team", "--nodes", "a,b"]).current_dir(&root).stdout(unread).output().unwrap();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("panicked"), "{output:?}");
    assert!(root.path().join("team/b/log").is_dir());
}

#[test]
fn a_limit_that_the_radio_cannot_meet_is_accepted_with_a_warning() {
    let warns = |policy, max_bytes| {
        let root = tempfile::tempdir().unwrap();
        let team = format!(
            r#"name = "team"
            node = [{{ name = "a" }}, {{ name = "b" }}]
            [[type]]
            name = "photo"
            policy = "{policy}"
            urgency = "time-sensitive"
            expiry = "2s"
            max_bytes = {max_bytes}"#
        );
        fs::write(root.path().join("team.toml"), team).unwrap();
        let mut init = Command::new(env!("CARGO_BIN_EXE_rille"));
        let output = init.args(["init", "team", "--from", "team.toml"]).current_dir(&root).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().contains("cannot arrive within 500ms")
    };
    assert_eq!([warns("all", 46_875), warns("all", 46_876), warns("none", 46_876)], [false, true, false]);
}

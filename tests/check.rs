//! `rille check`, on directories that the log wrote.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use rille_log::{FsDisk, Log};
use rille_types::NodeDir;

/// The exit code, and both outputs.
fn check(dir: &Path, options: &[&str]) -> (i32, String) {
    let output =
        Command::new(env!("CARGO_BIN_EXE_rille")).arg("check").arg(dir).args(options).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn check_tells_intact_damaged_busy_and_wrong_directories_apart() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, files) = (dir.path(), NodeDir::new(dir.path()).log());
    assert!(matches!(check(dir, &[]), (1, text) if text.contains("is not a node's directory")));

    let mut log = Log::open(Arc::new(FsDisk::open(&files).unwrap()), None).unwrap();
    log.insert(0, 0, &vec![1; 9 << 20]);
    log.commit(0).unwrap();
    assert!(matches!(check(dir, &[]), (1, text) if text.contains("is in use by another process")));
    drop(log);
    assert!(matches!(check(dir, &[]), (0, text) if text.ends_with("The directory is intact.\n")));

    let paths = fs::read_dir(&files).unwrap().map(|entry| entry.unwrap().path());
    let segment = paths.filter(|path| path.extension().is_some_and(|ending| ending == "log")).min().unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    bytes[1 << 20] ^= 1;
    fs::write(&segment, &bytes).unwrap();
    assert!(matches!(check(dir, &[]), (3, text) if text.contains("The directory is damaged.")));

    let report: serde_json::Value = serde_json::from_str(&check(dir, &["--json"]).1).unwrap();
    assert_eq!(report["intact"], false);
    assert_eq!(report["damage"][0]["file"], segment.file_name().unwrap().to_str().unwrap());
    assert!(((9 << 20) - 4096..9 << 20).contains(&report["held_bytes"].as_u64().unwrap()));
    assert!(fs::read(&segment).unwrap() == bytes, "checking changes nothing");
}

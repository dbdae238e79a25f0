//! Command lines that users get wrong are refused at once, with the cause.

use std::process::Command;

#[test]
fn a_misspelt_log_level_does_not_silence_the_log() {
    let refusal = |filter| {
        let mut bridge = Command::new(env!("CARGO_BIN_EXE_rille-ros2"));
        let output = bridge.args(["missing.toml", "--log", filter]).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal("warning").contains("the levels are"));
    assert!(refusal("info,rille_client=debug").contains("cannot read missing.toml"));
}

#[test]
fn an_empty_domain_is_the_default_as_it_is_to_ros() {
    let refusal = |domain| {
        let mut bridge = Command::new(env!("CARGO_BIN_EXE_rille-ros2"));
        let output = bridge.arg("missing.toml").env("ROS_DOMAIN_ID", domain).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal("").contains("cannot read missing.toml"));
    assert!(refusal("233").contains("from 0 to 232"));
}

#[test]
fn without_a_ros_it_says_what_to_source_before_it_waits_for_the_node() {
    let mut bridge = Command::new(env!("CARGO_BIN_EXE_rille-ros2"));
    let output = bridge.args(["Cargo.toml", "--distro", "absent"]).env_clear().output().unwrap();
    let refusal = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && refusal.contains("/opt/ros/absent/setup.bash"), "{refusal}");
}

//! Finds the robot's ROS.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::rcl::Rcl;

/// Where ROS's packages put each release.
const RELEASES: &str = "/opt/ros";
/// Set for a bridge that has started itself anew, so that it does so only once.
const IS_SOURCED: &str = "RILLE_ROS2_SOURCED";

/// Loads the ROS that has been sourced, or else the release `distro` from its usual place.
///
/// The search path for libraries is fixed when a process starts. So in the second case the bridge starts anew, under the same process id.
pub fn load(distro: &str) -> Result<Rcl> {
    let distro = distro.trim().to_lowercase();
    let setup =
        Path::new(RELEASES).join(if distro.is_empty() { "RELEASE" } else { &distro }).join("setup.bash");
    if !Rcl::is_at_hand() && setup.exists() && env::var_os(IS_SOURCED).is_none() {
        let failure = Command::new("bash")
            .args(["-c", r#"source "$0" && exec "$@""#])
            .args([&setup, &env::current_exe()?])
            .args(env::args_os().skip(1))
            .env(IS_SOURCED, "1")
            .exec();
        return Err(failure).with_context(|| format!("cannot source {} with bash", setup.display()));
    }
    Rcl::load().with_context(|| {
        format!(
            "cannot load ROS 2; first source the setup.bash of Humble or a later release, such as {}, or name one in \
             {RELEASES} with --distro",
            setup.display()
        )
    })
}

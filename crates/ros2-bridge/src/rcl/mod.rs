//! The robot's own `librcl`, loaded at run time. So the bridge builds without ROS, and runs on any release and middleware.
//!
//! All unsafe calls into ROS are here. Each passes handles that ROS has initialised and not yet finalised: an endpoint
//! keeps its [`Node`] alive, and no library is ever closed.

#![allow(unsafe_code)]

mod abi;
mod endpoints;
mod node;

pub use abi::{Gid, Profile, Rcl, TypeSupport};
pub use endpoints::{Publisher, Sample, Subscription};
pub use node::{Endpoint, Node, Role};

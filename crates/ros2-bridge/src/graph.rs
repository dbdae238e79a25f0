//! Tells ROS's tools that the bridge's DDS participant is the node `/rille_bridge`.
//!
//! The message's GIDs have 24 bytes up to Humble and 16 from Iron on. A program of the other kind fails to read it, or
//! takes its bytes for a huge length. So where the release is unknown nothing is sent, which no topic depends on.

use std::any::Any;

use anyhow::{Result, anyhow};
use ros2_client::dds::rustdds::policy::{Durability, History};
use ros2_client::dds::rustdds::{DomainParticipant, Duration, Publisher, QosPolicies, RTPSEntity, TopicKind};
use serde::Serialize;

const WITH_LONG_GIDS: [&str; 3] = ["foxy", "galactic", "humble"];

/// `rmw_dds_common/msg/ParticipantEntitiesInfo`
#[derive(Debug, Serialize)]
struct Participant<Gid> {
    gid: Gid,
    nodes: Vec<Node<Gid>>,
}

/// `rmw_dds_common/msg/NodeEntitiesInfo`
#[derive(Debug, Serialize)]
struct Node<Gid> {
    namespace: &'static str,
    name: &'static str,
    readers: Vec<Gid>,
    writers: Vec<Gid>,
}

/// The node is listed for as long as the result is kept.
pub fn announce(
    participant: &DomainParticipant,
    publisher: &Publisher,
    distro: &str,
) -> Result<Box<dyn Any>> {
    let guid = participant.guid().to_bytes();
    match &*distro.trim().to_lowercase() {
        "" => Ok(Box::new(())),
        distro if WITH_LONG_GIDS.contains(&distro) => publish(participant, publisher, (guid, [0u8; 8])),
        _ => publish(participant, publisher, guid),
    }
}

fn publish<Gid: Serialize + 'static>(
    participant: &DomainParticipant,
    publisher: &Publisher,
    gid: Gid,
) -> Result<Box<dyn Any>> {
    let qos = QosPolicies::builder()
        .reliable(Duration::ZERO)
        .durability(Durability::TransientLocal)
        .history(History::KeepLast { depth: 1 })
        .build();
    let message_type = "rmw_dds_common::msg::dds_::ParticipantEntitiesInfo_";
    let topic =
        participant.create_topic("ros_discovery_info".into(), message_type.into(), &qos, TopicKind::NoKey)?;
    let writer = publisher.create_datawriter_no_key_cdr(&topic, None)?;
    let node = Node { namespace: "/", name: "rille_bridge", readers: Vec::new(), writers: Vec::new() };
    writer
        .write(Participant { gid, nodes: vec![node] }, None)
        .map_err(|error| anyhow!("cannot publish on ros_discovery_info: {error}"))?;
    Ok(Box::new(writer))
}

//! Requests that are past a limit cost little, and stop no others.

use rille_client::proto::node_client::NodeClient;
use rille_client::proto::{self, RecordGroup, WriteRequest};
use tonic::Code;

use crate::harness::{Team, in_time};

fn write_of(sizes: &[usize]) -> WriteRequest {
    let record = |size: &usize| proto::NewRecord {
        kind: "diagnostics".into(),
        payload: vec![0; *size].into(),
        ..Default::default()
    };
    WriteRequest { records: sizes.iter().map(record).collect(), ..Default::default() }
}

#[tokio::test]
async fn a_write_stream_outlasts_a_request_that_is_too_large_to_read() {
    let team = Team::pair();
    let a = team.start("a").await;
    let mut node = NodeClient::connect(format!("unix://{}", a.socket.display())).await.unwrap();
    let requests = tokio_stream::iter([&[1][..], &[9 << 20; 2], &[1]].map(write_of));
    let mut replies = node.write_stream(requests).await.unwrap().into_inner();
    for refusal in [None, Some(Code::OutOfRange.into()), None] {
        let reply = in_time("a reply", replies.message()).await.unwrap().unwrap();
        assert_eq!(reply.refusal.map(|refusal| refusal.code), refusal);
    }
    assert_eq!(replies.message().await.unwrap(), None);
}

#[tokio::test]
async fn a_request_of_very_many_items_is_refused_before_it_is_decoded() {
    const COUNT: usize = 2_000_000;
    let team = Team::pair();
    let a = team.start("a").await;
    let mut node = NodeClient::connect(format!("unix://{}", a.socket.display())).await.unwrap();
    let before = a.peak_bytes();
    let records = WriteRequest { records: vec![Default::default(); COUNT], ..Default::default() };
    let group = RecordGroup { keys: vec![String::new(); 4 * COUNT], ..Default::default() };
    let keys = WriteRequest { groups: vec![group], ..Default::default() };
    let floors = proto::GetRequest { floors: vec![Default::default(); COUNT], ..Default::default() };
    let token = Some(proto::Token { marks: vec![Default::default(); COUNT] });
    let refusals = [
        node.write(records).await.unwrap_err(),
        node.write(keys).await.unwrap_err(),
        node.get(floors).await.unwrap_err(),
        node.acknowledge(proto::AcknowledgeRequest { cursor: "c".into(), token, sent_us: None })
            .await
            .unwrap_err(),
    ];
    assert_eq!(refusals.map(|refusal| refusal.code()), [Code::OutOfRange; 4]);
    assert!(a.peak_bytes() < before + (100 << 20), "{} bytes", a.peak_bytes());
}

//! What each local transport does by itself: the plain one, which the clients use, and gRPC.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Duration;

use rille_client::plain::{self, FrameHead, HEAD_BYTES, kind};
use rille_client::proto::node_client::NodeClient;
use rille_client::proto::{self, Empty};
use rille_client::{Client, Error, Event, MAX_MESSAGE_BYTES, Start};
use rille_types::MAX_RECORD_BYTES;
use rustix::process::{Signal, kill_process};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::Code;

use crate::harness::{Node, Team, in_time, random_bytes};

const SHORT: Duration = Duration::from_millis(200);

/// The head of a write of `length` bytes, and its name.
fn start_of_write(length: usize) -> Vec<u8> {
    let mut start = plain::announcement(7, "Write", length);
    start[0] = kind::CALL;
    start
}

fn next_frame(socket: &mut UnixStream) -> FrameHead {
    let mut head = [0; HEAD_BYTES];
    socket.read_exact(&mut head).unwrap();
    let head = FrameHead::decode(&head);
    socket.read_exact(&mut vec![0; head.length as usize]).unwrap();
    head
}

async fn keys_of(node: &Node, kind: &str) -> Vec<String> {
    node.client.write_batch([]).await.unwrap();
    let (mut replay, mut keys) = (node.client.replay([kind], Start::beginning()).await.unwrap(), Vec::new());
    while let Some(Event::Record(record)) = in_time("a record", replay.next()).await.unwrap() {
        keys.push(record.key);
    }
    keys
}

#[tokio::test]
async fn writes_that_are_given_up_at_a_frozen_node_leave_its_connection_sound() {
    let team = Team::pair();
    let a = team.start("a").await;
    kill_process(a.pid(), Signal::STOP).unwrap();
    let write = |key: &'static str, size: usize| {
        let client = a.client.clone();
        async move { timeout(SHORT, client.write("image", key, vec![0; size])).await }
    };
    // The socket takes a part of these, and the last of that part only half.
    let sizes = [("small", 100_000); 200].into_iter().chain([("large", 300_000), ("large", 9 << 20)]);
    let writes: JoinSet<_> = sizes.map(|(key, size)| write(key, size)).collect();
    assert!(writes.join_all().await.iter().all(Result::is_err));
    kill_process(a.pid(), Signal::CONT).unwrap();

    in_time("a later write", a.client.write("image", "later", "x")).await.unwrap();
    let keys = keys_of(&a, "image").await;
    let count = |wanted| keys.iter().filter(|key| *key == wanted).count();
    assert!(count("later") == 1 && count("large") == 0 && count("small") < 50, "{keys:?}");
}

#[tokio::test]
async fn a_frozen_node_for_which_too_many_connections_wait_is_not_down() {
    let team = Team::pair();
    let a = team.start("a").await;
    kill_process(a.pid(), Signal::STOP).unwrap();
    while tokio::net::UnixStream::connect(&a.socket).await.is_ok() {}
    let client = Client::new(&a.socket).with_patience(Duration::ZERO);
    let mut write = tokio::spawn(async move { client.write("finding", "k", "x").await });
    assert!(timeout(SHORT, &mut write).await.is_err());
    kill_process(a.pid(), Signal::CONT).unwrap();
    in_time("the write", write).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_large_write_that_waits_for_its_turn_holds_up_no_small_one_of_its_client() {
    let team = Team::pair();
    let a = team.start("a").await;
    let stuck = [(); 2].map(|()| {
        let mut socket = UnixStream::connect(&a.socket).unwrap();
        // More than a socket holds, so the node has begun to read.
        socket.write_all(&[start_of_write(MAX_MESSAGE_BYTES), vec![0; 4 << 20]].concat()).unwrap();
        socket
    });
    let client = a.client.clone();
    let mut large = tokio::spawn(async move { client.write("image", "large", vec![0; 4 << 20]).await });
    assert!(timeout(SHORT, &mut large).await.is_err());
    a.client.write("image", "small", vec![0; 200_000]).await.unwrap();
    drop(stuck);
    in_time("the large write", large).await.unwrap().unwrap();
    assert_eq!(keys_of(&a, "image").await, ["small", "large"]);
}

#[tokio::test]
async fn a_connection_outlasts_refused_requests_but_not_a_frame_that_makes_no_sense() {
    let team = Team::pair();
    let a = team.start("a").await;
    let mut socket = UnixStream::connect(&a.socket).unwrap();
    let oversized = [start_of_write(MAX_MESSAGE_BYTES + 1), vec![0; MAX_MESSAGE_BYTES + 1]].concat();
    let many = proto::GetRequest { floors: vec![Default::default(); 600_000], ..Default::default() };
    for (request, code) in [
        (oversized, Code::OutOfRange),
        (plain::announcement(7, "Write", MAX_MESSAGE_BYTES + 1), Code::OutOfRange),
        (plain::call_frame(7, "Get", &many), Code::OutOfRange),
        ([start_of_write(3), vec![0xff; 3]].concat(), Code::InvalidArgument),
        (plain::call_frame(7, "Juggle", &()), Code::Unimplemented),
        (plain::call_frame(7, "", &()), Code::Unimplemented),
    ] {
        socket.write_all(&request).unwrap();
        let FrameHead { kind, detail, call, .. } = next_frame(&mut socket);
        assert_eq!((kind, detail, call), (kind::END, code as u8, 7));
    }
    socket.write_all(&plain::call_frame(8, "GetStatus", &Empty {})).unwrap();
    assert_eq!(next_frame(&mut socket).kind, kind::MESSAGE);
    socket.write_all(&plain::frame(kind::OPENED, 9, &[])).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn a_node_that_has_only_grpc_is_named_as_older() {
    let folder = tempfile::tempdir().unwrap();
    let listener = UnixListener::bind(folder.path().join("rille.sock")).unwrap();
    let empty_settings = [[0, 0, 0, 4, 0, 0, 0, 0, 0]; 2].concat();
    let node = std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        socket.write_all(&empty_settings).and(socket.read_exact(&mut [0])).unwrap();
    });
    let refusal = Client::new(folder.path()).write("finding", "k", "x").await;
    assert!(matches!(&refusal, Err(Error::Invalid(words)) if words.contains("older")), "{refusal:?}");
    node.join().unwrap();
}

#[tokio::test]
async fn grpc_carries_the_largest_record_each_way_and_streams_it() {
    let team = Team::pair();
    let a = team.start("a").await;
    let node = NodeClient::connect(format!("unix://{}", a.socket.display())).await.unwrap();
    let mut node = node.max_decoding_message_size(usize::MAX);
    let (kind, key) = ("diagnostics".to_owned(), "giant".to_owned());
    let payload = random_bytes(MAX_RECORD_BYTES).into();
    let record = proto::NewRecord { kind: kind.clone(), key: key.clone(), payload, after: 0 };
    node.write(proto::WriteRequest { records: vec![record.clone()], ..Default::default() }).await.unwrap();

    let values = node.get(proto::GetRequest { kind: kind.clone(), key, ..Default::default() }).await.unwrap();
    assert!(values.get_ref().records[0].payload == record.payload);
    let replay = proto::SubscribeRequest { kinds: vec![kind], until_caught_up: true, ..Default::default() };
    let (mut messages, mut events) = (node.subscribe(replay).await.unwrap().into_inner(), Vec::new());
    while let Some(message) = in_time("a message", messages.message()).await.unwrap() {
        events.extend(message.events);
    }
    assert!(events.len() == 1 && events[0].record.as_ref().unwrap().payload == record.payload);

    let unknown = proto::GetRequest { kind: "nothing".into(), ..Default::default() };
    assert_eq!(node.get(unknown).await.unwrap_err().code(), Code::InvalidArgument);
}

//! Many connections, large calls and stuck clients cost the node bounded memory, and stop nobody else.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;

use rille_client::{Client, Error, NewRecord};
use rille_types::MAX_RECORD_BYTES;
use tokio::task::JoinSet;

use crate::harness::{Node, Team, eventually, in_time, next_record, random_bytes};

const CROWD: usize = 24;
/// Half of what the crowd's messages take, with one copy of each.
const MEMORY: usize = CROWD * MAX_RECORD_BYTES / 2;
const FEW_FILES: [&str; 2] = ["prlimit", "--nofile=128:128"];

async fn saves_new_segments(client: &Client) {
    for number in 0..5 {
        client.write("diagnostics", &number.to_string(), random_bytes(MAX_RECORD_BYTES)).await.unwrap();
    }
}

#[tokio::test]
async fn more_connections_than_files_are_refused_and_the_log_goes_on() {
    let team = Team::pair();
    let a = team.start_with("a", &FEW_FILES, &[]).await;
    let mut crowd: Vec<_> = (0..200).map(|_| UnixStream::connect(&a.socket).unwrap()).collect();
    a.problem("connections open").await;
    saves_new_segments(&a.client).await;

    crowd.truncate(20);
    let refusal = Client::new(&a.socket).write("finding", "k", "x").await;
    assert!(matches!(&refusal, Err(Error::OverRate(words)) if words.contains("open files")), "{refusal:?}");
    Client::new(&a.socket).status().await.unwrap();
    crowd.clear();
    eventually("a place", async || Client::new(&a.socket).write("finding", "k", "x").await).await;
}

#[tokio::test]
async fn more_scrapers_than_files_wait_and_the_log_goes_on() {
    let team = Team::pair();
    let a = team.start_with("a", &FEW_FILES, &["--metrics", "127.0.0.1:0"]).await;
    let line = a.logged("serving metrics").await.remove(0);
    let address = line.split_once("http://").unwrap().1.strip_suffix("/metrics").unwrap();
    let mut crowd: Vec<_> = (0..125).map(|_| TcpStream::connect(address).unwrap()).collect();
    saves_new_segments(&a.client).await;

    let (mut last, mut page) = (crowd.pop().unwrap(), String::new());
    crowd.clear();
    last.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    last.read_to_string(&mut page).unwrap();
    assert!(page.contains("rille_commits_total"), "{page}");
}

/// Runs `call` for each of the crowd at once, half of them on one connection.
async fn at_once<F>(node: &Node, call: impl Fn(Client, String) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let client = |number| if number % 2 == 0 { node.client.clone() } else { Client::new(&node.socket) };
    let calls: JoinSet<_> = (0..CROWD).map(|number| call(client(number), (number % 3).to_string())).collect();
    in_time("the calls", calls.join_all()).await;
    assert!(node.peak_bytes() < MEMORY, "the node took {} bytes", node.peak_bytes());
}

#[tokio::test]
async fn the_largest_writes_and_reads_take_turns() {
    let team = Team::pair();
    let a = team.start("a").await;
    let giant = NewRecord::new("", "", random_bytes(MAX_RECORD_BYTES)).payload;
    at_once(&a, |client, key| {
        let giant = giant.clone();
        async move { drop(client.write("diagnostics", &key, giant).await.unwrap()) }
    })
    .await;
    at_once(&a, |client, key| {
        let giant = giant.clone();
        async move { assert!(client.get("diagnostics", &key).await.unwrap().record.unwrap().payload == giant) }
    })
    .await;
}

#[tokio::test]
async fn streams_that_have_carried_the_largest_record_do_not_keep_its_memory() {
    let team = Team::pair();
    let a = team.start("a").await;
    let giant = NewRecord::new("image", "giant", random_bytes(MAX_RECORD_BYTES));
    let mut idle = Vec::new();
    for _ in 0..CROWD {
        let (writer, mut receipts) = a.client.write_stream().await.unwrap();
        writer.send([giant.clone()]).await.unwrap();
        receipts.next().await.unwrap().unwrap();
        idle.push((writer, receipts));
    }
    let mut followers = Vec::new();
    for _ in 0..CROWD {
        followers.push(a.follow("image").await);
        assert!(next_record(followers.last_mut().unwrap()).await.payload == giant.payload);
    }
    assert!(a.peak_bytes() < MEMORY, "the node took {} bytes", a.peak_bytes());
}

#[tokio::test]
async fn subscribers_stuck_in_the_largest_record_make_way_and_lose_nothing() {
    let team = Team::pair();
    let a = team.start("a").await;
    let giant = random_bytes(MAX_RECORD_BYTES);
    let mut stuck = Vec::new();
    for _ in 0..CROWD {
        stuck.push(a.follow("finding").await);
    }
    a.client.write("finding", "giant", giant.clone()).await.unwrap();
    a.client.write("finding", "after", "x").await.unwrap();
    stuck.push(a.follow("finding").await);
    for findings in stuck.iter_mut().rev() {
        assert!(next_record(findings).await.payload == giant);
        assert_eq!(next_record(findings).await.key, "after");
    }
    assert!(a.peak_bytes() < MEMORY, "the node took {} bytes", a.peak_bytes());
}

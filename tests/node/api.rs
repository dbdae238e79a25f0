//! What the server adds to the protocol: limits, flow control and metrics.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rille_client::proto::node_client::NodeClient;
use rille_client::proto::{self, RecordGroup, WriteRequest};
use rille_client::{Client, Error, NewRecord, Receipt, Record, Start};
use rille_types::{MAX_KEY_BYTES, MAX_RECORD_BYTES};

use crate::harness::{Team, eventually, in_time, next_record, random_bytes};

#[tokio::test]
async fn the_largest_record_passes_and_one_byte_more_is_refused() {
    let team = Team::pair();
    let a = team.start("a").await;
    let payload = random_bytes(MAX_RECORD_BYTES);
    a.client.write("map.coarse", "giant", payload.clone()).await.unwrap();
    assert!(a.client.get("map.coarse", "giant").await.unwrap().record.unwrap().payload == payload);
    assert!(next_record(&mut a.follow("map.coarse").await).await.payload == payload);
    let refused = a.client.write("map.coarse", "giant", vec![0; MAX_RECORD_BYTES + 1]).await;
    assert!(matches!(refused, Err(Error::TooLarge(_))), "{refused:?}");
}

#[tokio::test]
async fn a_write_stream_answers_in_order_and_outlasts_a_refusal() {
    const REQUESTS: usize = 10_000;
    let team = Team::pair();
    let a = team.start("a").await;
    let (writer, mut receipts) = a.client.write_stream().await.unwrap();
    let is_wrong = |number| number % 1000 == 7;
    tokio::spawn(async move {
        for number in 0..REQUESTS {
            let kind = if is_wrong(number) { "fnding" } else { "finding" };
            writer.send([NewRecord::new(kind, number.to_string(), "x")]).await.unwrap();
        }
    });
    for number in 0..REQUESTS {
        match in_time("a reply", receipts.next()).await.unwrap() {
            Ok(receipts) => assert_eq!(receipts[0].key, number.to_string()),
            Err(error) => assert!(is_wrong(number) && error.to_string().contains("\"fnding\""), "{error}"),
        }
    }
    assert!(in_time("the end", receipts.next()).await.is_none());
}

#[tokio::test]
async fn the_largest_batch_gets_its_receipts_and_a_larger_one_saves_nothing() {
    let team = Team::pair();
    let a = team.start("a").await;
    let batch = |key: &str, count| vec![NewRecord::new("finding", key.repeat(MAX_KEY_BYTES), ""); count];
    assert!(matches!(a.client.write_batch(batch("n", 32_769)).await, Err(Error::TooLarge(_))));
    assert_eq!(a.client.write_batch(batch("y", 32_768)).await.unwrap().len(), 32_768);
    assert!(next_record(&mut a.follow("finding").await).await.key.starts_with('y'));
}

#[tokio::test]
async fn a_raw_client_gets_the_form_of_receipts_that_it_asks_for() {
    let team = Team::pair();
    let a = team.start("a").await;
    let mut node = NodeClient::connect(format!("unix://{}", a.socket.display())).await.unwrap();
    let record = proto::NewRecord { kind: "finding".into(), key: "k".into(), payload: "x".into(), after: 0 };
    let mut request = WriteRequest { records: vec![record; 2], ..Default::default() };
    let reply = node.write(request.clone()).await.unwrap().into_inner();
    assert!(reply.groups.is_empty() && reply.receipts.iter().map(|receipt| &receipt.key).eq(["k", "k"]));
    request.group_receipts = true;
    let reply = node.write(request.clone()).await.unwrap().into_inner();
    assert!(reply.receipts.is_empty() && reply.groups[0].keys == ["k", "k"]);

    let (kind, payloads) = ("finding".into(), "abc".into());
    let group = RecordGroup { kind, payloads, sizes: vec![1, 0, 2], ..Default::default() };
    for wrong in [
        RecordGroup { sizes: vec![1, 1], ..group.clone() },
        RecordGroup { sizes: vec![u32::MAX, 4], ..group.clone() },
        RecordGroup { keys: vec!["k".into()], ..group.clone() },
        RecordGroup { afters: vec![0; 4], ..group.clone() },
    ] {
        let refusal = node.write(WriteRequest { groups: vec![wrong], ..request.clone() }).await.unwrap_err();
        assert!(refusal.message().contains("columns do not match"), "{refusal}");
    }
    let reply = node.write(WriteRequest { groups: vec![group], ..request }).await.unwrap().into_inner();
    assert_eq!((reply.groups[0].seqs.len(), reply.groups[0].keys.len()), (5, 0));
    let mut findings = a.follow("finding").await;
    for payload in ["x", "x", "x", "x", "x", "x", "a", "", "bc"] {
        assert_eq!(next_record(&mut findings).await.payload, payload);
    }
}

#[tokio::test]
async fn memory_goes_back_after_a_burst_of_the_largest_records() {
    let team = Team::pair();
    let a = team.start("a").await;
    let near_idle = a.resident_bytes() + MAX_RECORD_BYTES / 2;
    for _ in 0..4 {
        a.client.write("diagnostics", "giant", random_bytes(MAX_RECORD_BYTES)).await.unwrap();
    }
    let look = async || Some(a.resident_bytes()).filter(|bytes| *bytes > near_idle).map_or(Ok(()), Err);
    eventually("the memory to go back", look).await;
}

#[tokio::test]
async fn a_batch_of_several_types_gets_its_receipts_in_order() {
    let team = Team::pair();
    let a = team.start("a").await;
    let kinds = ["finding", "finding", "map.coarse", "map.coarse", "finding"];
    let batch = (0..).zip(kinds).map(|(index, kind)| NewRecord::new(kind, index.to_string(), "x"));
    let no_floors = a.client.save_floors();
    let receipts = a.client.write_batch(batch).await.unwrap();
    assert_ne!(a.client.save_floors(), no_floors);
    let mut stored = a.client.replay(["finding", "map.coarse"], Start::beginning()).await.unwrap();
    for _ in kinds {
        let Record { id, key, version, .. } = next_record(&mut stored).await;
        assert_eq!(receipts[key.parse::<usize>().unwrap()], Receipt { id, key, version });
    }
}

#[tokio::test]
async fn a_write_stream_whose_replies_are_not_read_holds_up_nobody_else() {
    let team = Team::pair();
    let a = team.start("a").await;
    let (writer, _unread) = a.client.write_stream().await.unwrap();
    let batch = vec![NewRecord::new("finding", "k".repeat(MAX_KEY_BYTES), vec![0; 2000]); 1000];
    // Until the node has stopped taking them.
    while tokio::time::timeout(Duration::from_secs(1), writer.send(batch.clone())).await.is_ok() {}
    in_time("another client's write", a.client.write("image", "giant", vec![0; MAX_RECORD_BYTES]))
        .await
        .unwrap();
}

#[tokio::test]
async fn stuck_subscribers_cost_little_memory_and_lose_nothing() {
    const TILES: usize = 1000;
    let team = Team::pair();
    let a = team.start("a").await;
    let mut stuck = [a.follow("image").await, a.follow("image").await];
    let mut poses = a.follow("pose").await;
    let (tile, before) = (random_bytes(100_000), a.resident_bytes());
    for number in 0..TILES {
        a.client.write("image", &number.to_string(), tile.clone()).await.unwrap();
    }
    let grown = a.resident_bytes().saturating_sub(before);
    assert!(grown < 20_000_000, "the node grew by {grown} bytes, with 200 MB unread");

    a.client.write("pose", "a", "here").await.unwrap();
    assert_eq!(next_record(&mut poses).await.payload, "here");
    for number in 0..TILES {
        assert_eq!(next_record(&mut stuck[0]).await.key, number.to_string());
    }
}

#[tokio::test]
async fn metrics_keep_names_as_text() {
    let team = Team::init(&["--name", "K\n2", "--nodes", r#"a,rôver "1" \ x"#]);
    let a = team.start_with("a", &[], &["--metrics", "127.0.0.1:0"]).await;
    let line = a.logged("serving metrics").await.remove(0);
    let address = line.split_once("http://").unwrap().1.strip_suffix("/metrics").unwrap();

    let (mut connection, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    connection.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    connection.read_to_string(&mut page).unwrap();
    assert!(page.contains(r#"rille_peer_up{node="a",peer="rôver \"1\" \\ x",team="K\n2"} 0"#), "{page}");
    assert!(page.contains("# TYPE rille_sent_bytes_total counter"), "{page}");
}

#[tokio::test]
async fn tiles_that_shrink_a_lot_come_back_whole_by_get_scan_and_subscription() {
    let team = Team::pair();
    let node = team.start("a").await;
    // Together they are stored in under a page, and inflate to more than a message may have.
    let size = |index: usize| if index % 100 == 50 { 5 << 20 } else { 200_000 };
    let tile = |index: usize| (0..size(index)).map(|place| (place / 1000 + index) as u8).collect::<Vec<_>>();
    for index in 0..200 {
        node.client.write("map.coarse", &format!("{index:03}"), tile(index)).await.unwrap();
    }

    let (mut scan, mut tiles) = (node.client.scan("map.coarse", ""), node.follow("map.coarse").await);
    let mut scanned = Vec::new();
    while let Some(page) = scan.next_page().await.unwrap() {
        scanned.extend(page.records);
    }
    assert_eq!(scanned.len(), 200);
    for (index, record) in scanned.iter().enumerate() {
        assert!(record.payload == tile(index) && next_record(&mut tiles).await == *record, "tile {index}");
    }
    assert!(node.client.get("map.coarse", "150").await.unwrap().record.as_ref() == Some(&scanned[150]));
}

#[tokio::test]
async fn commands_that_wait_for_their_node_keep_their_order() {
    let team = Team::pair();
    let client = Client::new(team.dir("a").path()).with_patience(Duration::MAX);
    for number in 0..10_u8 {
        // One of them is given up, and must hold up no other.
        let (client, timeout) = (client.clone(), (number == 4).then_some(Duration::from_millis(20)));
        tokio::spawn(async move { client.call("command", "b", vec![number], timeout).await });
        tokio::time::sleep(Duration::from_millis(40)).await;
    }
    let a = team.start("a").await;
    let mut commands = a.follow("command").await;
    for number in (0..10).filter(|number| *number != 4) {
        assert_eq!(next_record(&mut commands).await.payload[..], [number]);
    }
}

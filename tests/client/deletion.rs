//! Deleting a key, through the library and the command line.

use rille_client::{Change, Error, Event, Replication, Start};
use serde_json::Value;

use crate::commands::text;
use crate::team;

#[tokio::test]
async fn a_teammates_deletion_reaches_subscribers_and_is_a_floor() {
    let (_team, [mut lander, mut rover, mut spare]) = team::running();
    spare.kill();
    let (reader, deleter) = (lander.client(), rover.client());
    let mut tiles = reader.subscribe(["map.coarse"], Start::beginning()).await.unwrap();
    let written = reader.write("map.coarse", "3/4", "tile").await.unwrap();
    reader.wait_replicated(&written).await.unwrap();
    assert!(matches!(tiles.next().await.unwrap(), Some(Event::Record(_))));
    let receipt = deleter.delete("map.coarse", "3/4").await.unwrap();
    assert_eq!(deleter.wait_replicated(&receipt).await.unwrap(), Replication::Replicated);
    let Some(Event::Deletion(deletion)) = tiles.next().await.unwrap() else { panic!("no deletion") };
    assert_eq!((deletion.id, deletion.key, deletion.version), (receipt.id, receipt.key, receipt.version));

    let fresh = lander.client();
    assert_eq!(fresh.get("map.coarse", "3/4").await.unwrap().record, None);
    lander.kill();
    rover.kill();
    spare.start();
    let elsewhere = spare.client();
    elsewhere.restore_floors(&fresh.save_floors()).unwrap();
    assert!(matches!(elsewhere.get("map.coarse", "3/4").await, Err(Error::CatchingUp(_))));
    assert!(matches!(elsewhere.delete("pose", "").await, Err(Error::Invalid(_))));
}

#[test]
fn a_deleted_key_leaves_get_and_scan_and_is_no_value_to_sub_and_export() {
    let (_team, mut lander) = team::alone();
    for key in ["gone", "kept"] {
        text(&lander, &["put", "map.coarse", key, "tile"], 0);
    }
    assert_eq!(text(&lander, &["delete", "map.coarse", "gone"], 0), "saved map.coarse gone\n");
    text(&lander, &["get", "map.coarse", "gone"], 3);
    assert_eq!(text(&lander, &["scan", "map.coarse"], 0).lines().count(), 1);
    assert!(
        text(&lander, &["sub", "map.coarse", "--no-follow"], 0)
            .ends_with("deleted: map.coarse gone, by lander\n")
    );
    let followed = text(&lander, &["sub", "map.coarse", "--no-follow", "--json"], 0);
    lander.kill();
    let exported = team::rille().arg("export").arg(&lander.path).output().unwrap().stdout;
    for lines in [followed, String::from_utf8(exported).unwrap()] {
        let last: Value = lines.lines().last().unwrap().parse().unwrap();
        assert!(last["deleted"] == true && last["gap"] == true && last["key"] == "gone", "{last}");
        assert!(last.get("bytes").is_none(), "{last}");
    }
}

#[tokio::test]
async fn a_deletion_is_handed_over_although_the_client_has_seen_a_later_value() {
    let (_team, lander) = team::alone();
    let client = lander.client();
    client.delete("map.coarse", "3/4").await.unwrap();
    for payload in ["later", "latest"] {
        client.write("map.coarse", "3/4", payload).await.unwrap();
    }
    let mut tiles = client.replay(["map.coarse"], Start::beginning()).await.unwrap();
    assert!(matches!(tiles.next().await.unwrap(), Some(Event::Deletion(_))));
    assert!(matches!(tiles.next().await.unwrap(), Some(Event::Record(tile)) if tile.payload == "latest"));
}

#[tokio::test]
async fn no_origins_value_is_handed_over_below_a_deletion_that_the_client_has_seen() {
    let (_team, [mut lander, mut rover, _]) = team::stopped();
    lander.start();
    lander.client().write("map.coarse", "3/4", "wrong").await.unwrap();
    lander.kill();
    rover.start();
    let (deleter, mirror) = (rover.client(), lander.client());
    deleter.delete("map.coarse", "3/4").await.unwrap();
    rover.kill();
    lander.start();
    mirror.restore_floors(&deleter.save_floors()).unwrap();
    let first =
        async || mirror.replay(["map.coarse"], Start::beginning()).await.unwrap().next().await.unwrap();
    assert_eq!(first().await, None);
    mirror.forget_floors("map.coarse", "");
    assert!(first().await.is_some());
}

#[tokio::test]
async fn a_deleted_prefix_is_told_once_and_bars_its_values_on_any_node() {
    let (_team, [mut lander, mut rover, mut spare]) = team::running();
    let (reader, deleter) = (lander.client(), rover.client());
    for key in ["3/4", "30"] {
        let written = spare.client().write("map.coarse", key, "tile").await.unwrap();
        spare.client().wait_received(&written, "rover-1").await.unwrap();
    }
    spare.kill();
    let mut want = reader.want("map.coarse", ["3/4"]).await.unwrap();
    assert!(matches!(want.next().await.unwrap(), Change::Value(_)));
    let receipt = deleter.delete_prefix("map.coarse", "3/").await.unwrap();
    assert_eq!(deleter.wait_replicated(&receipt).await.unwrap(), Replication::Replicated);
    let Change::Deletion(deletion) = want.next().await.unwrap() else { panic!("no deletion") };
    assert_eq!((deletion.is_prefix, &*deletion.key, deletion.version), (true, "3/", receipt.version));

    lander.kill();
    rover.kill();
    spare.start();
    let elsewhere = spare.client();
    elsewhere.restore_floors(&reader.save_floors()).unwrap();
    assert!(spare.client().get("map.coarse", "3/4").await.unwrap().record.is_some());
    assert_eq!(elsewhere.get("map.coarse", "3/4").await.unwrap().record, None);
    let mut tiles = elsewhere.replay(["map.coarse"], Start::beginning()).await.unwrap();
    assert!(matches!(tiles.next().await.unwrap(), Some(Event::Record(record)) if record.key == "30"));
    assert!(elsewhere.write("map.coarse", "3/4", "new").await.unwrap().version > receipt.version);
}

#[test]
fn the_command_deletes_a_prefix_and_all_keys_only_if_told_to() {
    let (_team, mut lander) = team::alone();
    for key in ["a/1", "a/2", "b"] {
        text(&lander, &["put", "map.coarse", key, "tile"], 0);
    }
    for wrong in [&["--prefix", ""][..], &[], &["b", "--prefix", "a/"]] {
        text(&lander, &[&["delete", "map.coarse"], wrong].concat(), 2);
    }
    assert_eq!(text(&lander, &["delete", "map.coarse", "--prefix", "a/"], 0), "saved map.coarse a/*\n");
    assert_eq!(text(&lander, &["scan", "map.coarse"], 0).lines().count(), 1);
    let followed = text(&lander, &["sub", "map.coarse", "--no-follow", "--json"], 0);
    lander.kill();
    let exported = team::rille().arg("export").arg(&lander.path).output().unwrap().stdout;
    for lines in [followed, String::from_utf8(exported).unwrap()] {
        let last: Value = lines.lines().last().unwrap().parse().unwrap();
        assert!(last["deleted"] == true && last["prefix"] == "a/" && last.get("key").is_none(), "{last}");
    }
    lander.start();
    text(&lander, &["delete", "map.coarse", "--all"], 0);
    text(&lander, &["get", "map.coarse", "b"], 3);
}

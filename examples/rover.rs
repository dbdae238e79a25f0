//! A survey rover in short: `cargo run --example rover -- NODE_DIRECTORY`
//!
//! It uses the types of a team made by `rille init`. `rover.py` is the longer version.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rille_client::{Client, Event, NewRecord, Outcome, Receipt, Record, Start, Token};

const SITE: &str = "skylight";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let node = PathBuf::from(std::env::args_os().nth(1).context("usage: rover NODE_DIRECTORY")?);
    let client = Client::connect(node.join("rille.sock")).await?;
    let name = client.status().await?.node;

    client.write("pose", &name, r#"{"x": 4.0, "y": 2.5}"#).await?;
    let warning = client.write("warning", "collision", format!("{name} is reversing")).await?;
    println!("warning: {:?}", client.wait_replicated(&warning).await?);

    match client.claim(SITE).await? {
        Outcome::Granted { .. } => survey(&client, &name).await?,
        outcome => println!("leaving {SITE}: {outcome:?}"),
    }
    println!("findings: {}", count_findings(&client, &node.join("rover.count")).await?);
    Ok(())
}

async fn survey(client: &Client, name: &str) -> Result<()> {
    let tiles = [("map.coarse", 500), ("map.medium", 2_000), ("map.fine", 8_000)];
    client.write_batch(tiles.map(|(kind, size)| NewRecord::new(kind, SITE, vec![0; size]))).await?;
    // Once the site is complete nobody will survey it again, so first get the finding off this rover.
    let finding = match saved_finding(client, name).await? {
        Some(saved) => saved,
        None => client.write("finding", SITE, "basalt, 12 m wide").await?,
    };
    client.wait_replicated(&finding).await?;
    println!("completing {SITE}: {:?}", client.complete(SITE).await?);
    Ok(())
}

/// The finding that this rover saved before a crash, if any. Writing it again would deliver it twice.
async fn saved_finding(client: &Client, name: &str) -> Result<Option<Receipt>> {
    let mut findings = client.replay(["finding"], Start::beginning()).await?;
    while let Some(event) = findings.next().await? {
        if let Event::Record(Record { id, key, version, .. }) = event
            && id.origin == name
            && key == SITE
        {
            return Ok(Some(Receipt { id, key, version }));
        }
    }
    Ok(None)
}

/// Counts each finding exactly once over all runs, because the count and the token are stored together.
async fn count_findings(client: &Client, path: &Path) -> Result<u64> {
    let (mut count, token) = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => (0, Token::default()),
        stored => {
            let stored = stored?;
            let (count, token) = stored.split_first_chunk().context("the count's file is cut short")?;
            (u64::from_le_bytes(*count), Token::from_bytes(token)?)
        }
    };
    let mut findings = client.replay(["finding"], Start::Token(token)).await?;
    while let Some(event) = findings.next().await? {
        count += u64::from(matches!(event, Event::Record(_)));
    }

    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&[&count.to_le_bytes()[..], &findings.token().to_bytes()].concat())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    Ok(count)
}

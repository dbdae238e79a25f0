//! Adding nodes to a running team.
//!
//! A node's tables have the size of its team, so when the roster outgrows that, the node lists the newcomers in its
//! directory and opens again. While it cannot, it goes on with the team that it has, and says why.
//!
//! Frames name a node by its place. Invariant: a newcomer runs only in the place that its log has, or that a list with a
//! checksum gives it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rille_claims::{Newcomer, Roster};
use rille_core::Node;
use rille_log::FsDisk;
use rille_types::{Address, FileError, NewcomerFile, NodeDir, NodeId, NodeTable, Time, Transport};

use crate::directory::{Identity, read_newcomers, write_newcomers};
use crate::keys::read_key;
use crate::shared::Shared;

/// A try writes a file on the driver's thread.
pub const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The `nodes` that an operator wants to add, if this node's files would still make sense with them.
pub fn check(identity: &Identity, nodes: Vec<NodeTable>) -> Result<Vec<Newcomer>> {
    let (team, mut newcomers) = (&identity.team, identity.files.newcomers.clone());
    for node in &nodes {
        ensure!(!team.founders().contains(&node.name), "the team has had {:?} from the start", node.name);
    }
    let (known, new): (Vec<_>, Vec<_>) =
        nodes.iter().cloned().partition(|node| team.node_id(&node.name).is_some());
    for node in known.into_iter().filter(|node| node.address.is_some()) {
        newcomers.nodes.iter_mut().filter(|old| old.name == node.name).for_each(|old| *old = node.clone());
    }
    newcomers.nodes.extend(new);
    let grown = identity.with_newcomers(newcomers).map_err(without_place)?;
    // The team refuses another address for a node that it has. One that this node's team file gives is not the team's.
    let newcomer = |NodeTable { name, role, .. }| {
        let address =
            address_of(&grown, &name).filter(|address| Some(address) != address_of(identity, &name).as_ref());
        Newcomer { name, address, role }
    };
    Ok(nodes.into_iter().map(newcomer).collect())
}

/// A newcomer is handed the key file, so that must hold the key that the team is using.
pub fn check_key(shared: &Shared) -> Result<()> {
    let file = shared.dir().key_file();
    ensure!(
        !read_key(&file).is_ok_and(|key| key != shared.identity.keys().current),
        "{} has changed since this node started, and a new node with that key would hear nobody: finish the change of \
         key first, or put the old one back",
        file.display()
    );
    Ok(())
}

/// The address of a node on the first unicast radio that has it. The other radios take its host from that.
fn address_of(Identity { team, transports, .. }: &Identity, name: &str) -> Option<Address> {
    transports.iter().find_map(|transport| {
        let Some(Transport::Unicast { addresses, .. }) = transport else { return None };
        addresses.get(&team.node_id(name)?).cloned()
    })
}

/// The mistake is in the request, and not at any line of the team file.
fn without_place(error: anyhow::Error) -> anyhow::Error {
    error
        .downcast::<FileError>()
        .map_or_else(|error| error, |mistake| anyhow!("{}; {}", mistake.cause, mistake.fix))
}

/// The newcomers in a node's directory, unless that list has been written or edited by hand.
pub fn chosen(identity: &Identity) -> Option<Vec<Newcomer>> {
    let list = Some(&identity.files.newcomers).filter(|list| is_chosen(list))?;
    let newcomer = |NodeTable { name, address, role, .. }: &NodeTable| {
        let address = address.as_deref().map(str::parse).transpose().ok()?;
        Some(Newcomer { name: name.clone(), address, role: *role })
    };
    list.nodes.iter().map(newcomer).collect()
}

/// Whether a node has written this list as the team chose it.
pub fn is_chosen(list: &NewcomerFile) -> bool {
    list.checksum == Some(checksum(&list.nodes))
}

/// Refuses a newcomer that may be in the place of another.
pub fn check_place(dir: &NodeDir, Identity { team, me, files, .. }: &Identity) -> Result<()> {
    if me.index() < team.founders().len() || is_chosen(&files.newcomers) {
        return Ok(());
    }
    let has_place = || anyhow::Ok(Node::has_place(team, *me, Arc::new(FsDisk::open_read_only(dir.log())?))?);
    ensure!(
        dir.log().exists() && has_place().with_context(|| format!("cannot open {}", dir.log().display()))?,
        "this node has no log that gives its place in the team, and {} has been edited or is from an older version, so the \
         node might write under another's name\n  fix: copy that file from a teammate that has run this version, or make \
         this directory again with `rille team change --add {}`",
        dir.newcomer_file().display(),
        team.nodes[me.index()],
    );
    Ok(())
}

/// Whether the team is known to have given this place to the node that this node's files put there.
pub fn is_place_known(Identity { team, files, .. }: &Identity, roster: &Roster, node: NodeId) -> bool {
    let Some(at) = node.index().checked_sub(team.founders().len()) else { return true };
    match roster.newcomers.get(at) {
        Some(newcomer) => newcomer.name == team.nodes[node.index()],
        None => is_chosen(&files.newcomers),
    }
}

fn table(Newcomer { name, address, role }: &Newcomer) -> NodeTable {
    NodeTable { address: address.as_ref().map(Address::to_string), role: *role, ..NodeTable::named(name) }
}

fn checksum(nodes: &[NodeTable]) -> u32 {
    let line = |NodeTable { name, address, role, .. }: &NodeTable| {
        // A voter's line is as it was before there were roles.
        let role = if role.is_default() { String::new() } else { format!(" {role}") };
        format!("{name} {}{role}\n", address.as_deref().unwrap_or_default())
    };
    crc32fast::hash(nodes.iter().map(line).collect::<String>().as_bytes())
}

/// A node's tries to take up its roster's newcomers.
#[derive(Default)]
pub struct Growth {
    retry_at: Time,
    /// When to see whether the node's list can be given a checksum.
    confirm_at: Time,
    /// Why the last try has failed.
    pub problem: Option<String>,
}

impl Growth {
    /// Gives a checksum to a list that lacks one, as those of 0.4.0 do, once the roster says the same.
    fn confirm_list(&mut self, shared: &Shared) {
        let list = &shared.identity.files.newcomers;
        let roster = shared.with_boot(|boot, now| {
            let newcomers = &boot.node.roster().newcomers;
            (self.confirm_at <= now && newcomers.len() >= list.nodes.len()).then(|| {
                self.confirm_at = now + RETRY_PAUSE;
                newcomers.iter().map(table).collect::<Vec<_>>()
            })
        });
        let Ok(Some(roster)) = roster else { return };
        let confirmed = NewcomerFile { checksum: Some(checksum(&roster)), nodes: list.nodes.clone() };
        let is_due = !list.nodes.is_empty() && !is_chosen(list) && is_chosen(&confirmed);
        // A file that has been replaced since the start waits for the next one.
        let write = || match read_newcomers(shared.dir())? == *list {
            true => write_newcomers(shared.dir(), &confirmed),
            false => Ok(()),
        };
        if !is_due || write().is_ok() {
            self.confirm_at = Time::NEVER;
        }
    }

    /// If the team has grown and the node's directory says so now, who the node is in that team.
    ///
    /// Fails if the node turns out to be running in the place of another.
    pub fn take_up(&mut self, shared: &Shared) -> Result<Option<Identity>> {
        if self.confirm_at != Time::NEVER {
            self.confirm_list(shared);
        }
        if shared.look(|boot| boot.node.outgrown_by().is_some()) != Some(true) {
            return Ok(None);
        }
        let nodes = shared.with_boot(|boot, now| {
            let newcomers = boot.node.outgrown_by().filter(|_| self.retry_at <= now)?;
            self.retry_at = now + RETRY_PAUSE;
            Some(newcomers.iter().map(table).collect())
        });
        let Ok(Some::<Vec<NodeTable>>(nodes)) = nodes else { return Ok(None) };
        let (identity, name) = (&shared.identity, shared.identity.name());
        let place = identity.files.newcomers.nodes.iter().position(|node| node.name == name);
        ensure!(
            place.is_none_or(|place| nodes.get(place).is_some_and(|owner| owner.name == name)),
            "newcomers.toml contradicts the team's list, so this node would write and claim in the place of another: remove \
             its log, and copy a teammate's file"
        );
        let newcomers = NewcomerFile { checksum: Some(checksum(&nodes)), nodes };
        let record = || {
            let grown = identity.with_newcomers(newcomers).map_err(|error| {
                anyhow!(
                    "its team file does not fit them, so edit that and restart it: {}",
                    without_place(error)
                )
            })?;
            write_newcomers(shared.dir(), &grown.files.newcomers).map(|()| grown)
        };
        let explain =
            |error| format!("The team has added nodes, and this node ignores them for now: {error:#}.");
        Ok(record().map_err(|error| self.problem = Some(explain(error))).ok())
    }
}

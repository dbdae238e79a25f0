//! From the API's messages, which use names, to the node's values, which use numbers.

use std::collections::{BTreeMap, BTreeSet};

use rille_claims::Change;
use rille_client::proto::{self, subscribe_request};
use rille_core::{Floor, Keys, Mark, Read, Receipt, RecordId, Start, Subscribe, Token, Write};
use rille_types::{BootId, MAX_NAME_BYTES, MAX_NODES, NodeId, NodeTable, Role, Team, TypeId};
use tonic::{Result, Status};

use crate::{Identity, growth};

fn unknown<'a>(what: &str, name: &str, known: impl Iterator<Item = &'a String>) -> Status {
    // The message travels in a header, which clients limit to a few kilobytes.
    const LISTED: usize = 20;
    let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES + 1)];
    let mut known: Vec<&str> = known.map(String::as_str).collect();
    if known.len() > LISTED {
        known.splice(LISTED.., ["and more"]);
    }
    Status::invalid_argument(format!("unknown {what} {name:?}; the team file has: {}", known.join(", ")))
}

pub fn kind(team: &Team, name: &str) -> Result<TypeId> {
    team.type_id(name).ok_or_else(|| unknown("type", name, team.declared_types().map(|(_, def)| &def.name)))
}

pub fn node(team: &Team, name: &str) -> Result<NodeId> {
    team.node_id(name).ok_or_else(|| unknown("node", name, team.nodes.iter()))
}

pub fn change(identity: &Identity, request: proto::ChangeTeamRequest) -> Result<Change> {
    if request.add.len() > MAX_NODES {
        return Err(Status::invalid_argument(format!("a team has at most {MAX_NODES} nodes")));
    }
    let team = &*identity.team;
    let role = |word: &str| word.parse::<Role>().map_err(Status::invalid_argument);
    let first_role = request.role.as_deref().map(role).transpose()?;
    let table = |proto::Newcomer { name, address }| {
        let role = first_role.or(team.node_id(&name).map(|known| team.roles.of(known))).unwrap_or_default();
        NodeTable { address, role, ..NodeTable::named(name) }
    };
    let assignment = |(name, word): (&String, &String)| {
        let (node, role) = (node(team, name)?, role(word)?);
        match team.types.iter().find(|def| role == Role::Relay && def.to.is_some_and(|to| to.contains(node)))
        {
            Some(def) => Err(Status::invalid_argument(format!(
                "{:?} is addressed to {name:?}, and a relay has no application: take it out of that `to` first",
                def.name
            ))),
            None => Ok((node, role)),
        }
    };
    let roles = request.roles.iter().map(assignment).collect::<Result<_>>()?;
    let add = growth::check(identity, request.add.into_iter().map(table).collect())
        .map_err(|error| Status::invalid_argument(format!("{error:#}")))?;
    Ok(Change {
        add,
        roles,
        disk_faults: request.disk_faults.map(|faults| faults as usize),
        ..Change::default()
    })
}

pub fn record_count(request: &proto::WriteRequest) -> usize {
    request.records.len() + request.groups.iter().map(|group| group.sizes.len()).sum::<usize>()
}

pub fn writes(team: &Team, request: proto::WriteRequest) -> Result<Vec<Write>> {
    let mut writes = Vec::with_capacity(record_count(&request));
    for proto::NewRecord { kind: name, key, payload, after } in request.records {
        writes.push(Write { kind: kind(team, &name)?, key, payload, after });
    }
    for group in request.groups {
        check_columns(&group)?;
        let proto::RecordGroup { kind: name, mut payloads, sizes, keys, afters } = group;
        let (kind, mut keys, mut afters) = (kind(team, &name)?, keys.into_iter(), afters.into_iter());
        writes.extend(sizes.into_iter().map(|size| Write {
            kind,
            key: keys.next().unwrap_or_default(),
            payload: payloads.split_to(size as usize),
            after: afters.next().unwrap_or_default(),
        }));
    }
    Ok(writes)
}

fn check_columns(
    proto::RecordGroup { payloads, sizes, keys, afters, .. }: &proto::RecordGroup,
) -> Result<()> {
    let (count, sum) = (sizes.len(), sizes.iter().map(|&size| u64::from(size)).sum::<u64>());
    let (bytes, keys, afters) = (payloads.len() as u64, keys.len(), afters.len());
    if sum == bytes && [0, count].contains(&keys) && [0, count].contains(&afters) {
        return Ok(());
    }
    Err(Status::invalid_argument(format!(
        "a group's columns do not match: {count} `sizes` that add up to {sum}, {bytes} bytes of `payloads`, \
         {keys} `keys` and {afters} `afters`"
    )))
}

pub fn receipt(team: &Team, receipt: proto::Receipt) -> Result<Receipt> {
    let id = receipt.id.ok_or_else(|| Status::invalid_argument("the receipt has no `id`"))?;
    let id = RecordId {
        kind: kind(team, &id.kind)?,
        origin: node(team, &id.origin)?,
        boot: BootId::from_u64(id.boot),
        seq: id.seq,
    };
    Ok(Receipt { id, key: receipt.key, version: receipt.version })
}

pub fn get(team: &Team, request: proto::GetRequest) -> Result<Read> {
    let proto::GetRequest { kind: name, key, each_origin, floors: seen } = request;
    Ok(Read { kind: kind(team, &name)?, keys: Keys::One(key), each_origin, floors: floors(team, seen)? })
}

pub fn scan(team: &Team, request: proto::ScanRequest) -> Result<Read> {
    let proto::ScanRequest { kind: name, prefix, start, each_origin, floors: seen } = request;
    let keys = Keys::Prefix { prefix, from: start };
    Ok(Read { kind: kind(team, &name)?, keys, each_origin, floors: floors(team, seen)? })
}

pub fn subscribe(team: &Team, request: proto::SubscribeRequest) -> Result<Subscribe> {
    // A team that only claims tasks has no types, and a program may ask for all of those.
    if request.kinds.is_empty() && !team.types.is_empty() {
        return Err(Status::invalid_argument("a subscription needs at least one type"));
    }
    let start = match request.start {
        None => Start::Token(Token::default()),
        Some(subscribe_request::Start::Token(given)) => Start::Token(token(team, given)?),
        Some(subscribe_request::Start::Cursor(name)) => Start::Cursor(name),
        Some(subscribe_request::Start::Now(_)) => Start::Now,
    };
    let kinds: BTreeSet<_> = request.kinds.iter().map(|name| kind(team, name)).collect::<Result<_>>()?;
    Ok(Subscribe { kinds: kinds.into_iter().collect(), start, floors: floors(team, request.floors)? })
}

/// A stored token may name a type that has since left the team file. Those marks are skipped.
pub fn token(team: &Team, token: proto::Token) -> Result<Token> {
    let known = token.marks.into_iter().filter_map(|mark| Some((team.type_id(&mark.kind)?, mark)));
    let entry = |(kind, proto::Mark { origin, boot, seq, version, .. })| {
        Ok(((kind, node(team, &origin)?, BootId::from_u64(boot)), Mark { seq, version }))
    };
    known.map(entry).collect::<Result<_>>().map(Token)
}

/// The marks that [`token`] skips, by the name of their type.
pub fn left_out_marks(team: &Team, token: &proto::Token) -> BTreeMap<String, Vec<(NodeId, BootId, Mark)>> {
    let mut by_type: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for mark in token.marks.iter().filter(|mark| team.type_id(&mark.kind).is_none()) {
        let place = Mark { seq: mark.seq, version: mark.version };
        let known = team.node_id(&mark.origin).map(|origin| (origin, BootId::from_u64(mark.boot), place));
        by_type.entry(mark.kind.clone()).or_default().extend(known);
    }
    by_type
}

/// The floors of such a type are skipped too.
pub fn want(team: &Team, request: proto::WantRequest) -> Result<rille_core::Want> {
    let proto::WantRequest { kind: name, keys, prefixes, floors: mut seen } = request;
    // The client applies the floors of a newcomer that this node has yet to hear of.
    seen.retain(|floor| team.node_id(&floor.origin).is_some());
    Ok(rille_core::Want { kind: kind(team, &name)?, keys, prefixes, floors: floors(team, seen)? })
}

fn floors(team: &Team, floors: Vec<proto::Floor>) -> Result<Vec<Floor>> {
    let known = floors.into_iter().filter_map(|floor| Some((team.type_id(&floor.kind)?, floor)));
    let floor = |(kind, proto::Floor { key, origin, version, .. })| {
        Ok(Floor { kind, key, origin: node(team, &origin)?, version })
    };
    known.map(floor).collect()
}

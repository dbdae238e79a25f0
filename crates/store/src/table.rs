//! The keys and values that the core keeps in the log's table, as `crates/store/format.md` lists them.

use rille_log::{Log, RunNo};
use rille_types::{BootId, NodeId, Policy, Version};
use rille_wire::Ancestry;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The version of everything in this file, and of the records in runs.
pub const FORMAT: u32 = 7;

/// [`Identity`].
pub const IDENTITY: u8 = b'I';
/// Present while the node is catching up, with the numbers of the types that it has regained.
pub const BEHIND: u8 = b'B';
/// The [`Standing`](super::Standing), and the highest bulk `latest` version that this node has given out.
/// With a node and a name: a hold that has ended.
pub const STANDING: u8 = b'e';
/// The [hold](super::values::hold), if it must last through a restart.
pub const HOLD: u8 = b'h';
/// Alone: present once the disk has noticed a fault, with the nodes that have greeted it since.
/// Type number: the run and the end of the first byte written since.
pub const FRESH: u8 = b'f';
/// Run number: where the held writes of a left-out type start, and the epoch's first version that they are to get.
pub const SHELVED: u8 = b's';
/// Type name: present if the team file lacked it while the disk was behind. Whether commits were damaged then.
pub const MISSED: u8 = b'l';
/// The last boot's [witness](super::restore), or that the log is a backup.
pub const WITNESS: u8 = b'b';
/// A lease, and the [limits](super::values::bound) of the versions that are given out while it holds.
pub const LIMITS: [u8; 2] = [WITNESS, 0];
/// The limit that bounds the past, if the disk's last fault needed no epoch.
pub const BOUND: [u8; 2] = [WITNESS, 1];
/// Of shared time-sensitive types: the highest version given out or seen, and the one above which the next boot's clock starts.
pub const CLOCK: u8 = b'V';
/// The [ceiling](super::values::ceiling) of the time-sensitive versions that have been shown.
pub const CEILING: u8 = b'c';
/// Type number and a key's hash: the ceiling of a time-sensitive key that is far ahead of the clock.
pub const KEY_CEILING: u8 = b'>';
/// Type name: [`StoredType`].
pub const TYPE: u8 = b'T';
/// Type number: the [`RunNo`] that this disk last wrote to.
pub const HEAD: u8 = b'H';
/// Type number: the version of the last record of a time-sensitive stream, if format 3 or an older one wrote that.
pub const LAST: u8 = b'N';
/// Type number: the last boots that have written a time-sensitive stream. Alone: the sum of this disk's uptimes.
pub const WRITERS: u8 = b'<';
/// The hold of time-sensitive values, if it must last through a restart.
pub const VALUE_HOLD: u8 = b'=';
/// Type number, run number and start: when own time-sensitive records were [born](super::births).
pub const BIRTHS: u8 = b'g';
/// Clock: its boots and its date. With a node: that teammate's stamp at a time on the clock.
pub const CLOCKS: u8 = b'*';
/// Run number: [`StoredRun`], then how many boots it has after the first, and then its end.
pub const RUN: u8 = b'R';
/// Run number: the bytes of a write whose last commit has yet to come.
pub const UNFINISHED: u8 = b'u';
/// Run number and page: some of its boots after the first, each with its distance from the one before.
pub const BOOTS: u8 = b'p';
/// Type number: the run that this disk last wrote to, and where its last whole write ends.
pub const WRITTEN: u8 = b'n';
/// Type number: the first boot that has written an `all` type since this disk last noticed a fault.
pub const FIRST_WRITER: u8 = b'[';
/// Type number, origin and boot: the same three, and the boot's [rank](super::Store::rank_at).
pub const RANK: u8 = b']';
/// Type number, origin, a boot and an earlier one: the same four, as a [`Succession`](super::Succession).
pub const SUCCESSION: u8 = b'{';
/// Run number: where its last whole write ended when the log was found damaged.
pub const WRITTEN_BEFORE_DAMAGE: u8 = b'm';
/// Run number: how much of it was durable before damage was found, until that much is again.
pub const BEFORE_DAMAGE: u8 = b'!';
/// Type number, origin and boot: a query about a place that a client has presented.
pub const QUERY: u8 = b'q';
/// Run number: how long an own run was last heard to be, beyond what this disk had of it.
pub const HEARD_END: u8 = b'E';
/// Run number: what each node has acknowledged.
pub const ACKED: u8 = b'A';
/// Run number: where this node's own acknowledgement starts.
pub const SKIPPED: u8 = b'@';
/// Type number: the `to` of an `all` type at the last start, if it had one.
pub const RECIPIENTS: u8 = b'o';
/// Run number: how much of it this node held when it became a [carrier](super::runs::carry). Alone: its last role.
pub const KEPT: u8 = b'y';
/// Run number: the end and the start of the bytes that are [known to be replicated](super::Store::was_replicated).
pub const REPLICATED: u8 = b'P';
/// A roster's number, and the demoted nodes that have [handed over](super::Store::handed_over) under it.
pub const HANDOVERS: u8 = b')';
/// Run number: before which offset this node takes no bytes from which retired nodes.
pub const PLEDGE: u8 = b'G';
/// The newest [`Transit`](super::Transit) that this node has signed.
pub const TRANSIT: u8 = b't';
/// Run number: what the team has given up of it, as a [`GivenUp`](rille_wire::GivenUp).
pub const GIVEN_UP: u8 = b'Z';
/// Run number and start of a hole that has been given up, until every teammate is past it.
pub const OUTCOME: u8 = b'M';
/// The first boot that inquired into a hole, since this disk last turned out to be behind.
pub const INQUIRING: u8 = b'Y';
/// Type number, key, a zero byte, origin: [`Current`], and for a bulk type its payload's [`Checksum`].
pub const CURRENT: u8 = b'L';
/// Type number, run number and start of an [early](super::early) value: its key and [`Current`].
pub const EARLY: u8 = b'_';
/// Run number and start of an own value, and of a record that it replaced: both. That is kept until a peer has the value.
pub const REPLACED: u8 = b'r';
/// Run number and start: the end of a superseded record that is yet to be voided, or of a value's second copy.
pub const STALE: u8 = b'S';
/// A number: a stretch of the wall clock, with its [lags](super::values) behind teammates' clocks.
pub const STRETCH: u8 = b'-';
/// Run number and start: the place of a copy whose room is a [loan](super::room::loans).
pub const LOAN: u8 = b'+';
/// Run number and start of a `latest` delta: its place, and that of its base.
pub const BASE: u8 = b'a';
/// Run number and start: the bytes of an own `all` record, as a [spare](super::deltas::spares).
pub const SPARE: u8 = b'&';
/// Run number and start: present if that record is superseded, and is kept only as a base.
pub const RELEASED: u8 = b'z';
/// Run number and start: until format 6, the place of a teammate's coded value that another node had deleted.
pub const DELETED: u8 = b'k';
/// Type number, origin, key: the highest version shown of a long-lived time-sensitive value.
pub const FLOOR: u8 = b'F';
/// Type number: present if a time-sensitive value may have been shown without a floor. Until when.
pub const INCOMPLETE: u8 = b'?';
/// Type number and a key's hash: the origins whose brief time-sensitive values of such keys have been shown.
/// Type number alone: the version up to which some may be missing.
pub const RIVALS: u8 = b'/';
/// Type number, a refined version and a key: the place of the own [coarse](super::values::coarse) value that has been copied.
pub const ORIGINAL: u8 = b':';
/// The disk's [incarnation](super::Store::incarnation), if it has had a fault. With a type number and an earlier
/// incarnation: where that `none` stream ended in the backup.
pub const INCARNATION: u8 = b'i';
/// The incarnation in which the disk has [heard the team](super::Store::has_heard_team), although its claims had not recovered.
pub const HEARD_TEAM: [u8; 2] = [INCARNATION, 0];
/// Present while the node has subscriptions, or waits for those of an earlier boot.
pub const SUBSCRIBED: u8 = b'j';
/// The budget that the log works to, with its [overdraft](super::room::overdraft).
pub const BUDGET: u8 = b'$';
/// What [`keep`](super::room::retention) needs: the ages of history, and the types that are [kept always](super::room::always).
pub const RETENTION: u8 = b'7';
/// Cursor name: its types and marks.
pub const CURSOR: u8 = b'U';
/// Present if an entry has been dropped that did not decode.
pub const UNDECODABLE: u8 = b'|';
/// A key of the claims state machine: its value.
pub const CLAIMS: u8 = b'C';

#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub format: u32,
    pub nodes: Vec<String>,
    pub me: NodeId,
}

#[derive(Serialize, Deserialize)]
pub struct StoredType {
    /// Stands for the name in other keys and values. Unlike a `TypeId`, it never changes.
    pub number: u16,
    pub policy: Policy,
    pub urgent: bool,
}

#[derive(Serialize, Deserialize)]
pub struct StoredRun {
    pub type_number: u16,
    pub origin: NodeId,
    pub boot: BootId,
    pub ancestry: Ancestry,
    pub pruned: u64,
    pub applied: u64,
}

/// Where the newest record of one key and origin is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Current {
    pub version: Version,
    pub run: RunNo,
    pub start: u64,
    pub end: u64,
}

/// Tells two values of one version apart. It is zero in entries that have yet to be given one, after an upgrade.
pub type Checksum = [u8; 2];

pub fn key(tag: u8, rest: &[u8]) -> Vec<u8> {
    [&[tag], rest].concat()
}

pub fn place_key(tag: u8, value: Current) -> Vec<u8> {
    [&[tag][..], &value.run.to_be_bytes(), &value.start.to_be_bytes()].concat()
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

/// What is left to read of a value.
pub struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    pub fn take<T: DeserializeOwned>(&mut self) -> Option<T> {
        let field;
        (field, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(field)
    }

    /// A field that an older format did not write has its default.
    pub fn take_later<T: DeserializeOwned + Default>(&mut self) -> Option<T> {
        if self.0.is_empty() { Some(T::default()) } else { self.take() }
    }

    /// One of each.
    pub fn take_extended<T: DeserializeOwned, U: DeserializeOwned + Default>(&mut self) -> Option<(T, U)> {
        Some((self.take()?, self.take_later()?))
    }
}

/// Reads an entry. One that does not decode, despite its checksum, counts as missing, and is noted as [damage](drop_undecodable).
pub fn decode<T>(
    log: &Log,
    (key, value): (&[u8], &[u8]),
    read: impl Fn(&mut Fields) -> Option<T>,
) -> Option<T> {
    let decoded = read(&mut Fields(value));
    if decoded.is_none() && log.note_undecodable(key) {
        tracing::warn!(key = %key.escape_ascii(), "an entry of the log's table does not decode, and counts as damage");
    }
    decoded
}

/// Deletes the entries that have been found not to decode since the start, and has the next start repair that.
pub fn drop_undecodable(log: &mut Log) {
    for key in log.take_undecodable() {
        log.delete(&key);
        log.put(&[UNDECODABLE], &[]);
    }
}

pub fn load_with<T>(log: &Log, key: &[u8], read: impl Fn(&mut Fields) -> Option<T>) -> Option<T> {
    decode(log, (key, log.get(key)?), read)
}

pub fn load<T: DeserializeOwned>(log: &Log, key: &[u8]) -> Option<T> {
    load_with(log, key, |fields| fields.take())
}

pub fn load_extended<T: DeserializeOwned, U: DeserializeOwned + Default>(
    log: &Log,
    key: &[u8],
) -> Option<(T, U)> {
    load_with(log, key, |fields| fields.take_extended())
}

/// The keys with this tag, without it, and their values.
pub fn load_tagged<T: DeserializeOwned>(log: &Log, tag: u8) -> impl Iterator<Item = (&[u8], T)> {
    let entries = log.entries_from(&[tag]).take_while(move |(key, _)| key.first() == Some(&tag));
    entries.filter_map(|entry| Some((&entry.0[1..], decode(log, entry, |fields| fields.take())?)))
}

pub fn save(log: &mut Log, key: &[u8], value: &impl Serialize) {
    log.put(key, &encode(value));
}

/// The entries with this tag, without it.
pub fn tagged(log: &Log, tag: u8) -> impl Iterator<Item = (&[u8], &[u8])> {
    tagged_from(log, tag, &[])
}

/// The same from the key `first` on.
pub fn tagged_from<'a>(
    log: &'a Log,
    tag: u8,
    first: &[u8],
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
    log.entries_from(&key(tag, first)).map_while(move |(key, value)| Some((key.strip_prefix(&[tag])?, value)))
}

pub fn delete_tagged(log: &mut Log, tag: u8) {
    let keys: Vec<_> = tagged(log, tag).map(|(rest, _)| key(tag, rest)).collect();
    keys.iter().for_each(|key| log.delete(key));
}

/// The keys, origins and [`CURRENT`] values of the type with this prefix, from the key `first` on.
pub fn values<'a>(
    log: &'a Log,
    prefix: [u8; 2],
    first: &str,
) -> impl Iterator<Item = (&'a str, NodeId, Current)> + use<'a> {
    checked_values(log, prefix, first).map(|(key, origin, (value, _))| (key, origin, value))
}

/// The same, with their checksums.
pub fn checked_values<'a>(
    log: &'a Log,
    [high, low]: [u8; 2],
    first: &str,
) -> impl Iterator<Item = (&'a str, NodeId, (Current, Checksum))> + use<'a> {
    let tag = [CURRENT, high, low];
    let entries = log.entries_from(&[&tag, first.as_bytes()].concat());
    entries.take_while(move |(entry, _)| entry.starts_with(&tag)).filter_map(move |(entry, value)| {
        let (key, [_, origin]) = entry.strip_prefix(&tag)?.split_last_chunk()?;
        Some((
            str::from_utf8(key).ok()?,
            NodeId(*origin),
            decode(log, (entry, value), |fields| fields.take_extended())?,
        ))
    })
}

//! Codes this node's time-sensitive records on other threads, while their commit runs.
//!
//! A record is coded once, by whichever thread asks first. So a driver that runs no [`Coders`] gets the same frames.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use rille_types::{FIRST_VERSION, Policy, Time, TypeDef, VERSIONS_PER_MS};
use rille_wire::codec::{Put, Take};
use rille_wire::{Coding, Record, RecordId};

use super::ancestors::MOST_PRINTS;
use super::written::Timing;
use super::{BootPrint, DiskId, EarlierBoots, MOST_BOOTS, coding};

/// Added to twice the length of an `all` record's key, if the boots that it names follow.
const HAS_BOOTS: u64 = 512;
/// Added too for an `all` record, if the id of its disk follows.
const HAS_DISK: u64 = 1024;
/// Added too for a survivor, if its [`Timing`] follows.
const HAS_TIMING: u64 = 2048;
/// Added too for each print of an `all` record.
const PER_PRINT: u64 = 4096;
/// Added to the count of those boots, for each kind of [`UnsentPast`].
const AFTER_LOST: u8 = 0x40;
const AFTER_UNDATED: u8 = 0x80;

/// Why the records just before one of a lasting stream may live, and not be in its feed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum UnsentPast {
    /// It may be the first after a disk fault.
    Lost,
    /// They are [undated](super::undated), and may live for this long after its birth.
    Undated(Duration),
}

/// What a stream's record says of those before it.
pub(super) type Past<'a> = (Option<&'a EarlierBoots>, Option<UnsentPast>, DiskId, &'a [BootPrint]);

/// One record, on its way from its plain bytes to the form in which it stands alone.
#[derive(Clone)]
pub struct Coder {
    pub plain: Bytes,
    coded: Arc<OnceLock<(Coding, Bytes)>>,
}

/// A record with what its plain bytes say about it.
pub(super) struct Whole {
    pub record: Record,
    /// The boots that an `all` record names.
    pub earlier: Option<EarlierBoots>,
    pub unsent: Option<UnsentPast>,
    pub disk: DiskId,
    /// Of the last boots before those that it names.
    pub prints: Vec<BootPrint>,
    /// The age that a survivor had when the feed's boot began.
    pub age_millis: u64,
    /// Whether a survivor is [doubted](super::doubts).
    pub is_doubted: bool,
    /// Whether its version may be ahead of its origin's clock.
    pub is_ahead: bool,
    /// Of a survivor that is a value, or has a loose date.
    pub timing: Option<Timing>,
}

/// The coding that the records of a commit need before they are sent. A driver may do it on other threads.
#[derive(Clone, Default)]
pub struct Coders(Vec<Coder>);

impl Coder {
    pub(super) fn new(def: &TypeDef, record: &Record, past: Past, is_ahead: bool) -> Self {
        Self::behind(Vec::new(), def, record, past, is_ahead, None)
    }

    /// For a record of an earlier boot, which was `age` old when this boot began.
    pub(super) fn of_survivor(
        def: &TypeDef,
        record: &Record,
        past: Past,
        (age, timing): (Duration, Option<Timing>),
        is_doubted: bool,
    ) -> Self {
        let mut head = [&[0][..], &record.id.boot.0].concat();
        head.put_varint(age.as_millis() as u64 * 2 + u64::from(is_doubted));
        Self::behind(head, def, record, past, true, timing)
    }

    fn behind(
        mut plain: Vec<u8>,
        def: &TypeDef,
        record: &Record,
        (earlier, unsent, disk, prints): Past,
        is_ahead: bool,
        timing: Option<Timing>,
    ) -> Self {
        plain.reserve(record.key.len() + record.payload.len() + 16);
        if def.policy == Policy::All {
            plain.put_varint(record.id.seq);
        }
        // Most versions have no counter. It comes last, where it shifts no payload against the base of its delta.
        // Nearly all have the bit of the first version, which would take a byte.
        let (millis, counter) =
            ((record.version ^ FIRST_VERSION) / VERSIONS_PER_MS, (record.version % VERSIONS_PER_MS) as u16);
        plain.put_varint(millis * 2 + u64::from(counter > 0));
        // A byte of its own would shift the payload against the base of its delta.
        let has_disk = def.policy == Policy::All && disk != DiskId::FIRST;
        let length = record.key.len() as u64 * 2
            + u64::from(is_ahead)
            + u64::from(has_disk) * HAS_DISK
            + u64::from(timing.is_some()) * HAS_TIMING
            + prints.len() as u64 * PER_PRINT;
        if def.policy == Policy::All
            && (unsent.is_some() || earlier.is_none_or(|earlier| !earlier.is_empty()))
        {
            // A count of 0 alone so stands for a record whose boots are not known.
            let earlier = earlier.map_or(&[][..], |earlier| earlier);
            plain.put_varint(length + HAS_BOOTS);
            match unsent {
                None => plain.push(earlier.len() as u8),
                Some(UnsentPast::Lost) => plain.push(earlier.len() as u8 + AFTER_LOST),
                Some(UnsentPast::Undated(life)) => {
                    plain.push(earlier.len() as u8 + AFTER_UNDATED);
                    plain.put_varint(life.as_millis() as u64);
                }
            }
            for (boot, last) in earlier {
                plain.extend(boot.0);
                plain.put_varint(*last);
            }
        } else {
            plain.put_varint(length);
        }
        if let Some(Timing { slack, is_on_wall }) = timing {
            plain.put_varint(slack.as_millis() as u64 * 2 + u64::from(is_on_wall));
        }
        if has_disk {
            plain.extend(disk.0.to_le_bytes());
        }
        plain.extend(prints.iter().flat_map(|print| print.0));
        plain.extend_from_slice(record.key.as_bytes());
        plain.extend_from_slice(&record.payload);
        if counter > 0 {
            plain.extend(counter.to_le_bytes());
        }
        let plain = Bytes::from(plain);
        let coded =
            if def.compress { OnceLock::new() } else { OnceLock::from((Coding::Plain, plain.clone())) };
        Self { plain, coded: Arc::new(coded) }
    }

    pub fn coded(&self) -> (Coding, Bytes) {
        self.coded.get_or_init(|| coding::alone(&self.plain)).clone()
    }
}

impl Whole {
    /// What any `plain` form of it has before and after the payload.
    pub fn around_payload(&self, plain: &[u8]) -> [Vec<u8>; 2] {
        let has_counter = !self.record.version.is_multiple_of(VERSIONS_PER_MS);
        let end = plain.len() - usize::from(has_counter) * size_of::<u16>();
        [plain[..end - self.record.payload.len()].to_vec(), plain[end..].to_vec()]
    }

    /// Reads the plain bytes of a record in the feed of `id`'s stream and boot.
    pub fn decode(bytes: &Bytes, id: RecordId, is_latest: bool, expires: Option<Time>) -> Option<Self> {
        let mut input = Take(bytes.strip_prefix(&[0]).unwrap_or(bytes));
        let is_survivor = input.0.len() < bytes.len();
        let (boot, age) = if is_survivor { (input.boot()?, input.varint()?) } else { (id.boot, 0) };
        let seq = if is_latest { None } else { Some(input.varint()?) };
        let (time, word) = (input.varint().filter(|time| time >> 54 == 0)?, input.varint()?);
        let mut version = (time / 2 * VERSIONS_PER_MS) ^ FIRST_VERSION;
        if time % 2 == 1 {
            let (rest, counter) = input.0.split_last_chunk()?;
            (input.0, version) = (rest, version + u64::from(u16::from_le_bytes(*counter)) % VERSIONS_PER_MS);
        }
        let (seq, length) = (seq.unwrap_or(version), word % HAS_BOOTS);
        let (mut earlier, mut unsent) = ((!is_latest).then(EarlierBoots::default), None);
        if word & HAS_BOOTS != 0 {
            let byte = input.byte()?;
            let count = Some(byte % AFTER_LOST).filter(|count| usize::from(*count) <= MOST_BOOTS)?;
            unsent = match byte - count {
                0 => None,
                AFTER_LOST => Some(UnsentPast::Lost),
                _ => Some(UnsentPast::Undated(Duration::from_millis(input.varint()?))),
            };
            let boots = (0..count).map(|_| input.boot().zip(input.varint())).collect::<Option<_>>()?;
            earlier = (byte > 0).then_some(boots);
        }
        let mut timing = (is_latest && is_survivor).then_some(Timing::UNKNOWN);
        if word & HAS_TIMING != 0 {
            let word = input.varint()?;
            timing = Some(Timing { slack: Duration::from_millis(word / 2), is_on_wall: word % 2 == 1 });
        }
        let disk = match word & HAS_DISK {
            0 => DiskId::FIRST,
            _ => DiskId(u16::from_le_bytes([input.byte()?, input.byte()?])),
        };
        let count = Some(word / PER_PRINT).filter(|count| *count <= MOST_PRINTS as u64)?;
        let prints = (0..count).map(|_| input.array().map(BootPrint)).collect::<Option<_>>()?;
        let key = str::from_utf8(input.bytes((length / 2).try_into().ok()?)?).ok()?.to_owned();
        let id = RecordId { boot, seq, ..id };
        let record = Record { id, key, version, payload: bytes.slice_ref(input.0), expires };
        (seq > 0).then_some(Self {
            record,
            earlier,
            unsent,
            disk,
            prints,
            age_millis: age / 2,
            is_doubted: age % 2 == 1,
            is_ahead: length % 2 == 1,
            timing,
        })
    }
}

impl Coders {
    /// The bytes that are yet to be coded.
    pub fn bytes(&self) -> usize {
        self.0.iter().filter(|coder| coder.coded.get().is_none()).map(|coder| coder.plain.len()).sum()
    }

    /// Returns once all are coded, by this thread or another.
    pub fn run(&self) {
        self.0.iter().for_each(|coder| drop(coder.coded()));
    }
}

impl FromIterator<Coder> for Coders {
    fn from_iter<I: IntoIterator<Item = Coder>>(coders: I) -> Self {
        Self(Vec::from_iter(coders))
    }
}

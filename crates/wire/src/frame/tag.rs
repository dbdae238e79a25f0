//! The kinds of items, and the tags that name them.
//!
//! An item's first byte is its tag. A kind with `n` flags has `2^n` tags in a row, and its flags are the distance from
//! the first. To add an item, give it a row below, among those of its part of the protocol.
//!
//! Tags from [`FIRST_SKIPPABLE`] on are followed by a length. A reader passes over such an item if it does not know the
//! tag, and over any bytes after the fields that it knows. So a later release can add an item there, or a field at an
//! item's end, and still run beside this one. Any other unknown tag makes the whole frame malformed.

/// Leaves 48 of the 256 tags to skippable items.
const FIRST_SKIPPABLE: u8 = 0xd0;

/// The flags of an item, from the lowest. Those that its kind does not have are clear.
pub type Flags = [bool; 4];

macro_rules! kinds {
    ($($name:ident = $first:literal, flags: $flags:literal;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum ItemKind { $($name = $first,)* }

        impl ItemKind {
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            /// How many tags it has.
            const fn tags(self) -> usize {
                match self { $(Self::$name => 1 << $flags,)* }
            }
        }
    };
}

kinds! {
    Echo = 0x00, flags: 4;
    Part = 0x10, flags: 4;
    Summary = 0x20, flags: 4;
    Mix = 0x30, flags: 4;

    // Links and the scheduler
    Table = 0x40, flags: 3;
    Clock = 0x70, flags: 3;
    Home = 0x48, flags: 0;
    Receipt = 0x4a, flags: 1;
    Surroundings = 0x54, flags: 0;
    SlotTable = 0x55, flags: 0;
    Idle = 0x56, flags: 1;
    Lag = 0x4c, flags: 0;
    Pause = 0x4d, flags: 0;
    Hearing = 0x4e, flags: 0;
    Speed = 0x4f, flags: 0;
    Direct = 0x50, flags: 2;
    Padding = 0x7e, flags: 0;
    Pipes = 0x7f, flags: 0;
    Rate = 0x49, flags: 0;
    Flood = 0x8e, flags: 0;
    Fanned = 0x5b, flags: 0;

    // Time-sensitive records
    Has = 0x58, flags: 1;
    Answer = 0x5a, flags: 0;
    Base = 0x5c, flags: 1;
    Withheld = 0x5e, flags: 0;
    More = 0x5f, flags: 0;
    Ask = 0x60, flags: 0;
    Unsure = 0x61, flags: 0;
    Report = 0x62, flags: 0;
    Expired = 0x63, flags: 0;
    Save = 0x64, flags: 0;
    Saved = 0x6e, flags: 1;
    Hole = 0x66, flags: 1;
    Date = 0x68, flags: 1;
    AskDate = 0x6a, flags: 0;
    Handover = 0x6b, flags: 0;
    ClockState = 0x65, flags: 0;
    Fate = 0x8c, flags: 1;
    Forward = 0x6c, flags: 1;
    Symbol = 0x7b, flags: 0;
    Parity = 0x7c, flags: 1;
    ParityRequest = 0x9e, flags: 1;

    // Runs
    Void = 0x78, flags: 1;
    Hearsay = 0xc0, flags: 4;
    GivenUp = 0x80, flags: 0;
    Dropped = 0x82, flags: 0;
    Unknown = 0x83, flags: 0;
    AskBoots = 0x84, flags: 0;
    Boots = 0x85, flags: 0;
    Rank = 0x7a, flags: 0;
    Full = 0x86, flags: 1;
    Prompt = 0x81, flags: 0;

    // Commands
    Handshake = 0x88, flags: 2;

    // Keys
    BothKeys = 0x8f, flags: 0;

    // Recovery
    Lack = 0x90, flags: 2;
    Recall = 0x94, flags: 0;
    History = 0x95, flags: 0;
    Handovers = 0x96, flags: 0;
    Query = 0x97, flags: 0;
    Transit = 0x98, flags: 0;
    Probe = 0x99, flags: 0;

    // Wants
    WantList = 0xa0, flags: 1;
    Place = 0xa2, flags: 1;

    // Values
    Digest = 0xa4, flags: 2;
    HoldAnswer = 0xa8, flags: 2;
    Standing = 0xac, flags: 1;
    HoldQuestion = 0xae, flags: 1;
    Listing = 0xb0, flags: 3;
    AskBucket = 0xb8, flags: 1;
    AskCopy = 0xba, flags: 0;
    AskLevel = 0xbb, flags: 0;
    Level = 0xbc, flags: 1;
    Deleted = 0xbe, flags: 0;
    AskEnded = 0xbf, flags: 0;
    Prefixed = 0x9a, flags: 1;
    PrefixDeleted = 0x9c, flags: 0;
    Gone = 0x9d, flags: 0;

    // Skippable
    Type = 0xd0, flags: 2;
    Introduction = 0xd4, flags: 1;
    Sighting = 0xd6, flags: 1;
    WallClock = 0xd8, flags: 1;
    Bulletin = 0xe0, flags: 1;
}

/// The kind of each tag. Kinds that overlap do not compile.
static KINDS: [Option<ItemKind>; 256] = {
    let (mut kinds, mut row) = ([None; 256], 0);
    while row < ItemKind::ALL.len() {
        let kind = ItemKind::ALL[row];
        let mut tag = kind as usize;
        while tag < kind as usize + kind.tags() {
            assert!(kinds[tag].is_none(), "two kinds of items share a tag");
            assert!(is_skippable(tag as u8) == is_skippable(kind as u8), "a kind is only partly skippable");
            kinds[tag] = Some(kind);
            tag += 1;
        }
        row += 1;
    }
    kinds
};

pub const fn is_skippable(tag: u8) -> bool {
    tag >= FIRST_SKIPPABLE
}

impl ItemKind {
    /// The tag of an item with these flags.
    pub fn tag(self, flags: &[bool]) -> u8 {
        self.numbered(flags.iter().rfold(0, |number, &flag| number << 1 | u8::from(flag)))
    }

    /// The tag of an item whose flags hold a number.
    pub fn numbered(self, number: u8) -> u8 {
        assert!(usize::from(number) < self.tags(), "{self:?} has too few flags");
        self as u8 + number
    }

    /// The kind that `tag` names, and its flags as a number.
    pub fn of(tag: u8) -> Option<(Self, u8)> {
        KINDS[usize::from(tag)].map(|kind| (kind, tag - kind as u8))
    }
}

pub fn flags(number: u8) -> Flags {
    [0, 1, 2, 3].map(|bit| number >> bit & 1 == 1)
}

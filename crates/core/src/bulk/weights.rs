//! What a byte of each type is worth to one listener.
//!
//! Classes are far enough apart to be strict. Within one, a type counts for more if it has a higher priority, or if it
//! takes little of the air. So a heavy type neither holds up a light one nor starves one of a lower priority.

use rille_types::TypeId;

use crate::schema::Schema;
use crate::tempo::Class;

/// How much more a type is worth than the next lower priority of its class. Strict priority would forgo most mixes.
const PRIORITY_STEP: f32 = 1.5;
/// Priorities beyond this many count as the highest, so that no class reaches the next.
const PRIORITY_STEPS: usize = 7;

/// A type's worth follows this power of how many times less air it takes than the heaviest of its class.
const LIGHTNESS_POWER: f32 = 0.4;
const MOST_LIGHTNESS: f32 = 5.0;
/// The types' shares of the air are taken over about this many frames.
const MEMORY_FRAMES: usize = 2000;

pub struct Weights {
    types: Vec<TypeWeight>,
    frame_bytes: f32,
}

struct TypeWeight {
    class: Class,
    /// What its class and priority make it worth.
    declared: f32,
    /// The frames that it has lately filled.
    aired: f32,
    weight: f32,
}

impl Weights {
    pub fn new(schema: &Schema, frame_bytes: usize) -> Self {
        let weigh = |kind| {
            let declared = declared(schema, kind);
            TypeWeight { class: Class::of(schema, kind), declared, aired: 0.0, weight: declared }
        };
        Self { types: schema.ids().map(weigh).collect(), frame_bytes: frame_bytes as f32 }
    }

    pub fn of(&self, kind: TypeId) -> f32 {
        self.types[kind.index()].weight
    }

    /// Notes bytes that this node has sent or heard.
    pub fn note_aired(&mut self, kind: TypeId, bytes: u64) {
        self.types[kind.index()].aired += bytes as f32 / self.frame_bytes;
    }

    /// Works the weights out again from what has been noted.
    pub fn update(&mut self) {
        let kept = (MEMORY_FRAMES as f32 / self.types.iter().map(|kind| kind.aired).sum::<f32>()).min(1.0);
        self.types.iter_mut().for_each(|kind| kind.aired *= kept);
        for class in [Class::MissionCritical, Class::Key] {
            let members = self.types.iter().filter(|kind| kind.class == class);
            let Some(&TypeWeight { declared, aired, .. }) =
                members.max_by(|a, b| a.aired.total_cmp(&b.aired))
            else {
                continue;
            };
            for kind in self.types.iter_mut().filter(|kind| kind.class == class) {
                let lightness =
                    ((aired + 1.0) / (kind.aired + 1.0)).powf(LIGHTNESS_POWER).min(MOST_LIGHTNESS);
                // A higher priority is usually given because the type is light, so the two do not multiply.
                kind.weight = kind.declared.max(kind.declared.min(declared) * lightness);
            }
        }
    }
}

fn declared(schema: &Schema, kind: TypeId) -> f32 {
    let class = Class::of(schema, kind);
    let peers = schema.ids().filter(|other| schema.is_bulk(*other) && Class::of(schema, *other) == class);
    let mut lower: Vec<_> =
        peers.map(|other| schema[other].priority).filter(|p| *p < schema[kind].priority).collect();
    lower.sort_unstable();
    lower.dedup();
    let base = match class {
        Class::Claims => 1e8,
        Class::MissionCritical => 1e4,
        Class::Key => 1.0,
    };
    base * PRIORITY_STEP.powi(lower.len().min(PRIORITY_STEPS) as i32)
}

//! What a byte of each type is worth to one listener.
//!
//! Classes are far enough apart to be strict. Within one, a type counts for more if it has a higher priority, or if it
//! is *light*: it takes little of the air, and has little waiting. So a heavy type holds up no light one, whatever their
//! priorities.

use rille_types::TypeId;
use rille_wire::intervals::Class;
use rille_wire::schema::Schema;

/// How much more a type is worth than the next lower priority of its class. Strict priority would forgo most mixes.
const PRIORITY_STEP: f32 = 1.5;
/// Priorities beyond this many count as the highest, so that no class reaches the next.
const PRIORITY_STEPS: usize = 7;

/// A type's worth follows this power of how many times lighter it is than the heaviest of its class.
const LIGHTNESS_POWER: f32 = 0.4;
const MOST_LIGHTNESS: f32 = 5.0;
/// The types' shares of the air are taken over about this many frames.
const MEMORY_FRAMES: f32 = 2000.0;

pub struct Weights {
    types: Vec<TypeWeight>,
    frame_bytes: f32,
}

#[derive(Clone, Copy)]
struct TypeWeight {
    id: TypeId,
    class: Class,
    /// What its class and priority make it worth.
    declared: f32,
    /// The frames that it has lately filled.
    aired: f32,
    /// Those, and the frames that its backlog would fill.
    load: f32,
    weight: f32,
}

impl Weights {
    pub fn new(schema: &Schema, frame_bytes: usize) -> Self {
        let weigh = |id| {
            let declared = declared(schema, id);
            TypeWeight { id, class: Class::of(schema, id), declared, aired: 0.0, load: 1.0, weight: declared }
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

    /// Works the weights out again. `waiting`: the bytes of a type that a neighbour typically lacks.
    pub fn update(&mut self, waiting: impl Fn(TypeId) -> u64) {
        let kept = (MEMORY_FRAMES / self.types.iter().map(|kind| kind.aired).sum::<f32>()).min(1.0);
        for kind in &mut self.types {
            kind.aired *= kept;
            kind.load = 1.0 + kind.aired + waiting(kind.id) as f32 / self.frame_bytes;
        }
        for class in [Class::MissionCritical, Class::Key] {
            let members = self.types.iter().filter(|kind| kind.class == class);
            let Some(&heaviest) = members.max_by(|a, b| a.aired.total_cmp(&b.aired)) else { continue };
            for kind in self.types.iter_mut().filter(|kind| kind.class == class) {
                // A higher priority gets what an equal one would, or its own step. Both at once would forgo most mixes.
                let as_equal = kind.declared.min(heaviest.declared) * kind.lightness(&heaviest);
                kind.weight = kind.declared.max(as_equal);
            }
        }
    }
}

impl TypeWeight {
    /// How much more it counts for beside the `heaviest` type of its class.
    fn lightness(&self, heaviest: &Self) -> f32 {
        // By the air alone a starved type would pass for light, and by the load alone any type that keeps up.
        let ratio = ((heaviest.aired + 1.0) / (self.aired + 1.0)).min(heaviest.load / self.load);
        ratio.powf(LIGHTNESS_POWER).clamp(1.0, MOST_LIGHTNESS)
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

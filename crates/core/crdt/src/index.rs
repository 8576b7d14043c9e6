//! The index that a replica stores beside a large key, so that no count or rank has to read the key whole.
//!
//! It is local, and never replicated. The data types say what goes in it, and the replica only keeps it sorted.

use std::ops::{ControlFlow, Range};

use smallvec::SmallVec;

use crate::{Blob, Unit, Vector};

/// How many tallies an index has.
pub const TALLIES: usize = u16::BITS as usize;

/// What one unit adds to its key's index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Derived {
    /// A bit for each tally that counts it.
    pub tallies: u16,
    /// Byte strings that no other unit of the key gives.
    pub entries: SmallVec<[Blob; 2]>,
}

/// Works out what a unit adds. Numbering a pending dot must not change the result, and a unit without parts adds nothing.
pub type Derive = fn(&Unit) -> Derived;

/// The sum of what all units of one key add.
pub trait Index {
    /// How many units have this bit.
    fn tally(&self, bit: usize) -> usize;

    /// The highest numbered dot of each actor that the key has held since it got its index.
    fn writers(&self) -> Vector;

    /// Whether the present command has changed the key, so that it may hold pending dots as well.
    fn is_changed(&self) -> bool;

    /// How many entries sort before these bytes.
    fn rank(&mut self, entry: &[u8]) -> usize;

    /// Visits the entries with these ranks in order, as far as there are any, until the visitor breaks.
    fn entries(&mut self, ranks: Range<usize>, visit: &mut dyn FnMut(&[u8]) -> ControlFlow<()>);
}

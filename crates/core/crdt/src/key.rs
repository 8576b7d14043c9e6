//! The boundary between the data types and the replica: one locked key, as a command sees it.

use std::any::Any;
use std::ops::ControlFlow;

use crate::{Actor, Blob, Closings, Dot, Index, Unit, Vector, Version};

/// The length of a name from [`Key::fresh_name`].
pub const NAME_BYTES: usize = 16;

/// The length of the longest key that can be made.
pub const KEY_BYTES_MAX: usize = 64 << 10;

/// A small write to one key, which starts at a unit's name and returns where the next starts. The first name is empty.
pub type Step = fn(&mut dyn Key, &[u8]) -> Option<Blob>;

/// One key, locked for one command or transaction.
///
/// A command cannot take a write back, so it checks its input before its first. Only the replica can: a write or a
/// [`Key::take_room`] that it has no memory for unwinds the command's stack, and all its keys are restored.
///
/// Reads see the command's own writes, whose versions carry a pending dot until the commit numbers them.
pub trait Key {
    /// The unit with this name, unless it has no parts.
    fn unit(&mut self, name: &[u8]) -> Option<&Unit>;

    /// Visits the units whose names are at or after `from`, in order, until the visitor breaks.
    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>);

    /// Replaces all versions of one item by a new one. `time_ms` is [`Key::hybrid_time_ms`], or 0.
    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob);

    /// Removes those versions of one item that `keep` refuses.
    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool);

    /// Removes all versions of one item.
    fn remove(&mut self, unit: &[u8], part: &[u8]) {
        self.retain(unit, part, &|_| false);
    }

    /// Removes every item, at the cost of one record however many there are, and drops the memo.
    fn clear(&mut self);

    /// Gives the pending versions a dot of their own, and returns it. Later changes get a later one, as a next command's would.
    ///
    /// All of them are still saved and sent together or not at all. It may unwind the command, to be tried again.
    fn number_pending(&mut self) -> Dot;

    /// Unwinds the command if one of the items that it needs, by their units and parts, has a
    /// [stand-in](Version::stand_in). Nothing else keeps it from taking one for a value.
    fn refuse_lost(&mut self, is_needed: &dyn Fn(&[u8], &[u8]) -> bool);

    /// What the data types keep beside this key while it is cached.
    fn memo(&mut self) -> &mut Option<Box<dyn Memo>>;

    /// The stored index, which a key gains as it grows large.
    fn index(&mut self) -> Option<&mut dyn Index> {
        None
    }

    /// Reads a large key whole to give it an index, if it has none: it was salvaged, or stored before indexes were.
    fn ensure_index(&mut self) {}

    /// Says that these units are about to be used, so that a large key can wait for their memory all at once.
    fn prefetch(&mut self, _names: &mut dyn Iterator<Item = Blob>) {}

    /// Says that the key will not be used for a while, so that one of many need not stay in memory meanwhile.
    fn rest(&mut self) {}

    /// Says that the command holds so many more things of this size until it ends, as in a reply that it gathers.
    fn take_room(&mut self, _count: usize, _bytes: usize) {}

    /// Says whether the command is deleting this key. It is given the room that this takes, even if there is none.
    fn set_deleting(&mut self, _is_deleting: bool) {}

    /// Whether the command's deletions may change so many more items, with these bytes of names and payloads in all.
    fn has_room_to_delete(&self, _count: usize, _bytes: usize) -> bool {
        true
    }

    /// Has the command undone at its end, to be tried again after these steps. Returns false if that cannot be done.
    fn put_off(&mut self, _step: Step) -> bool {
        false
    }

    /// The actor that writes.
    fn actor(&self) -> Actor;

    /// The latest collection round that the cell has heard of for this key.
    fn round(&mut self) -> u64;

    /// The rounds that have closed over this key.
    fn closings(&mut self) -> Closings {
        Closings::default()
    }

    /// What the cell has seen of all of this key, its own committed writes included.
    fn seen(&mut self) -> Vector;

    /// The time for a new assignment: never behind the cell's clock, nor behind times that it has adopted.
    fn hybrid_time_ms(&mut self) -> u64;

    /// The clock that deadlines are set and judged by, in milliseconds since 1970.
    fn clock_ms(&self) -> u64;

    /// Says that the command has counted this deadline from that clock, so that it is as wrong as the clock is.
    fn note_counted(&mut self, _deadline_ms: u64) {}

    /// The last deadline that was noted so, while the cell is unsure of its clock.
    fn counted_ms(&self) -> Option<u64> {
        None
    }

    /// Whether the cell may store what that protocol has brought.
    fn allows(&self, protocol: u8) -> bool;

    /// A name that no other call returns, at any cell: the actor, then a rising count, both big-endian.
    fn fresh_name(&mut self) -> [u8; NAME_BYTES];
}

/// Something derived from a key's units, such as a count or a rank order. It is never stored or replicated.
///
/// The replica brackets every change to a unit, by a command or a merge, with these two calls, or else drops the
/// memo. A unit that does not exist on one side of the change is passed with no parts. Numbering a pending dot is
/// not a change.
pub trait Memo: Any + Send {
    /// The unit is about to change from this state.
    fn before_change(&mut self, unit: &Unit);

    /// The unit has changed to this state.
    fn after_change(&mut self, unit: &Unit);

    /// About how much memory it takes.
    fn memory_bytes(&self) -> usize;
}

//! Tells a bulk writer from other clients while the store is behind, so that it cannot have their writes refused.

use cellmesh_replica::Replica;

/// About what a write leaves for the store beside its arguments.
const WRITE_BYTES: usize = 256;

/// What one connection has written since it last found that the store was keeping up.
#[derive(Default)]
pub(super) struct Bulk(usize);

impl Bulk {
    #[inline]
    pub fn note_write(&mut self, args: &[&[u8]], replica: &Replica) {
        let bytes = || WRITE_BYTES + args.iter().map(|arg| arg.len()).sum::<usize>();
        self.0 = if replica.is_store_behind() { self.0 + bytes() } else { 0 };
    }

    /// Whether its next write must leave what room there is to others.
    #[inline]
    pub fn must_yield(&self, replica: &Replica) -> bool {
        replica.is_on_last_reserve() && self.0 > replica.share_of_reserve()
    }

    /// Its write has found the replica busy.
    pub fn ask_for_room(&self, replica: &Replica) {
        if self.0 <= replica.share_of_reserve() {
            replica.open_last_reserve();
        }
    }
}

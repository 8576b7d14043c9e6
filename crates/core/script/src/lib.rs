//! Runs Lua 5.1 scripts as Redis does. A script reaches nothing but its [`Host`], and leaves nothing behind for the next.

mod bit;
mod cjson;
mod cmsgpack;
mod engine;
mod guard;
mod packing;
mod patterns;
mod random;
mod replies;
mod shebang;

use cellmesh_resp::Reply;
pub use engine::{check, run};
pub use shebang::is_read_only;

/// What one script may allocate.
pub const MEMORY_BYTES_MAX: usize = 64 << 20;

/// The cell around a script.
pub trait Host {
    /// Runs a command. With no reply, the script ends at once.
    fn call(&mut self, args: &[&[u8]]) -> Option<Reply>;

    /// It is asked every few dozen microseconds, and ends the script at once.
    fn is_out_of_time(&mut self) -> bool;

    /// What `math.random` starts from.
    fn seed(&self) -> u64;
}

/// Why a script was ended. It cannot catch that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// The host has said so.
    ByHost,
    /// It needed more than [`MEMORY_BYTES_MAX`].
    OutOfMemory,
}

/// The name by which clients call a script.
pub fn digest(source: &[u8]) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA1_FOR_LEGACY_USE_ONLY, source))
}

/// Bounds what is built from a script's tables outside of Lua's memory. A small table can hold another one many times.
struct Budget(usize);

impl Budget {
    const DEPTH_MAX: usize = 32;

    fn new() -> Self {
        Self(MEMORY_BYTES_MAX)
    }

    /// Pays for a value at this depth.
    fn spend(&mut self, value: &mlua::Value, depth: usize) -> mlua::Result<()> {
        let bytes = size_of::<Reply>() + value.as_string().map_or(0, |text| text.as_bytes().len());
        self.0 = self.0.checked_sub(bytes).ok_or_else(|| mlua::Error::MemoryError("not enough memory".into()))?;
        if depth > Self::DEPTH_MAX { Err(mlua::Error::runtime("tables are nested too deeply")) } else { Ok(()) }
    }
}

/// A table's length if its keys are all whole numbers from 1 on, and how many keys it has.
fn shape(table: &mlua::Table) -> mlua::Result<(Option<usize>, usize)> {
    let (mut length, mut count) = (Some(0), 0);
    table.for_each(|key: mlua::Value, _: mlua::Value| {
        length = length.zip(key.as_usize().filter(|index| *index > 0)).map(|(length, index)| index.max(length));
        count += 1;
        Ok(())
    })?;
    Ok((length, count))
}

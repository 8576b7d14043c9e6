//! Runs Lua 5.1 scripts as Redis does. A script reaches nothing but its [`Host`], and leaves nothing behind for the next.

mod bit;
mod cjson;
mod cmsgpack;
mod compiler;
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

/// The most that a host should let one script allocate.
pub const MEMORY_BYTES_MAX: usize = 64 << 20;
/// Rust can hold 8,000 of Lua's values at a time, and `mlua` panics at one more.
const VALUES_MAX: usize = 7000;
const DECODED_DEPTH_MAX: usize = 256;

/// The cell around a script.
pub trait Host {
    /// Runs a command. With no reply, the script ends at once.
    fn call(&mut self, args: &[&[u8]]) -> Option<Reply>;

    /// It is asked every few dozen microseconds, and ends the script at once.
    fn is_out_of_time(&mut self) -> bool;

    /// Asks to allocate so many bytes in all, and returns how many the script may. That never falls.
    fn ask_for_memory(&mut self, bytes: usize) -> usize;

    /// What `math.random` starts from.
    fn seed(&self) -> u64;
}

/// Why a script was ended. It cannot catch that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// The host has said so.
    ByHost,
    /// It needed more memory than the host had given.
    OutOfMemory,
}

/// The name by which clients call a script.
pub fn digest(source: &[u8]) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA1_FOR_LEGACY_USE_ONLY, source))
}

fn check_count(value_count: usize) -> mlua::Result<()> {
    if value_count > VALUES_MAX { Err(mlua::Error::runtime("too many values at once")) } else { Ok(()) }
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

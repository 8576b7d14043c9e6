//! Ends a script whose time is up, between its instructions and inside native functions, and bounds what those build.

use mlua::{Error, Function, HookTriggers, Lua, Result, Value, VmState};

use crate::MEMORY_BYTES_MAX;

/// A state that has grown beyond this, with compiled scripts or garbage, is replaced.
pub(crate) const KEPT_BYTES_MAX: usize = 4 << 20;

/// One instruction can go over all of a script's memory. So with more than these bytes, the time is looked at more often.
const INSTRUCTIONS_PER_LOOK: [(usize, u32); 3] = [(16 << 20, 8), (4 << 20, 24), (0, 100)];
const VALUES_PER_LOOK: usize = 256;
/// Even an empty table may have millions of places to go over.
const VALUES_PER_TABLE: usize = 32;

/// Fails once the running script must end.
pub(crate) struct Guard(pub Function);

/// The number of instructions between two looks.
struct Pace(u32);

/// What the running script may allocate.
struct Room(usize);

pub(crate) fn room_bytes(lua: &Lua) -> usize {
    lua.app_data_ref::<Room>().map_or(MEMORY_BYTES_MAX, |room| room.0)
}

pub(crate) fn set_room(lua: &Lua, bytes: usize) -> Result<()> {
    lua.set_app_data(Room(bytes));
    lua.set_memory_limit(bytes + KEPT_BYTES_MAX).map(drop)
}

pub(crate) fn check_time(lua: &Lua) -> Result<()> {
    set_pace(lua)?;
    lua.app_data_ref::<Guard>().map(|guard| guard.0.clone()).map_or(Ok(()), |guard| guard.call(()))
}

/// Has the time looked at as often as the memory in use calls for.
pub(crate) fn set_pace(lua: &Lua) -> Result<()> {
    let used = lua.used_memory();
    let count = INSTRUCTIONS_PER_LOOK.iter().find(|(bytes, _)| used >= *bytes).map_or(1, |(_, count)| *count);
    if lua.app_data_ref::<Pace>().is_some_and(|pace| pace.0 == count) {
        return Ok(());
    }
    lua.set_app_data(Pace(count));
    lua.set_global_hook(HookTriggers::new().every_nth_instruction(count), |lua, _| {
        check_time(lua).map(|()| VmState::Continue)
    })
}

/// Bounds a walk over a script's values, and what it builds outside of Lua's memory. A small table can hold another one many times.
pub(crate) struct Budget<'a> {
    pub lua: &'a Lua,
    bytes_left: usize,
    value_count: usize,
}

impl<'a> Budget<'a> {
    const DEPTH_MAX: usize = 32;

    pub fn new(lua: &'a Lua) -> Self {
        Self { lua, bytes_left: room_bytes(lua), value_count: 0 }
    }

    /// Pays for a value at this depth.
    pub fn spend(&mut self, value: &Value, depth: usize) -> Result<()> {
        self.count_values(if value.is_table() { VALUES_PER_TABLE } else { 1 })?;
        self.spend_bytes(
            size_of::<cellmesh_resp::Reply>() + value.as_string().map_or(0, |text| text.as_bytes().len()),
        )?;
        if depth > Self::DEPTH_MAX { Err(Error::runtime("tables are nested too deeply")) } else { Ok(()) }
    }

    pub fn spend_bytes(&mut self, bytes: usize) -> Result<()> {
        self.bytes_left =
            self.bytes_left.checked_sub(bytes).ok_or_else(|| Error::MemoryError("not enough memory".into()))?;
        Ok(())
    }

    /// Pays for the time of a value whose memory is Lua's.
    pub fn count_value(&mut self) -> Result<()> {
        self.count_values(1)
    }

    fn count_values(&mut self, count: usize) -> Result<()> {
        self.value_count = (self.value_count + count) % VALUES_PER_LOOK;
        if self.value_count < count { check_time(self.lua) } else { Ok(()) }
    }
}

//! Lets native functions see that a script's time is up.

use mlua::{Function, Lua};

/// Fails once the running script must end.
pub(crate) struct Guard(pub Function);

pub(crate) fn check_time(lua: &Lua) -> mlua::Result<()> {
    lua.app_data_ref::<Guard>().map(|guard| guard.0.clone()).map_or(Ok(()), |guard| guard.call(()))
}

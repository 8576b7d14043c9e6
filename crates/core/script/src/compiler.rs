//! Feeds a text to Lua's compiler in pieces. Some texts would take it minutes, and it can be stopped only between two pieces.

use std::time::Duration;

use mlua::{Error, Function, Lua, Result, Value};
use rustix::time::{ClockId, clock_gettime};

const PIECE_BYTES: usize = 256;
/// In processor time, so that a busy machine refuses no text that an idle one takes.
const TIME_MAX: Duration = Duration::from_secs(1);

pub(crate) fn compile(lua: &Lua, name: &str, text: &[u8]) -> Result<Function> {
    let ends_at = thread_time() + TIME_MAX;
    // After a space nothing passes for bytecode, which could break out of the sandbox.
    let mut pieces = [&b" "[..]].into_iter().chain(text.chunks(PIECE_BYTES));
    let load: Function = lua.globals().get("load")?;
    let outcome = lua.scope(|scope| {
        let read = scope.create_function_mut(|lua, ()| {
            if thread_time() > ends_at {
                return Err(Error::runtime(format!("it takes over {TIME_MAX:?} to compile; pass data as arguments")));
            }
            pieces.next().map(|piece| lua.create_string(piece)).transpose()
        })?;
        load.call::<(Option<Function>, Value)>((read, name))
    })?;
    match outcome {
        (Some(script), _) => Ok(script),
        (None, Value::Error(error)) => Err(*error),
        (None, complaint) => {
            Err(Error::runtime(complaint.as_string().map(|it| it.to_string_lossy()).unwrap_or_default()))
        }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

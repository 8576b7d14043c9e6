//! One Lua state for each thread, with the scripts that it has compiled.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use cellmesh_resp::{Protocol, Reply};
use mlua::{Error, Function, Lua, LuaOptions, LuaString, RegistryKey, StdLib, Table, Value};

use crate::guard::{Guard, KEPT_BYTES_MAX, check_time, room_bytes, set_pace, set_room};
use crate::{
    Halt, Host, MEMORY_BYTES_MAX, bit, cjson, cmsgpack, compiler, digest, packing, patterns, random, replies, shebang,
};

const CHUNK_NAME: &str = "@user_script";
const ERROR_BYTES_MAX: usize = 64 << 10;

thread_local! {
    static ENGINE: Cell<Option<Engine>> = const { Cell::new(None) };
}

/// A source, and its function. Rust could not hold [so many](crate::VALUES_MAX) of those itself.
type Compiled = (Box<[u8]>, RegistryKey);

struct Engine {
    lua: Lua,
    /// What scripts see as their globals.
    environment: Table,
    /// The `run` of `sandbox.lua`.
    runner: Function,
    /// By the length and the text of their sources.
    compiled: BTreeMap<usize, Vec<Compiled>>,
    source_bytes: usize,
    is_spoiled: bool,
}

/// Refuses a script that does not compile.
pub fn check(source: &[u8]) -> Result<(), Reply> {
    with_engine(|engine| engine.compile(source).map(drop))
}

/// Runs a script. One that fails by itself gives an error reply.
pub fn run(source: &[u8], keys: &[&[u8]], args: &[&[u8]], host: &mut dyn Host) -> Result<Reply, Halt> {
    with_engine(|engine| match engine.compile(source) {
        Ok(script) => engine.run((source, script), [keys, args], host).inspect_err(|_| engine.is_spoiled = true),
        Err(reply) => Ok(reply),
    })
}

fn with_engine<T>(work: impl FnOnce(&mut Engine) -> T) -> T {
    let mut engine = ENGINE.take().unwrap_or_else(|| Engine::new().expect("the sandbox is a valid program"));
    let result = work(&mut engine);
    let is_kept = !engine.is_spoiled && engine.lua.used_memory() + engine.source_bytes < KEPT_BYTES_MAX;
    ENGINE.set(is_kept.then_some(engine));
    result
}

/// What a function in Rust has failed with.
fn cause(error: &Error) -> &Error {
    if let Error::CallbackError { cause: inner, .. } = error { cause(inner) } else { error }
}

fn text_of(error: &Error) -> String {
    match cause(error) {
        Error::RuntimeError(text) | Error::SyntaxError { message: text, .. } => text.clone(),
        Error::MemoryError(_) => "not enough memory".into(),
        other => other.to_string(),
    }
}

impl Engine {
    fn new() -> mlua::Result<Self> {
        let libraries = StdLib::TABLE | StdLib::STRING | StdLib::MATH;
        let lua = Lua::new_with(libraries, LuaOptions::new().catch_rust_panics(false))?;
        let native = lua.create_table()?;
        native.set("bit", bit::library(&lua)?)?;
        native.set("cjson", cjson::library(&lua)?)?;
        native.set("cmsgpack", cmsgpack::library(&lua)?)?;
        native.set("struct", packing::library(&lua)?)?;
        native.set("find", lua.create_function(patterns::find)?)?;
        native.set("random", lua.create_function(random::draw)?)?;
        native.set("randomseed", lua.create_function(random::seed)?)?;
        native.set(
            "sha1hex",
            lua.create_function(|lua, text: LuaString| check_time(lua).map(|()| digest(&text.as_bytes())))?,
        )?;
        native.set("check_time", lua.create_function(|lua, ()| check_time(lua))?)?;
        native.set("describe", lua.create_function(|_, error: Error| Ok(text_of(&error)))?)?;
        let (environment, runner) = lua.load(include_str!("sandbox.lua")).set_name("=sandbox").call(native)?;
        // Lua's compiler does not keep the collector from freeing this name.
        lua.set_named_registry_value(CHUNK_NAME, true)?;
        set_room(&lua, MEMORY_BYTES_MAX)?;
        Ok(Self { lua, environment, runner, compiled: BTreeMap::new(), source_bytes: 0, is_spoiled: false })
    }

    fn compile(&mut self, source: &[u8]) -> Result<Function, Reply> {
        let complaint = |error| Reply::error(format!("ERR Error compiling script (new function): {}", text_of(&error)));
        if let Some((_, script)) = self.compiled.get(&source.len()).into_iter().flatten().find(|it| *it.0 == *source) {
            return self.lua.registry_value(script).map_err(complaint);
        }
        let (_, body) = shebang::split(source)?;
        let script = compiler::compile(&self.lua, CHUNK_NAME, body).map_err(complaint)?;
        script.set_environment(self.environment.clone()).map_err(complaint)?;
        let peers = self.compiled.entry(source.len()).or_default();
        peers.push((source.into(), self.lua.create_registry_value(&script).map_err(complaint)?));
        self.source_bytes += source.len() * peers.len();
        Ok(script)
    }

    fn run(
        &mut self,
        (source, script): (&[u8], Function),
        lists: [&[&[u8]]; 2],
        host: &mut dyn Host,
    ) -> Result<Reply, Halt> {
        let lua = &self.lua;
        lua.set_app_data(random::Generator(host.seed()));
        let host = RefCell::new(host);
        let halt = Cell::new(None);
        let end = |cause| {
            halt.set(halt.get().or(Some(cause)));
            Error::runtime("the script was ended")
        };
        let failed_line = Cell::new(None);
        let outcome = lua.scope(|scope| {
            let guard = scope.create_function(|lua, is_out_of_memory: bool| match is_out_of_memory {
                true => Err(end(Halt::OutOfMemory)),
                false if halt.get().is_some() || host.borrow_mut().is_out_of_time() => Err(end(Halt::ByHost)),
                false => {
                    let bytes = room_bytes(lua);
                    let is_tight = 2 * lua.used_memory() > bytes + KEPT_BYTES_MAX;
                    let given_bytes = host.borrow_mut().ask_for_memory(if is_tight { 2 * bytes } else { bytes });
                    if given_bytes > bytes { set_room(lua, given_bytes) } else { Ok(()) }
                }
            })?;
            let invoke = scope.create_function(|lua, (is_resp3, count, args): (bool, usize, Table)| {
                let reply = replies::with_arguments(lua, (count, args), |args| host.borrow_mut().call(args))?;
                let reply = reply.ok_or_else(|| end(Halt::ByHost))?;
                failed_line.set(reply.is_error().then(|| current_line(lua)).flatten());
                replies::to_lua(lua, &reply, if is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 })
            })?;
            set_room(lua, host.borrow_mut().ask_for_memory(0))?;
            lua.set_app_data(Guard(guard.clone()));
            set_pace(lua)?;
            let [keys, args] = lists.map(|list| replies::strings_to_lua(lua, list));
            let (has_returned, value, is_resp3, is_clean): (bool, Value, bool, bool) =
                self.runner.call((script, invoke, guard, keys?, args?))?;
            self.is_spoiled = !is_clean;
            match has_returned {
                true => replies::from_lua(lua, &value, is_resp3),
                false => Ok(failure(&value, source, failed_line.get())),
            }
        });
        lua.remove_app_data::<Guard>();
        // The next text is compiled before its host is asked.
        self.is_spoiled |= set_room(lua, MEMORY_BYTES_MAX).is_err();
        match (halt.get(), outcome) {
            (Some(halt), _) => Err(halt),
            (None, Ok(reply)) => Ok(reply),
            (None, Err(error)) if matches!(cause(&error), Error::MemoryError(_)) => Err(Halt::OutOfMemory),
            (None, Err(error)) => Ok(Reply::error(format!("ERR {}", text_of(&error)))),
        }
    }
}

fn current_line(lua: &Lua) -> Option<usize> {
    let line = |frame: &mlua::debug::Debug| {
        frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
    };
    (1..).map_while(|level| lua.inspect_stack(level, line)).flatten().next()
}

/// The reply of a script that has raised this value, perhaps for a command that failed on that line.
fn failure(value: &Value, source: &[u8], failed_line: Option<usize>) -> Reply {
    let start = |text: &LuaString| {
        let bytes = text.as_bytes();
        String::from_utf8_lossy(&bytes[..bytes.len().min(ERROR_BYTES_MAX)]).into_owned()
    };
    let text = match value {
        Value::Table(table) => table.raw_get("err").map_or("ERR unknown error".into(), |it: LuaString| start(&it)),
        Value::String(text) => format!("ERR {}", start(text)),
        other => format!("ERR {}", other.to_string().unwrap_or_default()),
    };
    let named_line = || text.split_once("user_script:")?.1.split(':').next()?.parse().ok();
    let line = named_line().or(failed_line).unwrap_or(1);
    Reply::error(format!("{text} script: {}, on {CHUNK_NAME}:{line}.", digest(source)))
}

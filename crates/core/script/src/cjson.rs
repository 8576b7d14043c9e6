//! The library `cjson`. Its texts are written here, since they may hold bytes that are not UTF-8.

use mlua::{Error, Lua, LuaString, Result, Table, Value};
use serde_json::Value as Json;

use crate::{Budget, MEMORY_BYTES_MAX, shape};

/// A parsed text takes up to this many times its length.
const GROWTH_MAX: usize = 16;

pub(crate) fn library(lua: &Lua) -> Result<Table> {
    let encode = lua.create_function(|lua, value: Value| {
        let mut writer = Writer { lua, text: Vec::new(), budget: Budget::new() };
        writer.write(&value, 0)?;
        lua.create_string(writer.text)
    })?;
    let decode = lua.create_function(|lua, text: LuaString| {
        if text.as_bytes().len() > MEMORY_BYTES_MAX / GROWTH_MAX {
            return Err(Error::MemoryError("the text is too long".into()));
        }
        to_lua(lua, serde_json::from_slice(&text.as_bytes()).map_err(Error::runtime)?)
    })?;
    let functions = [("encode", encode), ("decode", decode)].map(|(name, function)| (name, Value::Function(function)));
    lua.create_table_from(functions.into_iter().chain([("null", Value::NULL)]))
}

fn to_lua(lua: &Lua, json: Json) -> Result<Value> {
    Ok(match json {
        Json::Null => Value::NULL,
        Json::Bool(is_true) => Value::Boolean(is_true),
        Json::Number(number) => Value::Number(number.as_f64().unwrap_or(f64::NAN)),
        Json::String(text) => Value::String(lua.create_string(text)?),
        Json::Array(items) => {
            let table = lua.create_table()?;
            items.into_iter().try_for_each(|item| table.raw_push(to_lua(lua, item)?))?;
            Value::Table(table)
        }
        Json::Object(members) => {
            let table = lua.create_table()?;
            members.into_iter().try_for_each(|(name, value)| table.raw_set(name, to_lua(lua, value)?))?;
            Value::Table(table)
        }
    })
}

struct Writer<'a> {
    lua: &'a Lua,
    text: Vec<u8>,
    budget: Budget,
}

impl Writer<'_> {
    fn write(&mut self, value: &Value, depth: usize) -> Result<()> {
        self.budget.spend(value, depth)?;
        match value {
            Value::Nil | Value::LightUserData(_) => self.text.extend(b"null"),
            Value::Boolean(is_true) => self.text.extend(is_true.to_string().bytes()),
            Value::Number(float) if !float.is_finite() => {
                return Err(Error::runtime("Cannot serialise number: must not be NaN or Inf"));
            }
            Value::Integer(_) | Value::Number(_) => self.text.extend(&*self.spell(value)?.as_bytes()),
            Value::String(text) => self.quote(text),
            Value::Table(table) => self.write_table(table, depth + 1)?,
            other => return Err(Error::runtime(format!("Cannot serialise {}: type not supported", other.type_name()))),
        }
        Ok(())
    }

    /// A number gets Lua's fourteen digits.
    fn spell(&self, value: &Value) -> Result<LuaString> {
        let wrong = || Error::runtime("Cannot serialise table: table key must be a number or string");
        self.lua.coerce_string(value.clone())?.ok_or_else(wrong)
    }

    fn quote(&mut self, text: &LuaString) {
        self.text.push(b'"');
        for &byte in &*text.as_bytes() {
            match b"\"\\/\x08\x0c\n\r\t".iter().position(|special| *special == byte) {
                Some(index) => self.text.extend([b'\\', b"\"\\/bfnrt"[index]]),
                None if byte.is_ascii_control() => self.text.extend(format!("\\u{byte:04x}").bytes()),
                None => self.text.push(byte),
            }
        }
        self.text.push(b'"');
    }

    fn write_table(&mut self, table: &Table, depth: usize) -> Result<()> {
        let (length, count) = shape(table)?;
        let [open, close] = if length.is_some_and(|length| length > 0) { *b"[]" } else { *b"{}" };
        self.text.push(open);
        match length {
            Some(length) if length > (2 * count).max(10) => {
                return Err(Error::runtime("Cannot serialise table: excessively sparse array"));
            }
            Some(length) => (1..=length)
                .try_for_each(|index| self.write(&table.raw_get(index)?, depth).map(|()| self.text.push(b',')))?,
            None => table.for_each(|name: Value, value: Value| {
                self.budget.spend(&name, depth)?;
                self.quote(&self.spell(&name)?);
                self.text.push(b':');
                self.write(&value, depth).map(|()| self.text.push(b','))
            })?,
        }
        self.text.pop_if(|_| count > 0);
        self.text.push(close);
        Ok(())
    }
}

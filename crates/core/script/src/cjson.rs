//! The library `cjson`. Its texts are written here, since they may hold bytes that are not UTF-8.

mod reader;

use mlua::{Error, Lua, LuaString, Result, Table, Value};

use crate::guard::Budget;
use crate::shape;

/// The bytes that are written as a backslash and a letter.
const ESCAPES: [(u8, u8); 8] =
    [(b'"', b'"'), (b'\\', b'\\'), (b'/', b'/'), (8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't')];

pub(crate) fn library(lua: &Lua) -> Result<Table> {
    let encode = lua.create_function(|lua, value: Value| {
        let mut writer = Writer { text: Vec::new(), budget: Budget::new(lua) };
        writer.write(&value, 0)?;
        lua.create_string(writer.text)
    })?;
    let decode = lua.create_function(reader::decode)?;
    let functions = [("encode", encode), ("decode", decode)].map(|(name, function)| (name, Value::Function(function)));
    lua.create_table_from(functions.into_iter().chain([("null", Value::NULL)]))
}

struct Writer<'a> {
    text: Vec<u8>,
    budget: Budget<'a>,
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
            Value::String(text) => self.quote(text)?,
            Value::Table(table) => self.write_table(table, depth + 1)?,
            other => return Err(Error::runtime(format!("Cannot serialise {}: type not supported", other.type_name()))),
        }
        Ok(())
    }

    /// A number gets Lua's fourteen digits.
    fn spell(&self, value: &Value) -> Result<LuaString> {
        let wrong = || Error::runtime("Cannot serialise table: table key must be a number or string");
        self.budget.lua.coerce_string(value.clone())?.ok_or_else(wrong)
    }

    fn quote(&mut self, text: &LuaString) -> Result<()> {
        self.text.push(b'"');
        for &byte in &*text.as_bytes() {
            let paid_end = self.text.len() + 1;
            match ESCAPES.iter().find(|(special, _)| *special == byte) {
                Some((_, letter)) => self.text.extend([b'\\', *letter]),
                None if byte.is_ascii_control() => {
                    let digits = [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]);
                    self.text.extend(b"\\u00".iter().chain(&digits));
                }
                None => self.text.push(byte),
            }
            self.budget.spend_bytes(self.text.len() - paid_end)?;
        }
        self.text.push(b'"');
        Ok(())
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
                self.quote(&self.spell(&name)?)?;
                self.text.push(b':');
                self.write(&value, depth).map(|()| self.text.push(b','))
            })?,
        }
        self.text.pop_if(|_| count > 0);
        self.text.push(close);
        Ok(())
    }
}

//! The library `cmsgpack`.

use mlua::{Error, ExternalResult, Lua, LuaString, MultiValue, Result, Table, Value, Variadic};
use rmp::{Marker, decode, encode};
use rmpv::ValueRef;
use rmpv::decode::read_value_ref;

use crate::guard::Budget;
use crate::{DECODED_DEPTH_MAX, check_count, shape};

/// Deeper tables are packed as nil.
const DEPTH_MAX: usize = 16;
const TOO_SHORT: &str = "Missing bytes in input.";

pub(crate) fn library(lua: &Lua) -> Result<Table> {
    let pack = lua.create_function(|lua, values: Variadic<Value>| {
        check_count(values.len())?;
        let mut budget = Budget::new(lua);
        let mut bytes = Vec::new();
        values.iter().try_for_each(|value| pack(value, 0, &mut budget, &mut bytes))?;
        lua.create_string(bytes)
    })?;
    let unpack = lua.create_function(|lua, packed: LuaString| {
        let mut rest = &*packed.as_bytes();
        let (mut values, mut budget) = (MultiValue::new(), Budget::new(lua));
        while !rest.is_empty() {
            values.push_back(unpack(&mut rest, 0, &mut budget)?);
            check_count(values.len())?;
        }
        Ok(values)
    })?;
    lua.create_table_from([("pack", pack), ("unpack", unpack)])
}

fn pack(value: &Value, depth: usize, budget: &mut Budget, out: &mut Vec<u8>) -> Result<()> {
    budget.spend(value, depth)?;
    match value {
        Value::Boolean(is_true) => encode::write_bool(out, *is_true).into_lua_err(),
        Value::Integer(whole) => encode::write_sint(out, *whole).map(drop).into_lua_err(),
        Value::Number(float) if *float == 0.0 => encode::write_sint(out, 0).map(drop).into_lua_err(),
        Value::Number(float) if f64::from(*float as f32) == *float => {
            encode::write_f32(out, *float as f32).into_lua_err()
        }
        Value::Number(float) => encode::write_f64(out, *float).into_lua_err(),
        Value::String(text) => {
            encode::write_str_len(out, text.as_bytes().len() as u32).into_lua_err()?;
            out.extend(&*text.as_bytes());
            Ok(())
        }
        Value::Table(table) if depth < DEPTH_MAX => match shape(table)? {
            (Some(length), count) if length == count => {
                encode::write_array_len(out, length as u32).into_lua_err()?;
                (1..=length).try_for_each(|index| pack(&table.raw_get(index)?, depth + 1, budget, out))
            }
            (_, count) => {
                encode::write_map_len(out, count as u32).into_lua_err()?;
                table.for_each(|name, value| [name, value].iter().try_for_each(|it| pack(it, depth + 1, budget, out)))
            }
        },
        _ => encode::write_nil(out).into_lua_err(),
    }
}

/// Tables are built in Lua's memory, which is bounded.
fn unpack(rest: &mut &[u8], depth: usize, budget: &mut Budget) -> Result<Value> {
    budget.count_value()?;
    let (length, is_map) = match rest.first().map(|byte| Marker::from_u8(*byte)) {
        Some(Marker::FixArray(_) | Marker::Array16 | Marker::Array32) => (decode::read_array_len(rest), false),
        Some(Marker::FixMap(_) | Marker::Map16 | Marker::Map32) => (decode::read_map_len(rest), true),
        _ => return unpack_scalar(rest, budget.lua),
    };
    if depth >= DECODED_DEPTH_MAX {
        return Err(Error::runtime("tables are nested too deeply"));
    }
    let table = budget.lua.create_table()?;
    for index in 1..=length.map_err(|_| Error::runtime(TOO_SHORT))? {
        let name = if is_map { unpack(rest, depth + 1, budget)? } else { Value::Integer(index.into()) };
        table.raw_set(name, unpack(rest, depth + 1, budget)?)?;
    }
    Ok(Value::Table(table))
}

fn unpack_scalar(rest: &mut &[u8], lua: &Lua) -> Result<Value> {
    match read_value_ref(rest).map_err(|_| Error::runtime(TOO_SHORT))? {
        ValueRef::Nil => Ok(Value::Nil),
        ValueRef::Boolean(is_true) => Ok(Value::Boolean(is_true)),
        ValueRef::Integer(whole) => Ok(Value::Number(whole.as_f64().unwrap_or(f64::NAN))),
        ValueRef::F32(float) => Ok(Value::Number(float.into())),
        ValueRef::F64(float) => Ok(Value::Number(float)),
        ValueRef::String(text) => lua.create_string(text.as_bytes()).map(Value::String),
        ValueRef::Binary(bytes) => lua.create_string(bytes).map(Value::String),
        ValueRef::Array(_) | ValueRef::Map(_) | ValueRef::Ext(..) => Err(Error::runtime("Bad data format in input.")),
    }
}

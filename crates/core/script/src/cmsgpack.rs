//! The library `cmsgpack`.

use mlua::{Error, ExternalResult, Lua, LuaString, MultiValue, Result, Table, Value, Variadic};
use rmp::encode;
use rmpv::ValueRef;
use rmpv::decode::read_value_ref_with_max_depth;

use crate::{Budget, MEMORY_BYTES_MAX, shape};

/// Deeper tables are packed as nil.
const DEPTH_MAX: usize = 16;
/// Unpacked values take about this many times their bytes, at most.
const GROWTH_MAX: usize = 16;

pub(crate) fn library(lua: &Lua) -> Result<Table> {
    let pack = lua.create_function(|lua, values: Variadic<Value>| {
        let mut budget = Budget::new();
        let mut bytes = Vec::new();
        values.iter().try_for_each(|value| pack(value, 0, &mut budget, &mut bytes))?;
        lua.create_string(bytes)
    })?;
    let unpack = lua.create_function(|lua, packed: LuaString| {
        let mut rest = &*packed.as_bytes();
        if rest.len() > MEMORY_BYTES_MAX / GROWTH_MAX {
            return Err(Error::MemoryError("the input is too long".into()));
        }
        let mut values = MultiValue::new();
        while !rest.is_empty() {
            let value = read_value_ref_with_max_depth(&mut rest, 8 * Budget::DEPTH_MAX);
            values.push_back(to_lua(lua, value.map_err(|_| Error::runtime("Missing bytes in input."))?)?);
            if values.len() > crate::packing::VALUES_MAX {
                return Err(Error::runtime("too many return values at once"));
            }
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

fn to_lua(lua: &Lua, value: ValueRef) -> Result<Value> {
    let table = |pairs: &mut dyn Iterator<Item = (ValueRef, ValueRef)>| {
        let table = lua.create_table()?;
        for (name, value) in pairs {
            table.raw_set(to_lua(lua, name)?, to_lua(lua, value)?)?;
        }
        Ok(Value::Table(table))
    };
    match value {
        ValueRef::Nil => Ok(Value::Nil),
        ValueRef::Boolean(is_true) => Ok(Value::Boolean(is_true)),
        ValueRef::Integer(whole) => Ok(Value::Number(whole.as_f64().unwrap_or(f64::NAN))),
        ValueRef::F32(float) => Ok(Value::Number(float.into())),
        ValueRef::F64(float) => Ok(Value::Number(float)),
        ValueRef::String(text) => lua.create_string(text.as_bytes()).map(Value::String),
        ValueRef::Binary(bytes) => lua.create_string(bytes).map(Value::String),
        ValueRef::Array(items) => table(&mut (1_u64..).map(ValueRef::from).zip(items)),
        ValueRef::Map(pairs) => table(&mut pairs.into_iter()),
        ValueRef::Ext(..) => Err(Error::runtime("Bad data format in input.")),
    }
}

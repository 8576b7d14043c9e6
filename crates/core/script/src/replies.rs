//! Between Lua's values, and commands and their replies.

use std::cell::RefCell;

use cellmesh_resp::{Protocol, Reply, format_double};
use mlua::{IntoLua, Lua, LuaString, Result, Table, Value};

use crate::guard::Budget;

/// Gives a script's arguments to a command, unless they cannot be any.
pub(crate) fn with_arguments(
    lua: &Lua,
    (count, values): (usize, Table),
    call: impl FnOnce(&[&[u8]]) -> Option<Reply>,
) -> Result<Option<Reply>> {
    let mut budget = Budget::new(lua);
    let mut args = Vec::with_capacity(count);
    for index in 1..=count {
        let value: &Value = &values.raw_get(index)?;
        budget.spend(value, 0)?;
        args.push(match value {
            Value::String(text) => text.as_bytes().to_vec(),
            Value::Integer(whole) => whole.to_string().into(),
            // Any other whole number comes as an integer.
            Value::Number(float) if *float == 0.0 => b"0".into(),
            Value::Number(float) => format_double(*float).into(),
            _ => return Ok(Some(Reply::error("ERR Command arguments must be strings or integers"))),
        });
    }
    Ok(match args.is_empty() {
        true => Some(Reply::error("ERR Please specify at least one argument for this call")),
        false => call(&Vec::from_iter(args.iter().map(Vec::as_slice))),
    })
}

/// Lua hashes only some bytes of a long string, so many that are alike take long to make.
pub(crate) fn strings_to_lua(lua: &Lua, strings: &[&[u8]]) -> Result<Table> {
    let (list, mut budget) = (lua.create_table_with_capacity(strings.len(), 0)?, Budget::new(lua));
    for string in strings {
        budget.count_value()?;
        list.raw_push(LuaString::wrap(string))?;
    }
    Ok(list)
}

pub(crate) fn to_lua(lua: &Lua, reply: &Reply, protocol: Protocol) -> Result<Value> {
    build(lua, reply, protocol, &RefCell::new(Budget::new(lua)))
}

fn build(lua: &Lua, reply: &Reply, protocol: Protocol, budget: &RefCell<Budget>) -> Result<Value> {
    use Protocol::{Resp2, Resp3};
    budget.borrow_mut().count_value()?;
    let convert = |reply| build(lua, reply, protocol, budget);
    let text = |bytes: &[u8]| lua.create_string(bytes).map(Value::String);
    let labelled = |label: &str, value: Result<Value>| lua.create_table_from([(label, value?)]).map(Value::Table);
    let table = |pairs: &mut dyn Iterator<Item = [Result<Value>; 2]>| {
        let table = lua.create_table()?;
        for [key, value] in pairs {
            table.raw_set(key?, value?)?;
        }
        Ok(Value::Table(table))
    };
    let list = |values: &mut dyn Iterator<Item = Result<Value>>| {
        table(&mut (1..).zip(values).map(|(index, value)| [Ok(Value::Integer(index)), value]))
    };
    match (reply, protocol) {
        (Reply::Null | Reply::NullArray, Resp2) => Ok(Value::Boolean(false)),
        (Reply::Null | Reply::NullArray, Resp3) => Ok(Value::Nil),
        (Reply::Status(status), _) => labelled("ok", text(status.as_bytes())),
        (Reply::Error(error), _) => labelled("err", text(error.as_bytes())),
        (Reply::Integer(whole), _) => whole.into_lua(lua),
        (Reply::Bulk(bytes), _) => text(bytes),
        (Reply::BigInteger(digits), Resp3) => labelled("big_number", text(digits.as_bytes())),
        (Reply::BigInteger(words) | Reply::Text(words), _) => text(words.as_bytes()),
        (Reply::Double(float), Resp2) => text(format_double(*float).as_bytes()),
        (Reply::Double(float), Resp3) => labelled("double", Ok(Value::Number(*float))),
        (Reply::ByProtocol(forms), _) => convert(&forms[usize::from(protocol == Resp3)]),
        (Reply::Set(members), Resp3) => {
            labelled("set", table(&mut members.iter().map(|member| [convert(member), Ok(Value::Boolean(true))])))
        }
        (Reply::Array(items) | Reply::Set(items) | Reply::Push(items), _) => list(&mut items.iter().map(convert)),
        (Reply::Map(pairs) | Reply::NestedMap(pairs), Resp3) => {
            labelled("map", table(&mut pairs.iter().map(|(name, value)| [name, value].map(convert))))
        }
        (Reply::Map(pairs) | Reply::Pairs(pairs), Resp2) => {
            list(&mut pairs.iter().flat_map(|(name, value)| [name, value]).map(convert))
        }
        (Reply::Pairs(pairs), Resp3) | (Reply::NestedMap(pairs), Resp2) => {
            list(&mut pairs.iter().map(|(name, value)| list(&mut [name, value].into_iter().map(convert))))
        }
    }
}

/// The reply for what a script has returned.
pub(crate) fn from_lua(lua: &Lua, value: &Value, is_resp3: bool) -> Result<Reply> {
    Reader { budget: Budget::new(lua), is_resp3 }.read(value, 0)
}

struct Reader<'a> {
    budget: Budget<'a>,
    is_resp3: bool,
}

impl Reader<'_> {
    fn read(&mut self, value: &Value, depth: usize) -> Result<Reply> {
        self.budget.spend(value, depth)?;
        Ok(match value {
            Value::String(text) => Reply::bulk(text.as_bytes()),
            Value::Integer(whole) => Reply::Integer(*whole),
            Value::Number(float) => Reply::Integer(*float as i64),
            Value::Boolean(is_true) if *is_true || self.is_resp3 => Reply::from(*is_true),
            Value::Table(table) => self.read_table(table, depth + 1)?,
            _ => Reply::Null,
        })
    }

    fn read_table(&mut self, table: &Table, depth: usize) -> Result<Reply> {
        let line = |text: LuaString| text.to_string_lossy().replace(['\r', '\n'], " ");
        for label in ["err", "ok", "double", "big_number", "map", "set"] {
            let value: Value = table.raw_get(label)?;
            // A byte that is not UTF-8 becomes three.
            self.budget.spend_bytes(value.as_string().map_or(0, |text| 3 * text.as_bytes().len()))?;
            return Ok(match (label, value) {
                ("err", Value::String(text)) => Reply::error(line(text)),
                ("ok", Value::String(text)) => Reply::Status(line(text).into()),
                ("double", Value::Integer(whole)) => Reply::Double(whole as f64),
                ("double", Value::Number(float)) => Reply::Double(float),
                ("big_number", Value::String(text)) => Reply::BigInteger(line(text)),
                ("map", Value::Table(map)) => {
                    let pair =
                        |pair: Result<_>| pair.and_then(|(a, b)| Ok((self.read(&a, depth)?, self.read(&b, depth)?)));
                    Reply::Map(map.pairs().map(pair).collect::<Result<_>>()?)
                }
                ("set", Value::Table(set)) => {
                    Reply::Set(set.pairs::<_, Value>().map(|pair| self.read(&pair?.0, depth)).collect::<Result<_>>()?)
                }
                _ => continue,
            });
        }
        table.sequence_values().map(|item| self.read(&item?, depth)).collect::<Result<_>>().map(Reply::Array)
    }
}

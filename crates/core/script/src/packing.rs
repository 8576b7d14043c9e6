//! The library `struct`.

use mlua::{Error, FromLua, Lua, LuaString, MultiValue, Result, Table, Value, Variadic};

use crate::guard::Budget;
use crate::{VALUES_MAX, check_count};

/// One value of a format.
struct Field {
    letter: u8,
    /// For a string, 0 means that it has no fixed size.
    size: usize,
    is_big_endian: bool,
    /// Its offset is a multiple of this.
    alignment: usize,
}

fn fields(mut format: &[u8]) -> Result<Vec<Field>> {
    let (mut fields, mut is_big_endian, mut alignment_max) = (Vec::new(), false, 1);
    while let Some(&letter) = format.split_off_first() {
        let digits = format.split_off(..format.iter().take_while(|byte| byte.is_ascii_digit()).count());
        let number = digits.filter(|it| !it.is_empty()).map(|it| String::from_utf8_lossy(it).parse::<u32>());
        let size = match (letter, number.transpose().map_err(|_| Error::runtime("integral size overflow"))?) {
            (b' ', None) => continue,
            (b'<' | b'>' | b'=', None) => {
                is_big_endian = letter == b'>';
                continue;
            }
            (b'!', bytes @ (None | Some(1 | 2 | 4 | 8))) => {
                alignment_max = bytes.unwrap_or(8);
                continue;
            }
            (b's', None) => 0,
            (b'b' | b'B' | b'x' | b'c', None) => 1,
            (b'h' | b'H', None) => 2,
            (b'i' | b'I' | b'f', None) => 4,
            (b'l' | b'L' | b'T' | b'd', None) => 8,
            (b'i' | b'I', Some(size @ 1..=16)) | (b'c', Some(size)) => size,
            _ => return Err(Error::runtime(format!("invalid format option '{}'", letter.escape_ascii()))),
        };
        let alignment = if matches!(letter, b'c' | b's') { 1 } else { size.min(alignment_max) };
        fields.push(Field { letter, size: size as usize, is_big_endian, alignment: alignment as usize });
        if fields.len() > VALUES_MAX {
            return Err(Error::runtime("the format is too long"));
        }
    }
    Ok(fields)
}

fn pack(lua: &Lua, (format, values): (LuaString, Variadic<Value>)) -> Result<LuaString> {
    check_count(values.len())?;
    let (mut out, mut values, mut budget) = (Vec::new(), values.into_iter(), Budget::new(lua));
    for Field { letter, size, is_big_endian, alignment } in fields(&format.as_bytes())? {
        let start = out.len().next_multiple_of(alignment);
        out.resize(start, 0);
        let value = if letter == b'x' { Value::Integer(0) } else { values.next().unwrap_or_default() };
        budget.spend(&value, 0)?;
        if matches!(letter, b'c' | b's') {
            let text = LuaString::from_lua(value, lua)?.as_bytes();
            out.extend(
                text.get(..if size == 0 { text.len() } else { size }).ok_or(Error::runtime("string too short"))?,
            );
            out.extend((letter == b's').then_some(0));
            continue;
        }
        let bits = match (letter, f64::from_lua(value, lua)?) {
            (b'f', float) => (float as f32).to_bits().into(),
            (b'd', float) => float.to_bits().into(),
            (_, whole) => whole as i128,
        };
        out.extend(&bits.to_le_bytes()[..size]);
        is_big_endian.then(|| out[start..].reverse());
    }
    lua.create_string(out)
}

fn unpack(lua: &Lua, (format, data, from): (LuaString, LuaString, Option<usize>)) -> Result<MultiValue> {
    let data = data.as_bytes();
    let too_short = || Error::runtime("data string too short");
    let mut at = from.unwrap_or(1).checked_sub(1).filter(|at| *at <= data.len()).ok_or_else(too_short)?;
    let mut values = MultiValue::new();
    for Field { letter, size, is_big_endian, alignment } in fields(&format.as_bytes())? {
        at = at.next_multiple_of(alignment);
        let rest = data.get(at..).ok_or_else(too_short)?;
        let size = match (letter, size) {
            (b's', _) => memchr::memchr(0, rest).ok_or(Error::runtime("unfinished string in data"))?,
            (b'c', 0) => usize::from_lua(values.pop_back().unwrap_or_default(), lua)?,
            _ => size,
        };
        let bytes = rest.get(..size).ok_or_else(too_short)?;
        at += size + usize::from(letter == b's');
        let append = |bits: u128, byte: &u8| bits << 8 | u128::from(*byte);
        let bits = || if is_big_endian { bytes.iter().fold(0, append) } else { bytes.iter().rfold(0, append) };
        values.push_back(match letter {
            b'x' => continue,
            b'c' | b's' => Value::String(lua.create_string(bytes)?),
            b'f' => Value::Number(f32::from_bits(bits() as u32).into()),
            b'd' => Value::Number(f64::from_bits(bits() as u64)),
            b'A'..=b'Z' => Value::Number(bits() as f64),
            _ => Value::Number(((bits() as i128) << (128 - 8 * size) >> (128 - 8 * size)) as f64),
        });
    }
    values.push_back(Value::Number((at + 1) as f64));
    Ok(values)
}

fn size(_: &Lua, format: LuaString) -> Result<usize> {
    fields(&format.as_bytes())?.iter().try_fold(0, |at: usize, field| match field.size {
        0 => Err(Error::runtime("options 'c0' - 's' have undefined sizes")),
        size => Ok(at.next_multiple_of(field.alignment) + size),
    })
}

pub(crate) fn library(lua: &Lua) -> Result<Table> {
    lua.create_table_from([
        ("pack", lua.create_function(pack)?),
        ("unpack", lua.create_function(unpack)?),
        ("size", lua.create_function(size)?),
    ])
}

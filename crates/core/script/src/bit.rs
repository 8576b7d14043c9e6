//! The library `bit`, whose numbers have 32 bits and a sign.

use mlua::{Lua, Result, Table, Variadic};

type Operation = fn(i32, i32) -> i32;

const FOLDS: [(&str, Operation); 3] = [("band", |a, b| a & b), ("bor", |a, b| a | b), ("bxor", |a, b| a ^ b)];

/// Some pass over their second number.
const OTHERS: [(&str, Operation); 8] = [
    ("tobit", |bits, _| bits),
    ("bnot", |bits, _| !bits),
    ("bswap", |bits, _| bits.swap_bytes()),
    ("lshift", |bits, by| bits.wrapping_shl(by as u32)),
    ("rshift", |bits, by| (bits as u32).wrapping_shr(by as u32) as i32),
    ("arshift", |bits, by| bits.wrapping_shr(by as u32)),
    ("rol", |bits, by| bits.rotate_left(by as u32)),
    ("ror", |bits, by| bits.rotate_right(by as u32)),
];

fn bits(number: f64) -> i32 {
    number.round_ties_even() as i64 as i32
}

pub(crate) fn library(lua: &Lua) -> Result<Table> {
    let library = lua.create_table()?;
    for (name, operation) in FOLDS {
        let fold = move |_: &Lua, (first, rest): (f64, Variadic<f64>)| {
            Ok(rest.into_iter().map(bits).fold(bits(first), operation))
        };
        library.set(name, lua.create_function(fold)?)?;
    }
    for (name, operation) in OTHERS {
        let apply =
            move |_: &Lua, (first, second): (f64, Option<f64>)| Ok(operation(bits(first), second.map_or(0, bits)));
        library.set(name, lua.create_function(apply)?)?;
    }
    let hexadecimal = |_: &Lua, (number, count): (f64, Option<f64>)| {
        let count = count.map_or(8, bits);
        let digits = format!("{:08x}", bits(number)).split_off(8 - count.unsigned_abs().min(8) as usize);
        Ok(if count < 0 { digits.to_uppercase() } else { digits })
    };
    library.set("tohex", lua.create_function(hexadecimal)?)?;
    Ok(library)
}

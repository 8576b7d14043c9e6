//! Reads JSON straight into Lua's values, whose memory is bounded. As in Redis, strings may hold any bytes, and numbers be `NaN` or `Infinity`.

use mlua::{Error, Lua, LuaString, Result, Value};

use crate::DECODED_DEPTH_MAX;
use crate::guard::Budget;

struct Reader<'a> {
    budget: Budget<'a>,
    length: usize,
    rest: &'a [u8],
}

pub(super) fn decode(lua: &Lua, text: LuaString) -> Result<Value> {
    let text = text.as_bytes();
    let mut reader = Reader { budget: Budget::new(lua), length: text.len(), rest: &text };
    let value = reader.value(0)?;
    if reader.rest.trim_ascii_start().is_empty() { Ok(value) } else { Err(reader.expected("the end")) }
}

impl Reader<'_> {
    fn expected(&self, what: &str) -> Error {
        Error::runtime(format!("Expected {what} at character {}", self.length - self.rest.len() + 1))
    }

    /// Passes over blanks, and over this sign if it comes next.
    fn takes(&mut self, sign: u8) -> bool {
        self.rest = self.rest.trim_ascii_start();
        self.rest.first() == Some(&sign) && self.rest.split_off_first().is_some()
    }

    fn require(&mut self, sign: u8, name: &str) -> Result<()> {
        if self.takes(sign) { Ok(()) } else { Err(self.expected(name)) }
    }

    fn value(&mut self, depth: usize) -> Result<Value> {
        self.budget.count_value()?;
        match b"\"[{".iter().find(|sign| self.takes(**sign)) {
            None => self.word(),
            Some(b'"') => self.string(),
            Some(_) if depth >= DECODED_DEPTH_MAX => Err(Error::runtime("Found too many nested data structures")),
            Some(sign) => self.table(*sign == b'{', depth + 1),
        }
    }

    fn word(&mut self) -> Result<Value> {
        let length = self.rest.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(byte)).count();
        let value = match &*String::from_utf8_lossy(&self.rest[..length]) {
            "null" => Value::NULL,
            word @ ("true" | "false") => Value::Boolean(word == "true"),
            number => Value::Number(number.parse().map_err(|_| self.expected("value"))?),
        };
        self.rest = &self.rest[length..];
        Ok(value)
    }

    fn table(&mut self, is_object: bool, depth: usize) -> Result<Value> {
        let (table, mut count) = (self.budget.lua.create_table()?, 0);
        while !self.takes(if is_object { b'}' } else { b']' }) {
            if count > 0 {
                self.require(b',', "comma or the table's end")?;
            }
            count += 1;
            let name = if is_object { self.name()? } else { Value::Integer(count) };
            table.raw_set(name, self.value(depth)?)?;
        }
        Ok(Value::Table(table))
    }

    fn name(&mut self) -> Result<Value> {
        self.require(b'"', "object key string")?;
        let name = self.string()?;
        self.require(b':', "colon").map(|()| name)
    }

    fn string(&mut self) -> Result<Value> {
        let mut bytes = Vec::new();
        loop {
            let length = memchr::memchr2(b'"', b'\\', self.rest).ok_or_else(|| self.expected("the string's end"))?;
            bytes.extend_from_slice(self.rest.split_off(..length).unwrap_or_default());
            if self.takes(b'"') {
                return self.budget.lua.create_string(bytes).map(Value::String);
            }
            match super::ESCAPES.iter().find(|(_, letter)| Some(letter) == self.rest.get(1)) {
                Some((byte, _)) => bytes.extend(self.rest.split_off(..2).map(|_| byte)),
                None => {
                    let character = self.escaped_character().ok_or_else(|| self.expected("a valid escape"))?;
                    bytes.extend(character.encode_utf8(&mut [0; 4]).bytes());
                }
            }
        }
    }

    fn escaped_character(&mut self) -> Option<char> {
        let units = std::iter::from_fn(|| {
            let digits = self.rest.split_off(..6)?.strip_prefix(b"\\u")?;
            hex::FromHex::from_hex(digits).ok().map(u16::from_be_bytes)
        });
        char::decode_utf16(units).next()?.ok()
    }
}

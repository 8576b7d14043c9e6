//! Checks a client's JSON and spells it in the one way that is stored.
//!
//! Stored text has no spaces, no repeated keys, and one spelling for each number and string. So a read can return it
//! as it is, and a key can be found by comparing bytes.

use std::collections::HashMap;
use std::{fmt, io};

use serde::Serialize;
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde_json::ser::{CompactFormatter, Formatter, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::payload::Buffer;

/// The most arrays and objects that may lie inside one another. `serde_json` reads no more.
pub const DEPTH_MAX: usize = 127;

/// One JSON value in its stored spelling.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Canonical {
    pub text: Vec<u8>,
    /// How deep its arrays and objects nest: 0 for a scalar.
    pub depth: usize,
}

impl Canonical {
    /// Reads any JSON in one pass, without building a tree.
    pub fn parse(input: &[u8]) -> Result<Self, serde_json::Error> {
        let input = str::from_utf8(input).map_err(|_| serde_json::Error::custom("the JSON is not valid UTF-8"))?;
        let mut writer = Writer { text: Vec::with_capacity(input.len()), ..Writer::default() };
        let mut reader = serde_json::Deserializer::from_str(input);
        writer.deserialize(&mut reader)?;
        reader.end()?;
        Ok(Self { text: writer.text, depth: writer.depth_max })
    }
}

/// The stored spelling of a value.
pub fn spell(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut text = Vec::new();
    value.serialize(&mut Serializer::with_formatter(&mut text, Spelling)).expect("JSON can be written to memory");
    text
}

/// Compact JSON whose exponents have no plus sign, as RedisJSON writes it.
struct Spelling;

impl Formatter for Spelling {
    fn write_f64<W: io::Write + ?Sized>(&mut self, writer: &mut W, value: f64) -> io::Result<()> {
        let mut text = Buffer::new();
        CompactFormatter.write_f64(&mut text, value)?;
        text.split(|byte| *byte == b'+').try_for_each(|piece| writer.write_all(piece))
    }
}

/// The stored spelling of an object's key, without its quotes.
pub fn spell_key(key: &str) -> Vec<u8> {
    let quoted = spell(key);
    quoted[1..quoted.len() - 1].to_vec()
}

#[derive(Default)]
struct Writer {
    text: Vec<u8>,
    depth: usize,
    depth_max: usize,
    /// The members of every object that is still open.
    members: Vec<Member>,
}

/// Where in the text a member starts, where its key ends, and where the comma after it does.
struct Member {
    key_hash: u64,
    start: usize,
    key_end: usize,
    end: usize,
}

impl Writer {
    fn scalar<E: Error>(&mut self, scalar: impl Serialize) -> Result<(), E> {
        scalar.serialize(&mut Serializer::with_formatter(&mut self.text, Spelling)).map_err(E::custom)
    }

    fn open(&mut self, bracket: u8) {
        self.text.push(bracket);
        self.depth += 1;
        self.depth_max = self.depth_max.max(self.depth);
    }

    /// The last value of a repeated key takes the place of the first. The open object starts with this member.
    fn drop_repeated_keys(&mut self, first: usize) {
        let members = &mut self.members[first..];
        members.sort_unstable_by_key(|member| member.key_hash);
        if members.windows(2).all(|pair| pair[0].key_hash != pair[1].key_hash) {
            return;
        }
        members.sort_unstable_by_key(|member| member.start);
        let key = |member: &Member| &self.text[member.start..member.key_end];
        let mut last: HashMap<_, _> = members.iter().map(|member| (key(member), member.start..member.end)).collect();
        let kept = members.iter().filter_map(|member| last.remove(key(member))).flat_map(|span| &self.text[span]);
        let kept = Vec::from_iter(kept.copied());
        self.text.truncate(members[0].start);
        self.text.extend(kept);
    }

    fn close(&mut self, bracket: u8) {
        self.text.pop_if(|last| *last == b',');
        self.text.push(bracket);
        self.depth -= 1;
    }
}

impl<'de> DeserializeSeed<'de> for &mut Writer {
    type Value = ();

    fn deserialize<D: serde::Deserializer<'de>>(self, reader: D) -> Result<(), D::Error> {
        reader.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Writer {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        self.scalar(())
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_str<E: Error>(self, value: &str) -> Result<(), E> {
        self.scalar(value)
    }

    /// A string is borrowed only if the input had no escapes in it, and then it needs none.
    fn visit_borrowed_str<E: Error>(self, value: &'de str) -> Result<(), E> {
        self.text.push(b'"');
        self.text.extend_from_slice(value.as_bytes());
        self.text.push(b'"');
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        self.open(b'[');
        while elements.next_element_seed(&mut *self)?.is_some() {
            self.text.push(b',');
        }
        self.close(b']');
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        self.open(b'{');
        let (first, mut start) = (self.members.len(), self.text.len());
        while members.next_key_seed(&mut *self)?.is_some() {
            let (key_hash, key_end) = (xxh3_64(&self.text[start..]), self.text.len());
            self.text.push(b':');
            members.next_value_seed(&mut *self)?;
            self.text.push(b',');
            self.members.push(Member { key_hash, start, key_end, end: self.text.len() });
            start = self.text.len();
        }
        self.drop_repeated_keys(first);
        self.members.truncate(first);
        self.close(b'}');
        Ok(())
    }
}

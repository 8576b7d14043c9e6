//! Invents values of any type that serde can read, and notes its shape on the way. So nobody has to keep a list of messages.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::Deserialize;
use serde::de::value::Error;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use xxhash_rust::xxh3::xxh3_64;

/// Small ones fit most rules, and the last takes two bytes.
const NUMBERS: [u8; 6] = [0, 1, 2, 3, 7, 200];
const TRIES_MAX: usize = 100_000;

/// The variant to take where each of these enums first comes. Elsewhere it is the first.
type Choices = BTreeMap<&'static str, u32>;

/// A value for each variant of each enum in the type.
pub fn all<T: Deserialize<'static>>(shapes: &mut BTreeSet<String>, types: &mut BTreeSet<&'static str>) -> Vec<T> {
    let (mut values, mut due, mut seen) = (Vec::new(), VecDeque::from([Choices::new()]), BTreeSet::new());
    while let Some(choices) = due.pop_front() {
        let (value, inventor) = one(&choices, values.len());
        for (name, count) in inventor.enums.into_iter().filter(|(name, _)| seen.insert(*name)) {
            due.extend((1..count).map(|variant| choices.clone().into_iter().chain([(name, variant)]).collect()));
        }
        shapes.extend(inventor.shapes);
        types.extend(inventor.types);
        values.push(value);
    }
    values
}

/// A type may refuse its numbers. The last of them are then drawn again, and more each time that this gets no further.
fn one<T: Deserialize<'static>>(choices: &Choices, seed: usize) -> (T, Inventor) {
    let (mut numbers, mut furthest, mut failures) = (Vec::new(), 0, 0);
    for attempt in 0..TRIES_MAX {
        let mut inventor = Inventor {
            choices: choices.clone(),
            numbers,
            seed: (seed * TRIES_MAX + attempt) as u64,
            ..Inventor::default()
        };
        if let Ok(value) = T::deserialize(&mut inventor) {
            return (value, inventor);
        }
        failures = if inventor.drawn > furthest { 0 } else { failures + 1 };
        (furthest, numbers) = (furthest.max(inventor.drawn), inventor.numbers);
        numbers.truncate(inventor.drawn.saturating_sub(1 + failures / 16));
    }
    panic!("no numbers make a {} with {choices:?}", type_name::<T>())
}

#[derive(Default)]
struct Inventor {
    choices: Choices,
    numbers: Vec<u8>,
    drawn: usize,
    seed: u64,
    /// The named types that are being read, the outermost first, and the shape of the last so far.
    within: Vec<&'static str>,
    shape: String,
    shapes: Vec<String>,
    types: Vec<&'static str>,
    enums: Vec<(&'static str, u32)>,
}

impl Inventor {
    fn draw(&mut self, shape: &str) -> u8 {
        self.shape += shape;
        if self.drawn == self.numbers.len() {
            self.seed = xxh3_64(&self.seed.to_le_bytes());
            self.numbers.push(NUMBERS[self.seed as usize % NUMBERS.len()]);
        }
        self.drawn += 1;
        self.numbers[self.drawn - 1]
    }

    /// A type that holds itself gets no items the second time.
    fn item_count(&self) -> usize {
        usize::from(BTreeSet::from_iter(&self.within).len() == self.within.len())
    }

    fn named<T>(&mut self, name: &str, read: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        let outer = std::mem::replace(&mut self.shape, name.into()) + name;
        self.within.push(type_name::<T>());
        let value = read(self)?;
        let (shape, is_whole) = (std::mem::replace(&mut self.shape, outer), self.item_count() > 0);
        self.shapes.extend(is_whole.then_some(shape));
        self.types.extend(self.within.pop());
        Ok(value)
    }

    fn between<T>(
        &mut self,
        [open, close]: [&str; 2],
        read: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.shape += open;
        read(self).inspect(|_| self.shape += close)
    }

    fn items(&mut self, count: usize, names: &'static [&'static str]) -> Items<'_> {
        Items { inventor: self, places: 0..count, names }
    }
}

macro_rules! plain {
    ($($method:ident $visit:ident $shape:literal $make:expr;)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($make(self.draw($shape)))
        }
    )*};
}

fn text(number: u8) -> &'static str {
    ["ship", "depot", "{east}"][usize::from(number) % 3]
}

impl Deserializer<'static> for &mut Inventor {
    type Error = Error;

    plain! {
        deserialize_bool visit_bool "bool" |number| number % 2 == 1;
        deserialize_u8 visit_u8 "u8" u8::from;
        deserialize_u16 visit_u16 "u16" u16::from;
        deserialize_u32 visit_u32 "u32" u32::from;
        deserialize_u64 visit_u64 "u64" u64::from;
        deserialize_u128 visit_u128 "u128" u128::from;
        deserialize_i8 visit_i8 "i8" u8::cast_signed;
        deserialize_i16 visit_i16 "i16" i16::from;
        deserialize_i32 visit_i32 "i32" i32::from;
        deserialize_i64 visit_i64 "i64" i64::from;
        deserialize_i128 visit_i128 "i128" i128::from;
        deserialize_f32 visit_f32 "f32" f32::from;
        deserialize_f64 visit_f64 "f64" f64::from;
        deserialize_char visit_char "char" char::from;
        deserialize_str visit_borrowed_str "text" text;
        deserialize_string visit_borrowed_str "text" text;
        deserialize_bytes visit_borrowed_bytes "[u8]" |number| text(number).as_bytes();
        deserialize_byte_buf visit_borrowed_bytes "[u8]" |number| text(number).as_bytes();
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        panic!("postcard cannot read a {}", type_name::<V::Value>())
    }

    fn deserialize_identifier<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between(["(", ")"], |_| visitor.visit_unit())
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between(["", "?"], |it| if it.item_count() > 0 { visitor.visit_some(it) } else { visitor.visit_none() })
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between(["[", "]"], |it| visitor.visit_seq(it.items(it.item_count(), &[])))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between(["[(", ")]"], |it| visitor.visit_map(it.items(2 * it.item_count(), &[])))
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.tuple_variant(count, visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        self.named(name, |_| visitor.visit_unit())
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        self.named(name, |it| it.between(["(", ")"], |it| visitor.visit_newtype_struct(it)))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |it| it.tuple_variant(count, visitor))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |it| it.struct_variant(fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        // The first variant may hold the enum itself.
        let depth = self.within.iter().filter(|outer| **outer == type_name::<V::Value>()).count();
        let index = self.choices.remove(type_name::<V::Value>()).unwrap_or((depth % variants.len()) as u32);
        self.enums.extend((self.item_count() > 0).then(|| (type_name::<V::Value>(), variants.len() as u32)));
        self.named(name, |it| {
            it.shape += &format!(" {index:02} {}", variants[index as usize]);
            visitor.visit_enum(Variant(it, index))
        })
    }
}

struct Items<'a> {
    inventor: &'a mut Inventor,
    places: std::ops::Range<usize>,
    names: &'static [&'static str],
}

impl SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(place) = self.places.next() else { return Ok(None) };
        self.inventor.shape.extend((place > 0).then_some(", "));
        self.inventor.shape.extend(self.names.get(place).map(|name| format!("{name}: ")));
        seed.deserialize(&mut *self.inventor).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.places.len())
    }
}

impl MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("each key has a value"))
    }
}

struct Variant<'a>(&'a mut Inventor, u32);

impl<'a> EnumAccess<'static> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Inventor;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self::Variant), Error> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self.0))
    }
}

impl VariantAccess<'static> for &mut Inventor {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        self.between(["(", ")"], |it| seed.deserialize(it))
    }

    fn tuple_variant<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.between(["(", ")"], |it| visitor.visit_seq(it.items(count, &[])))
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.between([" { ", " }"], |it| visitor.visit_seq(it.items(fields.len(), fields)))
    }
}

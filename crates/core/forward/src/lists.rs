//! Bounds the memory that the lists in a message decode to. An empty item has one byte there, and dozens in a list.

use std::cell::Cell;
use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// The densest honest list is a transaction of commands that the connection has answered with nil, at 6.4 times.
const BYTES_PER_MESSAGE_BYTE: usize = 7;
const BYTES_FREE: usize = 1 << 20;

thread_local! {
    /// What is left for the message that this thread decodes. Serde has no other way to pass it down.
    static ROOM_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Gives the lists that this thread decodes next the room of a message of this size.
pub fn begin_message(bytes: usize) {
    ROOM_BYTES.set(BYTES_FREE + bytes * BYTES_PER_MESSAGE_BYTE);
}

/// Decodes work that has come inside other work, as if it were a message.
pub fn decode_metered<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    begin_message(bytes.len());
    postcard::from_bytes(bytes).ok()
}

/// Decodes a list in a forwarded request, if its message has room for it.
pub fn metered_list<'a, D: Deserializer<'a>, T: Deserialize<'a>>(input: D) -> Result<Vec<T>, D::Error> {
    struct List<T>(PhantomData<T>);

    impl<'a, T: Deserialize<'a>> Visitor<'a> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'a>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let fitting =
                |count: usize| Some((count, ROOM_BYTES.get().checked_sub(count.checked_mul(size_of::<T>())?)?));
            let (count, room) =
                items.size_hint().and_then(fitting).ok_or_else(|| Error::custom("a list is too long"))?;
            ROOM_BYTES.set(room);
            let mut list = Vec::with_capacity(count);
            while let Some(item) = items.next_element()? {
                list.push(item);
            }
            Ok(list)
        }
    }

    input.deserialize_seq(List(PhantomData))
}

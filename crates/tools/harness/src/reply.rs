//! Reading replies: as text for assertions, and as the values that checkers expect.

use anyhow::{Context, Result, bail};
use cellmesh_resp::{Reply, format_double};
use serde::de::DeserializeOwned;

/// A reply on one line: `nil`, `OK`, `3`, `ERR no such key`, `[a, [b, 1]]`.
pub fn render(reply: &Reply) -> String {
    let list = |elements: Vec<String>| format!("[{}]", elements.join(", "));
    match reply {
        Reply::Null | Reply::NullArray => "nil".to_owned(),
        Reply::Status(text) | Reply::Error(text) => text.to_string(),
        Reply::BigInteger(text) | Reply::Text(text) => text.clone(),
        Reply::Integer(value) => value.to_string(),
        Reply::Double(value) => format_double(*value).to_string(),
        Reply::Bulk(bytes) => String::from_utf8_lossy(bytes).into_owned(),
        Reply::Array(elements) | Reply::Set(elements) | Reply::Push(elements) => {
            list(elements.iter().map(render).collect())
        }
        Reply::ByProtocol(forms) => render(&forms[0]),
        Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::NestedMap(pairs) => {
            list(pairs.iter().flat_map(|(name, value)| [render(name), render(value)]).collect())
        }
    }
}

/// Conversions that fail with the reply in the message.
pub trait ReplyExt: Sized {
    /// The first word of an error reply.
    fn error_code(&self) -> Option<&str>;
    /// Turns an error reply into an error.
    fn accepted(self) -> Result<Self>;
    /// The text of a string.
    fn text(&self) -> Result<&str>;
    /// An integer, given as one or as text.
    fn number(&self) -> Result<i64>;
    /// The elements of a list.
    fn elements(&self) -> Result<&[Self]>;
    /// The JSON in a string.
    fn json<T: DeserializeOwned>(&self) -> Result<T>;
}

impl ReplyExt for Reply {
    fn error_code(&self) -> Option<&str> {
        match self {
            Self::Error(text) => text.split(' ').next(),
            _ => None,
        }
    }

    fn accepted(self) -> Result<Self> {
        match self {
            Self::Error(text) => bail!("{text}"),
            reply => Ok(reply),
        }
    }

    fn text(&self) -> Result<&str> {
        self.as_bytes().and_then(|bytes| str::from_utf8(bytes).ok()).with_context(|| expected("text", self))
    }

    fn number(&self) -> Result<i64> {
        let from_text = || str::from_utf8(self.as_bytes()?).ok()?.parse().ok();
        self.as_integer().or_else(from_text).with_context(|| expected("a whole number", self))
    }

    fn elements(&self) -> Result<&[Self]> {
        self.as_list().with_context(|| expected("a list", self))
    }

    fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(self.text()?).with_context(|| expected("other JSON", self))
    }
}

fn expected(what: &str, reply: &Reply) -> String {
    format!("expected {what}, got {:.300}", render(reply))
}

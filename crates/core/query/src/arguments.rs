//! Reads a command's arguments from the front. An error is a reply's text.

use std::borrow::Cow;

/// The start of an argument, for an error's text.
pub(crate) fn quoted(argument: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&argument[..argument.len().min(64)])
}

pub(crate) fn unsupported(option: &str) -> String {
    format!("ERR unknown or unsupported option '{option}'")
}

pub(crate) struct Arguments<'a>(pub &'a [&'a [u8]]);

impl<'a> Arguments<'a> {
    /// The next one in upper case, unless there is none.
    pub fn keyword(&mut self) -> Option<String> {
        self.0.split_off_first().map(|word| quoted(word).to_ascii_uppercase())
    }

    /// Takes the next one if it is this word.
    pub fn accept(&mut self, word: &str) -> bool {
        self.0.first().is_some_and(|next| next.eq_ignore_ascii_case(word.as_bytes())) && self.keyword().is_some()
    }

    /// The next one, which belongs to this option.
    pub fn value(&mut self, option: &str) -> Result<&'a [u8], String> {
        self.0.split_off_first().copied().ok_or_else(|| format!("ERR {option} lacks an argument"))
    }

    pub fn count(&mut self, option: &str) -> Result<usize, String> {
        let text = self.value(option)?;
        let count = cellmesh_resp::parse_integer(text).and_then(|count| count.try_into().ok());
        count.ok_or_else(|| format!("ERR {option} takes a whole number that is not negative, not '{}'", quoted(text)))
    }

    /// A count, and then so many.
    pub fn list(&mut self, option: &str) -> Result<&'a [&'a [u8]], String> {
        let count = self.count(option)?;
        self.0.split_off(..count).ok_or_else(|| format!("ERR {option} is followed by fewer than {count} arguments"))
    }
}

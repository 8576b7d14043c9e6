//! How text is cut into tags and words, and what they are compared with.

use std::borrow::Cow;

use itertools::Either;

/// In lower case. Each letter is changed by itself, so a part of a text gives a part of the result.
pub(crate) fn folded(text: &[u8]) -> Cow<'_, [u8]> {
    if text.iter().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase()) {
        return text.into();
    }
    let mut lower = Vec::with_capacity(text.len());
    for chunk in text.utf8_chunks() {
        for letter in chunk.valid().chars().flat_map(char::to_lowercase) {
            let letter = if letter == 'ς' { 'σ' } else { letter };
            lower.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
        }
        lower.extend_from_slice(chunk.invalid());
    }
    lower.into()
}

/// Beyond ASCII that is all but spaces and punctuation, since many scripts have marks inside their words.
pub(crate) fn is_in_word(letter: char) -> bool {
    let is_punctuation = matches!(
        letter,
        '\0'..='\u{bf}' | '،' | '؛' | '؟' | '।' | '።' | '\u{2010}'..='\u{205e}' | '\u{3000}'..='\u{301f}' | '！'..='？'
    );
    letter.is_alphanumeric() || letter == '_' || !(is_punctuation || letter.is_whitespace())
}

/// The words of a text, in order.
pub(crate) fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let pieces = text.utf8_chunks().flat_map(|chunk| chunk.valid().split(|letter| !is_in_word(letter)));
    pieces.filter(|word| !word.is_empty()).map(str::as_bytes)
}

/// The tags in a value, without the spaces around them.
pub(crate) fn tags(value: &[u8], separator: Option<u8>) -> impl Iterator<Item = &[u8]> {
    let pieces = match separator {
        Some(separator) => Either::Left(value.split(move |byte| *byte == separator)),
        None => Either::Right(std::iter::once(value)),
    };
    pieces.map(<[u8]>::trim_ascii).filter(|tag| !tag.is_empty())
}

/// A tag or a word, or a part of one.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Pattern {
    pub text: Vec<u8>,
    pub is_open_before: bool,
    pub is_open_after: bool,
}

impl Pattern {
    pub fn matches(&self, text: &[u8]) -> bool {
        match (self.is_open_before, self.is_open_after) {
            (false, false) => text == self.text,
            (false, true) => text.starts_with(&self.text),
            (true, false) => text.ends_with(&self.text),
            (true, true) => memchr::memmem::find(text, &self.text).is_some(),
        }
    }
}

//! Counts the errors that a cell's clients get, by their first word.

use std::collections::BTreeMap;

use cellmesh_resp::parse_reply;
use parking_lot::Mutex;

/// The errors that say something about the cell and not about the request.
const REFUSALS: [&str; 7] = ["BEHIND", "MISCONF", "NOREPLICA", "NOTREADY", "OOM", "OVERLOAD", "UNCERTAIN"];
/// Other cells choose some of the words.
const WORDS_MAX: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct ErrorCounts(Mutex<BTreeMap<String, u64>>);

impl ErrorCounts {
    /// Counts this encoded reply if it is an error.
    #[inline]
    pub fn note(&self, reply: &[u8]) {
        if let [b'-', text @ ..] = reply {
            self.count(text);
        }
    }

    /// The same for all but the first of several replies in a row.
    pub fn note_later(&self, mut replies: &[u8]) {
        while memchr::memmem::find(replies, b"\r\n-").is_some()
            && let Ok(Some((_, length))) = parse_reply(replies)
        {
            replies = &replies[length..];
            self.note(replies);
        }
    }

    #[cold]
    fn count(&self, text: &[u8]) {
        let length = text.iter().take(32).take_while(|byte| byte.is_ascii_graphic()).count();
        let (word, mut counts) = (String::from_utf8_lossy(&text[..length]), self.0.lock());
        if let Some(count) = counts.get_mut(&*word) {
            *count += 1;
        } else if counts.len() < WORDS_MAX || REFUSALS.contains(&&*word) {
            counts.insert(word.into_owned(), 1);
        }
    }

    /// Every refusal, and each other error that has been given.
    pub fn all(&self) -> BTreeMap<String, u64> {
        REFUSALS.into_iter().map(|word| (word.into(), 0)).chain(self.0.lock().clone()).collect()
    }

    pub fn reset(&self) {
        self.0.lock().clear();
    }

    /// How often each kind of refusal was given.
    pub fn refusals(&self) -> BTreeMap<&'static str, u64> {
        let counts = self.0.lock();
        REFUSALS.into_iter().map(|word| (word, counts.get(word).copied().unwrap_or(0))).collect()
    }
}

//! Refuses a text that Lua's compiler, which nothing can interrupt, might take seconds for.

/// The compiler walks a chain of jumps for each one that it adds.
const BRANCHES_MAX: usize = 20_000;
/// Lua hashes only some bytes of a name or string of this length. It may then compare each with all the others.
const LONG_BYTES: usize = 32;
const LONG_WORDS_MAX: usize = 10_000;

pub(crate) fn check(mut source: &[u8]) -> Result<(), String> {
    let (mut branch_count, mut long_count) = (0, 0);
    while let Some(token) = source.split_off(..token_length(source)).filter(|token| !token.is_empty()) {
        branch_count += usize::from(matches!(token, b"or" | b"and" | b"elseif" | b"break" | b"if" | b"else"));
        long_count += usize::from(token.len() >= LONG_BYTES && !token.starts_with(b"--"));
    }
    if branch_count > BRANCHES_MAX {
        Err(format!("it has more than {BRANCHES_MAX} branches"))
    } else if long_count > LONG_WORDS_MAX {
        Err(format!("it has more than {LONG_WORDS_MAX} long strings and names; pass them as arguments"))
    } else {
        Ok(())
    }
}

/// The length of the word, string or comment that the text starts with, or else of its first byte.
fn token_length(text: &[u8]) -> usize {
    let run = |fits: fn(&u8) -> bool| text.iter().take_while(|byte| fits(byte)).count();
    let length = match text {
        [b'-', b'-', rest @ ..] => bracketed_length(rest).map_or_else(|| run(|it| !b"\r\n".contains(it)), |it| it + 2),
        [quote @ (b'"' | b'\''), ..] => {
            let mut at = 1;
            while let Some(byte) = text.get(at).filter(|byte| *byte != quote) {
                at += 1 + usize::from(*byte == b'\\');
            }
            at + 1
        }
        _ => bracketed_length(text).unwrap_or_else(|| run(|it| it.is_ascii_alphanumeric() || *it == b'_').max(1)),
    };
    length.min(text.len())
}

/// The same for a string such as `[=[this]=]`.
fn bracketed_length(text: &[u8]) -> Option<usize> {
    let level = text.strip_prefix(b"[")?.iter().take_while(|byte| **byte == b'=').count();
    let end = (text.get(level + 1) == Some(&b'[')).then(|| [b"]", &text[1..=level], b"]"].concat())?;
    Some(memchr::memmem::find(text, &end).map_or(text.len(), |at| at + end.len()))
}

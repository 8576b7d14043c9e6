//! Redis' glob patterns: `*`, `?`, `[a-z]`, `[^a]` and `\` as an escape, over bytes.

use cellmesh_crdt::KEY_BYTES_MAX;

/// Enough for the longest key with every byte escaped.
const PATTERN_BYTES_MAX: usize = 2 * KEY_BYTES_MAX;
/// What follows a star is tried again at each byte of the text.
const AFTER_STAR_BYTES_MAX: usize = 1 << 10;

/// Refuses a client's pattern that could take long to match. The error is the reply's text.
pub fn check_pattern(pattern: &[u8]) -> Result<&[u8], String> {
    if pattern.len() > PATTERN_BYTES_MAX {
        return Err(format!("ERR a pattern is longer than the limit of {PATTERN_BYTES_MAX} bytes"));
    }
    let (mut rest, mut left_at_star) = (pattern, None);
    while !rest.is_empty() {
        rest = match rest {
            [b'*', after @ ..] => {
                left_at_star = Some(after.len());
                after
            }
            [b'[', b'^', class @ ..] | [b'[', class @ ..] => match_class(class, 0).1,
            [b'\\', _, after @ ..] => after,
            _ => &rest[1..],
        };
        if left_at_star.is_some_and(|left| left - rest.len() > AFTER_STAR_BYTES_MAX) {
            return Err(format!("ERR a pattern may have at most {AFTER_STAR_BYTES_MAX} bytes after each '*'"));
        }
    }
    Ok(pattern)
}

/// Whether the whole text matches. The work is at most the product of the two lengths.
pub fn glob_matches(mut pattern: &[u8], mut text: &[u8]) -> bool {
    // Only the last star ever needs to take more of the text.
    let mut last_star: Option<(&[u8], &[u8])> = None;
    while let Some((&byte, text_rest)) = text.split_first() {
        if let [b'*', rest @ ..] = pattern {
            (pattern, last_star) = (rest, Some((rest, text)));
        } else if let Some(rest) = match_one(pattern, byte) {
            (pattern, text) = (rest, text_rest);
        } else if let Some((after_star, [_, shorter @ ..])) = last_star {
            (pattern, text, last_star) = (after_star, shorter, Some((after_star, shorter)));
        } else {
            return false;
        }
    }
    pattern.iter().all(|byte| *byte == b'*')
}

/// The rest of the pattern, if its first element matches the byte.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    match pattern {
        [] => None,
        [b'?', rest @ ..] => Some(rest),
        [b'[', b'^', class @ ..] => Some(match_class(class, byte)).filter(|(is_in, _)| !is_in).map(|(_, rest)| rest),
        [b'[', class @ ..] => Some(match_class(class, byte)).filter(|(is_in, _)| *is_in).map(|(_, rest)| rest),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte).then_some(rest),
    }
}

/// Whether the byte is in the class, and the pattern after it. The end of the pattern closes a class.
fn match_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut is_in = false;
    loop {
        let (first, last, rest) = match class {
            [] => return (is_in, class),
            [b']', rest @ ..] => return (is_in, rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [first, b'-', last, rest @ ..] => (first.min(last), first.max(last), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        is_in |= (*first..=*last).contains(&byte);
        class = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_as_in_redis() {
        let matching =
            [("*", ""), ("h?llo", "hallo"), ("h*o*", "hello"), ("[c-a]x", "bx"), ("[^e]", "a"), (r"\*", "*")];
        let failing = [("h?llo", "hllo"), ("*a", "ab"), ("[^e]", "e"), (r"\*", "a"), ("[ab", "c"), ("", "a")];
        for (cases, expected) in [(matching, true), (failing, false)] {
            for (pattern, text) in cases {
                assert_eq!(glob_matches(pattern.as_bytes(), text.as_bytes()), expected, "{pattern} on {text}");
            }
        }
        assert!(!glob_matches(format!("{}b", "a*".repeat(100)).as_bytes(), &[b'a'; 10_000]));
    }

    #[test]
    fn only_what_is_tried_again_has_the_lower_limit() {
        let (long, short) = ("a".repeat(2000), "a".repeat(1000));
        for taken in [format!("{long}*"), format!("*{short}*{short}"), format!(r"\*{long}"), format!("[*]{long}")] {
            assert!(check_pattern(taken.as_bytes()).is_ok());
        }
        let hidden_stars = [format!(r"*{short}\*{short}"), format!("*{short}[*]{short}")];
        for refused in hidden_stars.into_iter().chain([format!("*{long}"), "*".repeat(200_000)]) {
            assert!(check_pattern(refused.as_bytes()).is_err());
        }
    }
}

//! Tells from a script's text that it can use no key but those that it declares. Its session's later commands may then pass it.
//!
//! It goes by bytes, so a word in a comment or a string can only make it say no. Were it wrong, the script would get `CROSSSLOT`.

use cellmesh_types::Command;
use memchr::memmem;

/// The members of `redis` that run no command.
const HARMLESS: [&[u8]; 4] = [b".error_reply", b".status_reply", b".sha1hex", b".log"];

/// Whether each call is like `redis.call('GET', KEYS[1], …)`, and `KEYS` comes nowhere else.
pub(crate) fn names_its_keys(source: &[u8]) -> bool {
    let after = |word: &'static str| memmem::find_iter(source, word).map(move |at| &source[at + word.len()..]);
    let mut calls =
        after("redis").chain(after("server")).filter(|rest| !HARMLESS.iter().any(|it| rest.starts_with(it)));
    let call_count = calls.try_fold(0, |count, rest| check_call(rest).map(|()| count + 1));
    call_count.is_some_and(|count| count == after("KEYS").count()) && after("_G").next().is_none()
}

fn check_call(text: &[u8]) -> Option<()> {
    let text = skip(skip(text, ".call").or_else(|| skip(text, ".pcall"))?, "(")?;
    let (quote, text) = text.split_first().filter(|(quote, _)| b"'\"".contains(quote))?;
    let (name, text) = text.split_at(memchr::memchr(*quote, text)?);
    let text = skip(skip(text[1..].trim_ascii_start(), ",")?, "KEYS[")?;
    let text = skip(&text[text.iter().position(|byte| !byte.is_ascii_digit())?..], "]")?;
    let has_one_key = Command::find(name)?.has_one_key();
    (text.starts_with(b")") || (has_one_key && text.starts_with(b","))).then_some(())
}

fn skip<'a>(text: &'a [u8], word: &str) -> Option<&'a [u8]> {
    text.strip_prefix(word.as_bytes()).map(<[u8]>::trim_ascii_start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_on_declared_keys_pass() {
        let release = "if redis.call(\"get\",KEYS[1]) == ARGV[1] then return server.pcall( 'del', KEYS[1] ) end";
        for source in [release, "redis.call('HSET', KEYS[12], ARGV[1], 1) return redis.status_reply('OK')"] {
            assert!(names_its_keys(source.as_bytes()), "{source}");
        }
        for source in [
            "redis.call('GET', ARGV[1])",
            "redis.call('GET', KEYS[1] .. 'x')",
            "redis.call('DEL', KEYS[1], ARGV[1])",
            "redis.call('RENAME', KEYS[1], 'x')",
            "redis.call(ARGV[1], KEYS[1], 'x')",
            "redis.call('GET' and 'DEL', KEYS[1], 'x')",
            "redis.call('GET\\', KEYS[1]) ', 'x')",
            "KEYS[1] = 'x' redis.call('GET', KEYS[1])",
            "local KEYS = ARGV redis.call('GET', KEYS[1])",
            "local call = redis.call call('GET', 'x')",
            "local r = server r.call('GET', 'x')",
            "_G['re' .. 'dis'].call('GET', 'x')",
            "redis.call('GET', KEYS[1",
        ] {
            assert!(!names_its_keys(source.as_bytes()), "{source}");
        }
    }
}

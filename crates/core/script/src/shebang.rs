//! A script's first line, if it starts with `#!`.

use cellmesh_resp::Reply;

const NO_WRITES: &[u8] = b"no-writes";
/// The others change nothing here.
const FLAGS: [&[u8]; 5] = [NO_WRITES, b"allow-oom", b"allow-stale", b"no-cluster", b"allow-cross-slot-keys"];

/// Whether its first line promises that it writes nothing.
pub fn is_read_only(source: &[u8]) -> bool {
    split(source).is_ok_and(|(flags, _)| flags.contains(&NO_WRITES))
}

/// The flags of that line, and the rest of the script.
pub(crate) fn split(source: &[u8]) -> Result<(Vec<&[u8]>, &[u8]), Reply> {
    let length = source.starts_with(b"#!").then(|| memchr::memchr(b'\n', source).unwrap_or(source.len()));
    let (line, body) = source.split_at(length.unwrap_or(0));
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let refuse = |what: &str, word: &[u8]| Reply::error(format!("ERR {what}: {:.64}", word.escape_ascii().to_string()));
    if let Some(engine) = words.next().filter(|engine| *engine != b"#!lua") {
        return Err(refuse("Unexpected engine in script shebang", engine));
    }
    let mut flags = Vec::new();
    for option in words {
        let list = option.strip_prefix(b"flags=").ok_or_else(|| refuse("Unknown lua shebang option", option))?;
        flags.extend(list.split(|byte| b",\"'".contains(byte)).filter(|flag| !flag.is_empty()));
    }
    match flags.iter().find(|flag| !FLAGS.contains(flag)) {
        Some(unknown) => Err(refuse("Unexpected flag in script shebang", unknown)),
        None => Ok((flags, body)),
    }
}

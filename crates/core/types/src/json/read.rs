//! The commands that read any value: `JSON.GET`, `MGET`, `TYPE`, `OBJKEYS` and `OBJLEN`.

use cellmesh_resp::Reply;
use itertools::Itertools;

use super::canonical::spell;
use super::node::Node;
use super::path::Path;
use super::text::{self, Layout, Shape};
use super::visit::{find, no_document, no_match, parse_path, read_each, with_root};
use super::{BYTES_MAX, optional_path};
use crate::arguments::{Args, value_of};
use crate::command::Keys;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};

/// `JSON.GET key [INDENT text] [NEWLINE text] [SPACE text] [path ...]`
pub fn get(entry: &mut Entry, args: Args) -> Outcome {
    let (mut layout, mut paths) = (Layout::default(), Vec::new());
    let mut args = args.iter();
    while let Some(argument) = args.next() {
        let option = match argument {
            word if word.eq_ignore_ascii_case(b"INDENT") => &mut layout.indent,
            word if word.eq_ignore_ascii_case(b"NEWLINE") => &mut layout.newline,
            word if word.eq_ignore_ascii_case(b"SPACE") => &mut layout.space,
            word if word.eq_ignore_ascii_case(b"FORMAT") => match value_of(&mut args)? {
                format if format.eq_ignore_ascii_case(b"STRING") => continue,
                _ => return Err(Failure::new("ERR only FORMAT STRING is supported")),
            },
            // Old clients still send it, and nothing is escaped without need anyway.
            word if word.eq_ignore_ascii_case(b"NOESCAPE") => continue,
            path => {
                paths.push(parse_path(path)?);
                continue;
            }
        };
        *option = value_of(&mut args)?;
    }
    with_root(entry, |root, _| {
        let Some(root) = root else { return Ok(Reply::Null) };
        let json = if paths.is_empty() { root.json() } else { gather(&root, &paths)?.into() };
        if layout == Layout::default() {
            return Ok(Reply::bulk(json));
        }
        layout.apply(&json, BYTES_MAX).map(Reply::bulk).ok_or_else(too_large)
    })
}

/// `JSON.MGET key [key ...] path`
pub fn get_many(keys: &mut Keys, args: Args) -> Outcome {
    let (names, path) = args.split_at(args.len() - 1);
    let paths = [parse_path(path[0])?];
    let read = |entry: &mut Entry| with_root(entry, |root, _| gather(&root.ok_or_else(no_document)?, &paths));
    keys.gather(names, |entry| read(entry).map_or(Reply::Null, Reply::bulk))
}

/// The matches of one path, or an object with those of each path.
fn gather(root: &Node<'_>, paths: &[Path<'_>]) -> Outcome<Vec<u8>> {
    let is_legacy = paths.iter().all(|path| path.is_legacy);
    let mut out = Vec::new();
    if let [path] = paths {
        return write_matches(root, path, is_legacy, &mut out).map(|()| out);
    }
    for path in paths.iter().unique_by(|path| path.source) {
        out.push(if out.is_empty() { b'{' } else { b',' });
        out.extend(spell(path.source));
        out.push(b':');
        write_matches(root, path, is_legacy, &mut out)?;
    }
    out.push(b'}');
    Ok(out)
}

fn write_matches(root: &Node<'_>, path: &Path<'_>, is_legacy: bool, out: &mut Vec<u8>) -> Outcome<()> {
    let matches = find(root, &path.segments)?;
    // The last match is not counted, so that one value can be read whatever its size.
    let mut fits = true;
    let mut write = |node: &Node<'_>, out: &mut Vec<u8>| {
        fits &= out.len() <= BYTES_MAX;
        if fits {
            node.write(out);
        }
    };
    out.reserve(matches.first().map_or(0, |first| first.text.len()) + b"[]".len());
    if is_legacy {
        write(matches.first().ok_or_else(|| no_match(path))?, out);
    } else {
        text::write_list(*b"[]", &matches, out, write);
    }
    fits.then_some(()).ok_or_else(too_large)
}

fn too_large() -> Failure {
    Failure::new("ERR the reply would be too large")
}

/// `JSON.TYPE key [path]`
pub fn type_name(entry: &mut Entry, args: Args) -> Outcome {
    let path = parse_path(optional_path(args)?)?;
    let names = with_root(entry, |root, _| {
        let Some(root) = root else { return Ok(Reply::Null) };
        let mut names = find(&root, &path.segments)?.into_iter().map(|node| Reply::bulk(node.shape().name()));
        Ok(if path.is_legacy { names.next().unwrap_or(Reply::Null) } else { Reply::Array(names.collect()) })
    })?;
    // RESP3 clients expect one more array around the answer.
    Ok(Reply::ByProtocol(Box::new([names.clone(), Reply::Array(vec![names])])))
}

/// `JSON.OBJKEYS key [path]`
pub fn object_keys(entry: &mut Entry, args: Args) -> Outcome {
    read_each(entry, optional_path(args)?, Shape::Object, |object| {
        let decoded = |key: &[u8]| serde_json::from_slice::<String>(&[b"\"", key, b"\""].concat()).ok();
        Reply::Array(object.children().iter().filter_map(|member| decoded(member.key()?)).map(Reply::bulk).collect())
    })
}

/// `JSON.OBJLEN key [path]`
pub fn object_length(entry: &mut Entry, args: Args) -> Outcome {
    read_each(entry, optional_path(args)?, Shape::Object, |object| Reply::count(object.member_count()))
}

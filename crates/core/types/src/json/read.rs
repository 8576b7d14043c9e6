//! The commands that read any value: `JSON.GET`, `MGET`, `TYPE`, `OBJKEYS` and `OBJLEN`.

use std::cell::OnceCell;

use cellmesh_crdt::Blob;
use cellmesh_resp::Reply;
use itertools::Itertools;
use smallvec::SmallVec;

use super::canonical::spell;
use super::finished::whole_text;
use super::meter::TOO_BROAD;
use super::node::Node;
use super::path::Path;
use super::select::select;
use super::text::{Layout, Shape};
use super::visit::{find_first, map_matches, no_document, no_match, parse_path, read_each, refusal, with_root};
use super::{BYTES_MAX, optional_path};
use crate::arguments::{Args, value_of};
use crate::command::Keys;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};

/// `JSON.GET key [INDENT text] [NEWLINE text] [SPACE text] [path ...]`
pub fn get(entry: &mut Entry, args: Args) -> Outcome {
    let (mut layout, mut paths) = (Layout::default(), SmallVec::<[_; 2]>::new());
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
                paths.push(*path);
                continue;
            }
        };
        *option = value_of(&mut args)?;
    }
    if layout == Layout::default()
        && let Some(reply) = read_whole(entry, &paths)
    {
        return reply;
    }
    let paths = Path::parse_all(&paths).map_err(refusal)?;
    with_root(entry, |root, _| {
        let Some(root) = root else { return Ok(Reply::Null) };
        let json = if paths.is_empty() { root.json() } else { gather(&root, &paths)?.into() };
        if layout == Layout::default() {
            return Ok(Reply::bulk(json));
        }
        layout.apply(&json, BYTES_MAX).map(Reply::bulk).ok_or_else(too_large)
    })
}

/// The reply, if these paths name just the root.
fn read_whole(entry: &mut Entry, paths: &[&[u8]]) -> Option<Outcome> {
    match paths {
        [] | [b"."] => Some(whole_text(entry).map(Reply::from)),
        [b"$"] => Some(whole_text(entry).map(|text| text.map(|text| in_brackets(&text)).into())),
        _ => None,
    }
}

fn in_brackets(text: &[u8]) -> Blob {
    let mut list = Blob::builder(text.len() + 2);
    (list[0], list[text.len() + 1]) = (b'[', b']');
    list[1..=text.len()].copy_from_slice(text);
    list.freeze()
}

/// `JSON.MGET key [key ...] path`
pub fn get_many(keys: &mut Keys, args: Args) -> Outcome {
    let (names, path) = args.split_at(args.len() - 1);
    let paths = [parse_path(path[0])?];
    let read = |entry: &mut Entry| {
        let read = |root: Option<Node<'_>>| gather(&root.ok_or_else(no_document)?, &paths).map(Reply::bulk);
        read_whole(entry, path).unwrap_or_else(|| with_root(entry, |root, _| read(root)))
    };
    // Nil says that there is no such value, so a read that was given up must not pass for that.
    let given_up = OnceCell::new();
    let reply = keys.gather(names, |entry| match read(entry) {
        Ok(reply) => reply,
        Err(failure) => {
            if failure == TOO_BROAD || failure == too_large() {
                given_up.get_or_init(|| failure);
            }
            Reply::Null
        }
    });
    given_up.into_inner().map_or(reply, Err)
}

/// The matches of one path, or an object with those of each path.
fn gather(root: &Node<'_>, paths: &[Path<'_>]) -> Outcome<Vec<u8>> {
    let is_legacy = paths.iter().all(|path| path.is_legacy);
    let (mut out, mut counted) = (Vec::new(), 0);
    if let [path] = paths {
        return write_matches(root, path, is_legacy, &mut out, &mut counted).map(|()| out);
    }
    for path in paths.iter().unique_by(|path| path.source) {
        out.push(if out.is_empty() { b'{' } else { b',' });
        out.extend(spell(path.source));
        out.push(b':');
        write_matches(root, path, is_legacy, &mut out, &mut counted)?;
    }
    out.push(b'}');
    Ok(out)
}

/// `counted` is how much of the reply has room. The last match needs none, so one value can be read whatever its size.
fn write_matches(
    root: &Node<'_>,
    path: &Path<'_>,
    is_legacy: bool,
    out: &mut Vec<u8>,
    counted: &mut usize,
) -> Outcome<()> {
    let mut write = |node: &Node<'_>, out: &mut Vec<u8>| {
        if out.len() > BYTES_MAX {
            return Err(too_large());
        }
        node.meter().hold(out.len() - std::mem::replace(counted, out.len()))?;
        out.reserve(node.text.len() + b",".len());
        node.write(out);
        Ok(())
    };
    if is_legacy {
        return write(&find_first(root, &path.segments)?.ok_or_else(|| no_match(path))?, out);
    }
    out.push(b'[');
    select(root, &path.segments, &mut |node| write(node, out).map(|()| out.push(b',')))?;
    out.pop_if(|last| *last == b',');
    out.push(b']');
    Ok(())
}

fn too_large() -> Failure {
    Failure::new("ERR the reply would be too large")
}

/// `JSON.TYPE key [path]`
pub fn type_name(entry: &mut Entry, args: Args) -> Outcome {
    let path = parse_path(optional_path(args)?)?;
    let names = with_root(entry, |root, _| {
        let Some(root) = root else { return Ok(Reply::Null) };
        let names = map_matches(&root, &path.segments, |node| {
            node.meter().hold(2 * size_of::<Reply>()).map(|()| Reply::bulk(node.shape().name()))
        })?;
        Ok(if path.is_legacy { names.into_iter().next().unwrap_or(Reply::Null) } else { Reply::Array(names) })
    })?;
    // RESP3 clients expect one more array around the answer.
    Ok(Reply::ByProtocol(Box::new([names.clone(), Reply::Array(vec![names])])))
}

/// `JSON.OBJKEYS key [path]`
pub fn object_keys(entry: &mut Entry, args: Args) -> Outcome {
    read_each(entry, optional_path(args)?, Shape::Object, |object| {
        let decoded = |key: &[u8]| serde_json::from_slice::<String>(&[b"\"", key, b"\""].concat()).ok();
        let keys = object.child_slots().filter_map(|(step, ..)| decoded(step.key()?));
        let replies = keys.map(|key| object.meter().hold(size_of::<Reply>() + key.len()).map(|()| Reply::bulk(key)));
        replies.try_collect().map(Reply::Array)
    })
}

/// `JSON.OBJLEN key [path]`
pub fn object_length(entry: &mut Entry, args: Args) -> Outcome {
    read_each(entry, optional_path(args)?, Shape::Object, |object| Ok(Reply::count(object.member_count())))
}

//! Ranked lists, which Redis calls sorted sets.

mod bounds;
pub(super) mod combine;
pub(super) mod members;
pub(super) mod ranges;

use cellmesh_resp::Reply;

use crate::command::Keys;
use crate::index::Scored;
use crate::kind::Kind;
use crate::value;

fn pair(item: Scored) -> (Reply, Reply) {
    (item.member.into(), Reply::Double(item.score))
}

fn reply(items: Vec<Scored>, has_scores: bool) -> Reply {
    if has_scores {
        Reply::Pairs(items.into_iter().map(pair).collect())
    } else {
        Reply::Array(items.into_iter().map(|item| item.member.into()).collect())
    }
}

pub(super) fn store(keys: &mut Keys, destination: &[u8], items: Vec<Scored>) -> Reply {
    let members = items.into_iter().map(|item| (item.member, value::encode_score(item.score))).collect();
    super::keys::store(keys, destination, Kind::Ranked, members)
}

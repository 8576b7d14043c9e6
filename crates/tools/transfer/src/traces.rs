//! What the cluster knows of a backup's key besides its contents.

use anyhow::{Result, bail};
use cellmesh_crdt::Actor;
use cellmesh_resp::Reply;

use crate::connection::{Connection, Request};
use crate::reading::ask_bearing;

/// A reply to `KEY.TRACES`.
#[derive(Default)]
pub(crate) struct Traces {
    /// Whether the cell is of a release that does not tell.
    pub is_unknown: bool,
    pub is_sealed: bool,
    pub has_sealed_members: bool,
    /// Whether a run that had to wait found it missing.
    pub was_missing: bool,
    /// Who has written it, if nothing that the backup has is left of it.
    pub new_writers: Vec<Actor>,
}

impl Traces {
    pub fn ask(cluster: &mut dyn Connection, questions: &[Request]) -> Result<Vec<Self>> {
        ask_bearing(cluster, questions, is_unknown)?.iter().map(Self::of).collect()
    }

    fn of(reply: &Reply) -> Result<Self> {
        if is_unknown(reply) {
            return Ok(Self { is_unknown: true, ..Self::default() });
        }
        let Some([key, members, missing, Reply::Array(writers)]) = reply.as_list() else {
            bail!("KEY.TRACES replied {reply:?}")
        };
        let [is_sealed, has_sealed_members, was_missing] = [key, members, missing].map(|it| it.as_integer() == Some(1));
        let new_writers = writers.iter().filter_map(Reply::as_integer).map(|it| Actor(it.cast_unsigned())).collect();
        Ok(Self { is_unknown: false, is_sealed, has_sealed_members, was_missing, new_writers })
    }
}

/// Whether a cell of release 0.8 got the command, from the client or from another cell.
pub(crate) fn is_unknown(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("ERR") && text.contains("unknown"))
}

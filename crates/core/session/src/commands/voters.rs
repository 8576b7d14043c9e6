//! Brings a cell up to date with the voters, so that it judges no change of the map or the settings by old news.
//!
//! A cell that they do not answer in time goes by what it has, as a dark one does.

use std::future::poll_fn;
use std::sync::Arc;

use cellmesh_crdt::Blob;
use cellmesh_map::Change;
use cellmesh_resp::{Reply, parse_reply};
use itertools::Itertools;

use super::fleet::core_cell_in_reach;
use crate::connection::Port;
use crate::forward::Job;
use crate::work::{Executor, Work};

/// What a field cell passes to the core in place of a change.
pub(crate) const QUESTION: &[u8] = b"latest";

/// Ends once this core cell goes by all that the voters had decided when it began.
pub(crate) async fn hear_voters(executor: &Executor) {
    if reaches_voters(executor) && executor.host.propose(Change::NOTHING).await.is_ok() {
        let decided = executor.view.load().map.as_ref().map(|map| map.settings()).unwrap_or_default();
        poll_fn(|context| executor.users.poll_settings(|own| own.covers(&decided), context.waker())).await;
    }
}

fn reaches_voters(executor: &Executor) -> bool {
    let view = executor.view.load();
    let voters = view.map.as_ref().map_or(&[][..], |map| map.voters());
    2 * voters.iter().filter(|voter| **voter == executor.cell || view.linked.contains(*voter)).count() > voters.len()
}

/// The version of the cell's map, and the revision of its settings.
fn latest(executor: &Executor) -> [i64; 2] {
    let version = executor.view.load().map.as_ref().map_or(0, |map| map.version());
    [version, executor.users.settings().revision()].map(u64::cast_signed)
}

/// A core cell's answer to the [`QUESTION`].
pub(crate) async fn answer(executor: Arc<Executor>) -> Reply {
    hear_voters(&executor).await;
    Reply::Array(latest(&executor).map(Reply::Integer).into())
}

/// The same as [`hear_voters`], at any cell.
pub(super) async fn catch_up(port: &Port) {
    let (executor, config) = (&port.service.executor, &port.service.config);
    if !executor.is_field() {
        return hear_voters(executor).await;
    }
    // The map and the settings come on another lane.
    let Some(theirs) = ask_core(port).await else { return };
    let until = port.now().uptime + config.forward.wait_max;
    while latest(executor).into_iter().zip(theirs).any(|(own, theirs)| own < theirs) && port.now().uptime < until {
        port.sleep(config.tick).await;
    }
}

async fn ask_core(port: &Port) -> Option<[i64; 2]> {
    let core = core_cell_in_reach(port, port.service.executor.view.load().map.as_ref()?).ok()?;
    let answer = port.run(Job::ask(Work::Change(vec![Blob::from(QUESTION)]), core)).await.into_reply().ok()?;
    let (Reply::Array(parts), _) = parse_reply(&answer).ok()?? else { return None };
    let (Reply::Integer(version), Reply::Integer(revision)) = parts.into_iter().collect_tuple()? else { return None };
    Some([version, revision])
}
